"""A server answers a client, and then enters a library's event loop. There a timer's job trips a signed overrun.

Trigger: an earlier timer has allocated memory, and returned to the loop.
Control: the client is served if the job is harmless.
Before the fix: the client was dropped.
"""

import socket
import subprocess

from rig.fleet import LabFleet
from rig.program import PATIENCE, WORK
from rig.servers import MAIN, armed_server, command_server
from rig.verdict import expect, fixed_bug

LIBRARY = """
#include <poll.h>
void run_timers(void (*timer)(int)) {
    for (int turn = 0; turn < 2; turn++) poll(0, 0, 0), timer(turn);
}
"""
SOURCE = r"""
#include <unistd.h>
/* The planted bug. */
__attribute__((noinline)) static void do_NAME(char *s) { char name[8]; sink = *(volatile char *)strcpy(name, s); }
void run_timers(void (*timer)(int));
char job[32], *volatile copy;
static void do_JOB(char *s) { strncpy(job, s, 30); }
static void timer(int turn) { turn ? do_NAME(job), (void)(*job = 0) : (void)(copy = strdup("a")); }
"""
REPLY = 'send(client, "ok", 2, MSG_NOSIGNAL);'


def outlasts(server, job):
    assert server.serves(b"JOB " + job)
    with socket.create_connection(("127.0.0.1", server.port), PATIENCE) as client:
        client.sendall(b"WAIT x")
        return client.recv(2) == b"ok" and client.recv(4) == b"done"


@fixed_bug("undo-402")
def case():
    (WORK / "loop.c").write_text(LIBRARY)
    subprocess.run(["clang-19", "-shared", "-fPIC", "loop.c", "-o", "loop.so"], cwd=WORK, check=True)
    waits = 'if (*request == \'W\') run_timers(timer), send(client, "done", 4, MSG_NOSIGNAL);'
    folder = command_server("timers", SOURCE, MAIN.replace(REPLY, REPLY + waits), [WORK / "loop.so"])
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"NAME " + b"!" * 20)
    server = armed_server(fleet.hosts[-1], folder)
    assert outlasts(server, b"ada")
    expect(outlasts(server, b"!" * 20), "the innocent client stays")
