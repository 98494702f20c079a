"""Exports have no order for a fleet whose build has fixed one of their bugs.

Trigger: the earlier export has a bug observed, and the later enforces it. Both have a bug that this fleet lacks.
Control: a fleet that imports only the later export blocks the first bug. Each import exits with 1, for the other bug.
Before the fix: after both imports, in either order, the first bug's exploit passes.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK
from rig.servers import command_server
from rig.verdict import expect, fixed_bug
from rig.versions import FUNCTION, overrun, printed_commands, sign

A, B = map(overrun, "AB")


def build(**sizes):
    source = "".join(
        FUNCTION % {"function": f"copy_{bug}", "size": size, "bug": bug}
        + f"void do_{bug}(char *text) {{ copy_{bug}(text); }}\n"
        for bug, size in sizes.items()
    )
    folder = command_server("app", source)
    return folder.rename(folder.with_name(f"app{sizes['B']}"))


@fixed_bug("tools-322")
def case():
    old, new = build(A=16, B=16), build(A=16, B=4096)
    lost = FoundedFleet(hosts=7, service=old)
    entry = sign(lost, A)
    sign(lost, B)
    lost.command("observe", "app", "on", "--entry", entry)
    lost.command("audit", "--export", WORK / "earlier")
    lost.command("observe", "app", "off", "--entry", entry)
    lost.command("audit", "--export", WORK / "later")
    lost.stop()

    def blocks_after(*exports):
        fleet = FoundedFleet(hosts=7, service=new)
        for export in exports:
            done = fleet.attempt("import", WORK / export)
            assert "trips nothing" in done.stdout
            assert len(printed_commands(done)) == (export != exports[0])
            for (command,) in printed_commands(done) if export == "later" else ():
                fleet.command(*command)
        fleet.settle()
        return fleet.hosts[0].verdict(A)["verdict"] == "block"

    assert blocks_after("later")
    expect(blocks_after("earlier", "later"), "the later export ends the earlier one's observation")
    expect(blocks_after("later", "earlier"), "the earlier export does not bring its observation back")
