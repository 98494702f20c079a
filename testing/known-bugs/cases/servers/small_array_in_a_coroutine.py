"""A confirmed overrun of a stack array of eight bytes comes in a coroutine.

Trigger: the coroutine's stack is from `malloc`.
Control: it is blocked on a stack from `mmap`, and so is the overrun of an array of nine bytes on either.
Without the fix: the guard allows it.
"""

from rig.fleet import LabFleet
from rig.servers import command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <sys/mman.h>
#include <ucontext.h>
static char *given;
/* The planted bugs. */
__attribute__((noinline)) static void eight(void) { char name[8]; sink = *(volatile char *)strcpy(name, given); }
__attribute__((noinline)) static void nine(void) { char name[9]; sink = *(volatile char *)strcpy(name, given); }
static void run_on(void *stack, char *s) {
    static ucontext_t loop, task;
    getcontext(&task);
    task.uc_stack = (stack_t){stack, 0, 1 << 20}, task.uc_link = &loop;
    makecontext(&task, *(given = s) == '8' ? eight : nine, 0);
    swapcontext(&loop, &task);
}
static void do_HEAP(char *s) { run_on(malloc(1 << 20), s); }
static void do_MAPPED(char *s) {
    run_on(mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), s);
}
"""


@fixed_bug("cc-380")
def case():
    folder = command_server("tasks", SOURCE)
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"MAPPED " + b"8" * 12)
    fleet.confirm(b"MAPPED " + b"9" * 12)
    host = fleet.hosts[-1]
    assert host.blocks(b"MAPPED " + b"8" * 12) and host.blocks(b"HEAP " + b"9" * 12)
    expect(host.blocks(b"HEAP " + b"8" * 12), "the overrun is blocked on a stack from the heap")
