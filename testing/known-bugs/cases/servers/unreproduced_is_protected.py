"""`cordon status` calls a service protected, although its detector has a fault that can get no signature.

Trigger: the fault needs a file that the server has, and the build lacks.
Control: the service is protected before the attack, and again once that site has a signature.
Before the fix: the status showed no gap.
"""

from rig.fleet import LabFleet
from rig.program import WORK, wait_for
from rig.servers import Server, command_server
from rig.verdict import eventually, expect, fixed_bug

SOURCE = r"""
int access(const char *, int);
__attribute__((noinline)) static void do_NAME(char *s) { char name[8]; sink = *strcpy(name, s); } /* The planted bug. */
static void do_NICK(char *s) { if (!access("%s", 0)) do_NAME(s); }
"""
LONG = b"x" * 40


@fixed_bug("user-4")
def case():
    (WORK / "nicknames").touch()
    service = command_server("names", SOURCE % (WORK / "nicknames"))
    fleet = LabFleet(services=[service])
    detector = Server(fleet.hosts[0], service, detect="always")
    wait_for(lambda: fleet.query("status")["protected"])
    assert not detector.serves(b"NICK " + LONG)
    expect(eventually(lambda: "no replay reproduces" in str(fleet.query("status")["gaps"])), "the status shows a gap")
    fleet.confirm(b"NAME " + LONG)
    wait_for(lambda: fleet.query("status")["protected"])
