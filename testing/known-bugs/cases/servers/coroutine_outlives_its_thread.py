"""A server of coroutines has its own `recv`. A coroutine that waits in it may be resumed by another thread.

Trigger: the server is armed, and the thread on which the coroutine began to wait has ended.
Control: the same request is served while the server is dormant.
Before the fix: the read failed with `EFAULT`, and the client was dropped.
"""

import subprocess

from rig.fleet import LabFleet
from rig.program import WORK
from rig.servers import MAIN, Server, armed_server, command_server
from rig.verdict import expect, fixed_bug

LIBRARY = """
#include <sys/socket.h>
void yield(void);
ssize_t recv(int client, void *buffer, size_t capacity, int flags) {
    return yield(), recvfrom(client, buffer, capacity, flags, 0, 0);
}
"""
SOURCE = r"""
#include <pthread.h>
#include <sys/socket.h>
#include <ucontext.h>
long first, *items[2] = {&first};
__attribute__((noinline)) static void do_GET(char *s) { sink = *items[*s == '1']; } /* The planted bug. */
static ucontext_t loop, task;
static long received;
void yield(void) { swapcontext(&task, &loop); }
static void receive(int client, void *to) { received = recv(client, to, 4096, 0); }
static void *resume(void *unused) { return swapcontext(&loop, &task), unused; }
static long read_in_task(int client, void *to, size_t capacity) {
    static char stack[1 << 20];
    pthread_t thread;
    getcontext(&task);
    task.uc_stack = (stack_t){stack, 0, sizeof stack}, task.uc_link = &loop;
    makecontext(&task, (void *)receive, 2, client, to);
    pthread_create(&thread, 0, resume, 0), pthread_join(thread, 0), resume(0);
    return received;
}
"""


@fixed_bug("undo-420")
def case():
    (WORK / "tasks.c").write_text(LIBRARY)
    subprocess.run(["clang-19", "-shared", "-fPIC", "tasks.c", "-o", "tasks.so"], cwd=WORK, check=True)
    folder = command_server("tasks", SOURCE, MAIN.replace("read(client", "read_in_task(client"), [WORK / "tasks.so"])
    fleet = LabFleet(services=[folder])
    assert Server(fleet.hosts[0], folder).serves(b"GET 0")
    fleet.confirm(b"GET 1")
    server = armed_server(fleet.hosts[-1], folder)
    expect(all(server.serves(b"GET 0") for _ in range(3)), "legitimate requests are served")
