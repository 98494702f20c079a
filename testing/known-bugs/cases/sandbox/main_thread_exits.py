"""A server whose `main` ends with `pthread_exit` cannot be built as a service.

Trigger: `main` starts the thread that serves, and calls `pthread_exit`.
Control: it calls `pthread_join`, and the build succeeds.
Expected failure: `cordon service build` says, after about 90 s, that it cannot run the sandbox.
"""

from rig.fleet import LabFleet
from rig.program import attempt, cordon, summary
from rig.servers import MAIN, command_server
from rig.verdict import eventually, expect, fixed_bug, say

SOURCE = "void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); }"
THREADED = r"""
#include <pthread.h>
static void *work(void *words) { return serve(2, words), NULL; }
int main(int count, char **words) {
    pthread_t thread;
    pthread_create(&thread, 0, work, words);
    LAST;
}
"""


@fixed_bug("clients-136")
def case():
    main = MAIN.replace("main(", "serve(") + THREADED
    folder = command_server("pool", SOURCE, main, ["-DLAST=pthread_join(thread, 0)"])
    cordon("cc", "-O2", "-w", "-o", "server", "server.c", "-DLAST=pthread_exit(0)", cwd=folder)
    built = attempt("service", "build", folder)
    say(summary(built))
    expect(built.returncode == 0, "the service is built")
    host = LabFleet(services=[folder]).split()[1][0]
    expect(host.verdict(b"name ada", report=True)["verdict"] == "allow", "a harmless request is allowed")
    expect(eventually(lambda: host.keeps(b"name " + b"A" * 40)), "an attack is reproduced")
