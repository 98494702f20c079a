"""An attack is not undone if a function of its request ends by calling a pure function of the C library.

Trigger: a helper returns the result of `strverscmp`, and the request then trips a confirmed null pointer.
Control: the server outlives the attack if the helper adds one to that result.
Expected failure: the worker ends.
"""

from contextlib import suppress

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
long first, *items[2] = {&first};
__attribute__((noinline)) int compare(const char *version) { return strverscmp(version, "1.10") + ADDED; }
static void do_GET(char *s) { sink = compare(s), sink = *items[*s == '1']; /* The planted bug. */ }
"""


def outlives_attack(fleet, host, folder):
    host.service = folder.name
    fleet.confirm(b"GET 1", folder.name)
    server = armed_server(host, folder)
    assert server.serves(b"GET 0") and not server.serves(b"GET 1")
    with suppress(ConnectionError):
        if server.serves(b"GET 0"):
            return True
    assert server.process.wait() == 86
    return False


@fixed_bug("undo-136")
def case():
    control, trigger = (command_server(f"adds{it}", SOURCE, flags=["-D_GNU_SOURCE", f"-DADDED={it}"]) for it in (1, 0))
    fleet = LabFleet(services=[control, trigger])
    assert outlives_attack(fleet, fleet.hosts[-1], control)
    expect(outlives_attack(fleet, fleet.hosts[-2], trigger), "the server outlives the attack")
