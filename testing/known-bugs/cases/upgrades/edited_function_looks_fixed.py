"""An upgrade calls a bug fixed, because its evidence lacks a login that the bug's own function now demands.

Trigger: the check is a new line above the bug, which gives the bug a new name, as a true fix in that place does.
Control: a true fix is enrolled. A renamed function stops one upgrade, until its entry is named, and no later one.
Expected failure: the upgrade with the login succeeds, and the new build's server passes the attack.
"""

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.servers import command_server
from rig.verdict import expect, open_bug
from rig.versions import linked_server, overrun, sign

SOURCE = """
__attribute__((noinline)) static void %(function)s(char *text) {%(check)s
    volatile char *field = malloc(16);
    for (long at = 0; text[at]; at++) field[at] = 1;
}
void do_A(char *text) { %(caller)s %(function)s(text); }
void do_LOGIN(char *name) { sink = 1; }
"""
FIX = "if (strlen(text) > 16) return;"


def build(name, function="copy", check="", caller=""):
    folder = command_server("app", SOURCE % {"function": function, "check": check, "caller": caller})
    return folder.rename(folder.with_name(name))


@open_bug("tools-37", "K17", "verdict-212")
def case():
    old, login = build("old"), build("login", check="\nif (!sink) return;")
    fleet = FoundedFleet(hosts=7, service=old)
    entry, renamed = sign(fleet, overrun("A")), build("renamed", "store", caller=FIX)
    assert f"--lift {entry}" in fleet.attempt("upgrade", renamed).stderr
    fleet.command("upgrade", renamed, "--lift", entry)
    fleet.command("upgrade", build("later", "keep", caller=FIX))
    fleet.command("upgrade", old)
    assert "no longer trips" in fleet.command("upgrade", build("fixed", check=f"\n{FIX}"))
    fleet.command("upgrade", old)

    has_stopped = fleet.attempt("upgrade", login).returncode != 0
    fleet.settle()
    server = linked_server(fleet.hosts[0], login)
    wait_for(lambda: server.serves(b"LOGIN guest"))
    expect(has_stopped or not server.serves(overrun("A")), "the attack stays stopped")
