"""A server of coroutines has its own `recv`. A coroutine waits in it before the server starts a second thread.

Trigger: the server is armed, and its first thread calls `pthread_exit` before the second resumes the coroutine.
Control: the request is served while the server is dormant, and by an armed server whose first thread stays.
Before the fix: the read fails with `EFAULT`, and the client is dropped.
"""

import subprocess

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import WORK, wait_for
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
#include <ucontext.h>
long first, *items[2] = {&first};
__attribute__((noinline)) static void do_GET(char *s) { sink = *items[*s == '1']; } /* The planted bug. */
static ucontext_t loop, task;
static pthread_t first_thread;
static int has_moved;
void yield(void) { if (!has_moved++) swapcontext(&task, &loop); }
static void *resume(void *stays) {
    if (!stays) pthread_join(first_thread, 0);
    return swapcontext(&loop, &task), NULL;
}
int serve(int count, char **words);
int main(int count, char **words) {
    static char stack[1 << 20];
    pthread_t second;
    first_thread = pthread_self();
    getcontext(&task);
    task.uc_stack = (stack_t){stack, 0, sizeof stack};
    makecontext(&task, (void *)serve, 2, count, words);
    swapcontext(&loop, &task);
    pthread_create(&second, 0, resume, getenv("STAYS"));
    getenv("STAYS") ? pthread_join(second, 0) : pthread_exit(0);
}
"""
SERVE = MAIN.replace("main", "serve").replace("read(client, request, sizeof request", "recv(client, request, 99, 0")


@fixed_bug("undo-451")
def case():
    (WORK / "tasks.c").write_text(LIBRARY)
    subprocess.run(["clang-19", "-shared", "-fPIC", "tasks.c", "-o", "tasks.so"], cwd=WORK, check=True)
    folder = command_server("tasks", SOURCE, SERVE, [WORK / "tasks.so"])
    fleet = LabFleet(services=[folder])
    assert Server(fleet.hosts[0], folder).serves(b"GET 0")
    fleet.confirm(b"GET 1")
    staying = Server(fleet.hosts[1], folder, prefix=["env", "STAYS=1"])
    wait_for(lambda: signatures(fleet.hosts[1]) == [1])
    assert staying.serves(b"GET 0")
    server = armed_server(fleet.hosts[-1], folder)
    expect(server.serves(b"GET 0"), "a legitimate request is served")
