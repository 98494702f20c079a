"""A server hands its clients to another program, which has an overrun.

Trigger: the server leaves `accept` to that program, or runs it after reading a client's first byte.
Control: the real server answers a harmless request.
Before the fix: the first server is built, and called protected. An overrun of the stack is reported as one of the heap.
"""

from rig.program import WORK, cordon, wait_for
from rig.recordings import LOOP, Detector
from rig.servers import command_server
from rig.verdict import expect, fixed_bug

WORKER = r"""
#include <string.h>
#include <unistd.h>
int main(void) {
    char line[128] = "", name[16];
    read(0, line, 100);
    return write(0, "ok", *strcpy(name, line) ? 2 : 0) < 0;
}
"""
SERVE = r"""
#include <arpa/inet.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>
static void serve(int client) {
    if (read(client, &(char){0}, 1) == 1 && !fork()) dup2(client, 0), execl("WORKER", "worker", NULL), _exit(1);
    wait(0);
}
"""


@fixed_bug("sandbox-500")
def case():
    (WORK / "worker.c").write_text(WORKER)
    cordon("cc", "-O1", "-w", "-o", "worker", "worker.c")
    source = SERVE.replace("WORKER", str(WORK / "worker"))
    waits = source.replace("read(client, &(char){0}, 1)", "poll(&(struct pollfd){client, POLLIN}, 1, -1)")
    try:
        command_server("master", "", waits + LOOP)
        refusal = ""
    except AssertionError as error:
        refusal = str(error)
    expect("needs another program" in refusal, "a server that reads no client itself is refused")

    detector = Detector.__new__(Detector)
    detector.start(command_server("reader", "", source + LOOP))
    assert detector.server.serves(b"-ada") and not detector.server.serves(b"-" + b"A" * 40)
    wait_for(lambda: '"event":"unreproduced"' in detector.host.said())
    said = detector.host.said()
    expect("buffer-overflow" in said and "heap-buffer-overflow" not in said, "the heap is not blamed")
