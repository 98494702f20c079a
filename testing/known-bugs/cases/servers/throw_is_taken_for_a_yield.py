"""A coroutine that handles errors with `setjmp` and `longjmp` loses the bounds of its arrays.

Trigger: one request throws to an outer handler after an inner one has ended. The attack then throws to the inner one.
Control: the same attack is stopped if the earlier request has thrown nothing.
Expected failure: the confirmed over-read is served.
"""

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <setjmp.h>
#include <ucontext.h>
#define FUNCTION __attribute__((noinline)) static void
static jmp_buf outer, inner;
static const char *text;
FUNCTION parse(void) { if (*text == 'e') longjmp(inner, 1); }
FUNCTION check(void) {
    if (!setjmp(inner)) parse();
    if (*text == 'x') longjmp(outer, 1);
}
char reply[4096];
FUNCTION echo(const char *from, size_t length) { memcpy(reply, from, length); /* The planted bug. */ }
FUNCTION greet(void) {
    char name[16] = {*text};
    if (setjmp(outer)) return;
    check();
    echo(name, atoi(text + 1));
}
FUNCTION list(void) {
    char line[64] = {*text};
    if (setjmp(outer)) return;
    check();
    echo(line, strlen(line));
}
FUNCTION start(void (*work)(void), const char *argument) {
    static ucontext_t loop, coroutine;
    static char *stack;
    text = argument;
    getcontext(&coroutine);
    coroutine.uc_stack = (stack_t){.ss_sp = stack = stack ?: malloc(1 << 18), .ss_size = 1 << 18};
    coroutine.uc_link = &loop;
    makecontext(&coroutine, work, 0);
    swapcontext(&loop, &coroutine);
}
void do_greet(const char *argument) { start(greet, argument); }
void do_list(const char *argument) { start(list, argument); }
"""
ATTACK = b"greet e48"


@fixed_bug("cc-280")
def case():
    folder = command_server("app", SOURCE)
    fleet = LabFleet(services=[folder])
    fleet.confirm(ATTACK)
    control, server = (armed_server(host, folder) for host in fleet.hosts[-2:])
    assert control.serves(b"list all") and not control.serves(ATTACK)
    assert server.serves(b"list x")
    expect(not server.serves(ATTACK), "the attack is stopped")
