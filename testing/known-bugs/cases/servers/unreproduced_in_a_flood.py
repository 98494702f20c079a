"""`cordon status` calls a service protected if a fault that can get no signature comes during a flood of attacks.

Trigger: stopped attacks use up the agent's allowance of log lines while it gives up on the fault.
Control: the service is protected once the flood's bug is signed.
Before the fix: the status showed no gap.
"""

import threading

from rig.fleet import LabFleet
from rig.program import WORK, background, wait_for
from rig.servers import Server, command_server
from rig.verdict import eventually, expect, fixed_bug

SOURCE = r"""
int access(const char *, int);
/* The planted bugs. */
__attribute__((noinline)) static void do_NAME(char *s) { char name[8]; sink = *strcpy(name, s); }
__attribute__((noinline)) static void do_NICK(char *s) { char nick[9]; if (!access("%s", 0)) sink = *strcpy(nick, s); }
"""
LONG = b"x" * 40


@fixed_bug("verdict-161")
def case():
    (WORK / "nicknames").touch()
    service = command_server("names", SOURCE % (WORK / "nicknames"))
    fleet = LabFleet(services=[service])
    fleet.confirm(b"NAME " + LONG)
    host, is_over = fleet.hosts[0], threading.Event()
    detector, *others = (Server(host, service, detect=it) for it in ["always"] + ["never"] * 12)
    wait_for(lambda: fleet.query("status")["protected"])

    def flood():
        while not is_over.wait(0.01):
            for server in others:
                server.serves(b"NAME " + LONG)

    background(flood)
    wait_for(lambda: host.said().count("do_NAME") > 140)
    assert not detector.serves(b"NICK " + LONG)
    expect(eventually(lambda: "no replay reproduces" in str(fleet.query("status")["gaps"])), "the status shows a gap")
    is_over.set()
