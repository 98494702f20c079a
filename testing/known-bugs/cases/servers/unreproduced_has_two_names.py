"""An unreproduced fault has one name in the agent's log and another in the events, and `explain` takes neither.

Trigger: the fault needs a file that the server has, and the build lacks.
Control: both report it, and `explain` refuses a name that no bug has.
Before the fix: the names differ, and `explain` exits with 1.
"""

import re

from rig.fleet import LabFleet
from rig.program import WORK, spawn, wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug, say

SOURCE = r"""
int access(const char *, int);
__attribute__((noinline)) static void greet(char *s) { char name[8]; sink = *strcpy(name, s); } /* The planted bug. */
static void do_NICK(char *s) { if (!access("%s", 0)) greet(s); }
"""


@fixed_bug("tools-481")
def case():
    (WORK / "nicknames").touch()
    service = command_server("names", SOURCE % (WORK / "nicknames"))
    fleet = LabFleet(services=[service])
    host = fleet.hosts[0]
    detector = Server(host, service, detect="always")
    wait_for(lambda: fleet.query("status")["protected"])
    events = spawn("events", "--every", "200ms", "--config", fleet.config)
    wait_for(lambda: "following" in events.said())
    assert not detector.serves(b"NICK " + b"x" * 40)
    logged = wait_for(lambda: re.search(r'"event":"unreproduced".*?"bug":"(\w+)"', host.said()))[1]
    shown = wait_for(lambda: re.search(r"not be reproduced, bug (\w+)", events.said()))[1]
    assert fleet.attempt("explain", "0123456789ab").returncode == 1

    expect(logged == shown and shown in str(fleet.query("status")["gaps"]), "the log, events and status have one name")
    for name in logged, f"names/{shown}":
        say(said := fleet.attempt("explain", name).stdout)
        wanted = "stack-buffer-overflow in greet", f"no replay reproduced it on {host.name};"
        expect(all(it in said for it in wanted), "`explain` gives its kind, its function and its host")
