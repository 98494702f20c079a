"""A request lends a stack array to another thread, which copies too much into it. A signature names that array.

Trigger: the copy is a call of the C library.
Control: the request is blocked if a loop makes the copy, or if the array's own thread makes the call.
Without the fix: the guard allows the request, and an armed server overruns the array and answers.
"""

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <pthread.h>
static char *given;
/* The planted bugs. */
static void *by_loop(void *name) {
    for (int at = 0; given[at]; at++) ((volatile char *)name)[at] = given[at];
    return 0;
}
static void *by_call(void *name) { return strcpy(name, given); }
__attribute__((noinline)) static void greet(void *copy(void *), int lends, char *s) {
    char name[24];
    pthread_t other;
    given = s;
    if (lends) pthread_create(&other, 0, copy, name), pthread_join(other, 0);
    else copy(name);
    sink = *(volatile char *)name;
}
static void do_OWN_LOOP(char *s) { greet(by_loop, 0, s); }
static void do_OWN_CALL(char *s) { greet(by_call, 0, s); }
static void do_LENT_LOOP(char *s) { greet(by_loop, 1, s); }
static void do_LENT_CALL(char *s) { greet(by_call, 1, s); }
"""
LONG = b" " + b"!" * 30


@fixed_bug("cc-381")
def case():
    folder = command_server("lender", SOURCE)
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"OWN_LOOP" + LONG)
    host = fleet.hosts[-1]
    server = armed_server(host, folder)
    assert host.blocks(b"OWN_CALL" + LONG) and host.blocks(b"LENT_LOOP" + LONG)
    assert server.serves(b"LENT_CALL ada") and not server.serves(b"OWN_CALL" + LONG)
    expect(host.blocks(b"LENT_CALL" + LONG), "the guard blocks the variant")
    expect(not server.serves(b"LENT_CALL" + LONG), "the server does not answer it")
    assert not armed_server(fleet.hosts[-2], folder).serves(b"LENT_LOOP" + LONG)
