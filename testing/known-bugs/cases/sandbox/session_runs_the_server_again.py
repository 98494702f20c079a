"""A server that runs its own program again for each session is built, although no replay gets as far as a read.

Trigger: as in Dropbear, each session begins with `fexecve`, or with `execv`, or with a call that the sandbox lacks.
Control: a server that only runs a helper first, and then reads its client, is built and has its bug found.
Before the fix: the build gave no warning, and the server was called protected until its first attack.
"""

from rig.program import attempt, cordon
from rig.recordings import BUGS, LOOP
from rig.servers import command_server
from rig.services import replay
from rig.verdict import expect, fixed_bug

SERVE = r"""
#include <fcntl.h>
static void serve(int client) {
    char line[128] = "", *words[] = {"./server", 0};
    if (fork()) return;
    FIRST;
    if (read(client, line, 100) > 0) second_bug(line);
    _exit(0);
}
"""
FIRST_STEPS = {
    "fexecve(open(*words, O_RDONLY), words, words + 1)": "needs another program",
    "execv(*words, words), _exit(1)": "needs another program",
    "syscall(135, 0)": "(personality)",
}


@fixed_bug("verdict-260")
def case():
    folder = command_server("sessions", "", BUGS + SERVE + LOOP, ['-DFIRST=system("true")'])
    assert replay(folder, b"x" * 40)["verdict"] == "fault"
    for first, why in FIRST_STEPS.items():
        cordon("cc", "-w", f"-DFIRST={first}", "-o", "server", "server.c", cwd=folder)
        built = attempt("service", "build", folder)
        expect(built.returncode and why in built.stderr, f"the build refuses a session that begins with {first}")
