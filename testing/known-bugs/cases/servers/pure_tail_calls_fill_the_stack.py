"""An armed server drops a legitimate request whose pure functions call each other across a library.

Trigger: two functions that are declared pure, one of them in a shared library, make three million tail calls.
Control: the dormant server answers, and so does the armed one if the functions are not declared pure.
Before the fix: the armed server overflowed its stack, and dropped the client.
"""

from rig.fleet import LabFleet
from rig.names import SOURCE, TOWN
from rig.program import WORK, cordon
from rig.servers import MAIN, Server, armed_server, command_server
from rig.verdict import expect, fixed_bug

LIBRARY = "KIND long even(long);\nlong odd(long left) { return left ? even(left - 1) : 0; }\n"
COMMAND = """
KIND long odd(long);
long even(long left) { return left ? odd(left - 1) : 1; }
static void do_EVEN(char *s) { sink = even(atol(s)); }
"""
REQUEST = b"EVEN 3000000"


def build(name, kind, *flags):
    (WORK / "odd.c").write_text(LIBRARY)
    cordon("cc", "-O2", "-fPIC", "-shared", f"-DKIND={kind}", "-o", library := WORK / f"{name}.so", WORK / "odd.c")
    return command_server(name, SOURCE + COMMAND, MAIN, [f"-DKIND={kind}", library, *flags])


def serves_when_armed(fleet, host, folder):
    host.service = folder.name
    assert Server(host, folder).serves(REQUEST)
    fleet.confirm(TOWN, folder.name)
    server = armed_server(host, folder)
    assert not server.serves(TOWN)
    return server.serves(REQUEST)


@fixed_bug("undo-141")
def case():
    control, trigger = build("plain", ""), build("pure", "__attribute__((pure))")
    fixed = build("fixed", "__attribute__((pure))", "-fno-pic", "-no-pie")
    fleet = LabFleet(services=[control, trigger, fixed])
    assert serves_when_armed(fleet, fleet.hosts[-1], control)
    expect(serves_when_armed(fleet, fleet.hosts[-2], trigger), "the armed server answers")
    expect(serves_when_armed(fleet, fleet.hosts[-3], fixed), "so does one that is not position-independent")
