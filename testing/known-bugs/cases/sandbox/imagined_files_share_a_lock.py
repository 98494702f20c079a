"""A request that locks two files is judged wrongly, if the build lacks both.

Trigger: `move` takes two locks for granted. `wait` locks each file that it finds, and then overflows.
Control: the real server serves the first and stops the second. With one file, neither verdict is wrong.
Expected failure: the guard does not block the confirmed exploit, and the fleet signs the harmless request.
"""

from rig.fleet import LabFleet
from rig.program import WORK
from rig.servers import Server, command_server
from rig.verdict import expect, never, fixed_bug

SOURCE = r"""
#include <sys/file.h>
__attribute__((noinline)) void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); }
__attribute__((noinline)) static int *lock(int which, int flags) {
    int file = open(which ? DATA "/index" : DATA "/ledger", O_RDWR);
    return file < 0 || flock(file, LOCK_EX | flags) ? NULL : calloc(1, sizeof(int));
}
void do_move(const char *text) { for (int at = 0; text[at] == '+'; at++) sink = *lock(at, LOCK_NB); }
void do_wait(const char *text) {
    for (int at = 0; text[at] == '+'; at++) lock(at, 0);
    do_name(text);
}
"""
LONG = b"A" * 40


@fixed_bug("verdict-182")
def case():
    def is_served(request):
        for file in data / "index", data / "ledger":
            file.unlink(missing_ok=True)
            file.touch()
        return Server(host, folder, "always").serves(request)

    (data := WORK / "data").mkdir()
    folder = command_server("app", SOURCE, flags=[f'-DDATA="{data}"'])
    fleet = LabFleet(services=[folder])
    host = fleet.split()[1][0]
    fleet.confirm(b"name " + LONG)
    assert is_served(b"move ++") and not is_served(b"wait ++ " + LONG)
    assert host.verdict(b"wait + " + LONG)["verdict"] == "block"
    assert host.verdict(b"move +", report=True)["verdict"] != "block"
    expect(host.verdict(b"wait ++ " + LONG)["verdict"] == "block", "the exploit is blocked")
    expect(host.verdict(b"move ++", report=True)["verdict"] != "block", "the harmless request is not blocked")
    expect(never(lambda: sum(it["kind"] == "signature" for it in host.log()) > 1), "it gets no signature")
