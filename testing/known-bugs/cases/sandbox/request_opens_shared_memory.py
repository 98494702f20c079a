"""A request makes a shared memory object or a named semaphore, and then overruns a block.

Trigger: it calls `shm_open` or `sem_open` with `O_CREAT`, and gives up if that fails.
Control: the real server answers each harmless request, and trips on each attack. With a file in `/tmp`, it is signed.
Expected failure: the detection is refused, so the attack gets no signature.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, open_bug, say

SOURCE = r"""
#include <fcntl.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <unistd.h>
#define COPY(text) do { char *volatile name = malloc(16); strcpy(name, text); } while (0) /* The planted bug. */
__attribute__((noinline)) void do_file(const char *text) {
    char path[] = "/tmp/known-bugs-XXXXXX";
    if (close(mkstemp(path))) return;
    unlink(path);
    COPY(text);
}
__attribute__((noinline)) void do_memory(const char *text) {
    if (close(shm_open("/verdict-450", O_RDWR | O_CREAT, 0600))) return;
    shm_unlink("/verdict-450");
    COPY(text);
}
__attribute__((noinline)) void do_semaphore(const char *text) {
    if (sem_open("/verdict-450", O_CREAT, 0600, 1) == SEM_FAILED) return;
    sem_unlink("/verdict-450");
    COPY(text);
}
"""
LONG = b" " + b"A" * 40


@open_bug("verdict-450")
def case():
    folder = command_server("app", SOURCE)
    fleet = LabFleet(services=[folder])
    host = fleet.split()[1][0]
    fleet.confirm(b"file" + LONG)
    for command in b"memory", b"semaphore":
        server = Server(host, folder, "always")
        assert server.serves(command + b" ada") and not server.serves(command + LONG)
        code, reply = wait_for(lambda it=command: (answer := host.detect(it + LONG))[0] not in (0, 429, 503) and answer)
        say(code, reply)
        expect(code in (200, 202), f"the detection of the attack on `{command.decode()}` is taken")
