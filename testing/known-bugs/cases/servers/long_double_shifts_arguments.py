"""A correct `%llf`, which glibc takes for `%Lf`, made the checks take a number for a later `%s`.

Trigger: a legitimate request formats a long double in that way, and then a text that is passed on the stack.
Control: a dormant server serves it, and a detector serves the same request with `%Lf`.
Before the fix: the detector crashed in the check, the request was signed, and the other server then dropped it.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug, never

SOURCE = r"""
char text[256];
static void do_ISO(char *s) { snprintf(text, sizeof text, "%Lf %d %d %d %s", 1.0L, 1, 2, 3, s); }
static void do_GNU(char *s) { snprintf(text, sizeof text, "%llf %d %d %d %s", 1.0L, 1, 2, 3, s); }
"""


@fixed_bug("clients-138")
def case():
    fleet = LabFleet(services=[folder := command_server("report", SOURCE)])
    other, detector = Server(fleet.hosts[-1], folder), Server(host := fleet.hosts[-2], folder, "always")
    wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))
    assert other.serves(b"GNU ada") and detector.serves(b"ISO ada")
    expect(detector.serves(b"GNU ada"), "the detector serves the request")
    expect(never(lambda: not other.serves(b"GNU ada")), "the other server goes on serving it")
