"""A coroutine lends a stack array to its scheduler, which overruns it at a place that a signature names.

Trigger: the coroutine has yielded by `swapcontext` when the copy is made.
Control: the request is blocked if the coroutine makes the same copy itself, after it has been resumed. It is allowed if
the coroutine has been given up, and the copy fits in the memory that was its stack.
Expected failure: the guard allows the request.
"""

from rig.fleet import LabFleet
from rig.servers import command_server
from rig.verdict import expect, open_bug

SOURCE = r"""
#include <sys/mman.h>
#include <ucontext.h>
static ucontext_t loop, task;
static char *given, *lent;
__attribute__((noinline)) static void fill(void) { strcpy(lent, given); } /* The planted bug. */
static void greet(int fills) {
    char name[24];
    lent = name, swapcontext(&task, &loop);
    if (fills) fill();
}
static void run(int lends, char *s) {
    getcontext(&task);
    void *stack = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    task.uc_stack = (stack_t){stack, 0, 1 << 20};
    task.uc_link = &loop, given = s;
    makecontext(&task, (void *)greet, 1, !lends);
    swapcontext(&loop, &task);
    if (lends == 2) {
        /* The task is given up, and its memory becomes a buffer. */
        for (lent = (char *)stack + (1 << 20) - 4096; lent + strlen(s) < (char *)stack + (1 << 20); lent += 8) fill();
        return;
    }
    if (lends) fill();
    swapcontext(&loop, &task);
}
static void do_OWN(char *s) { run(0, s); }
static void do_REUSED(char *s) { run(2, s); }
static void do_LENT(char *s) { run(1, s); }
"""
LONG = b" " + b"!" * 30


@open_bug("cc-382")
def case():
    fleet = LabFleet(services=[command_server("tasks", SOURCE)])
    fleet.confirm(b"OWN" + LONG)
    host = fleet.hosts[-1]
    assert host.blocks(b"OWN" + LONG) and host.verdict(b"LENT ada")["verdict"] == "allow"
    assert host.verdict(b"REUSED" + LONG)["verdict"] == "allow"
    expect(host.blocks(b"LENT" + LONG), "the guard blocks the variant")
