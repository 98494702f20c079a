"""A rewind erases another process's acknowledged store to shared memory, if `_Fork` made that process.

Trigger: an attack sets a volatile price in an anonymous shared mapping. The other process then sets it, and says so.
Control: that process comes from `fork`, and its price stays.
Expected failure: the price is the one from before both.
"""

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug, say

SOURCE = r"""
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
static volatile struct { long price, has_answered; } own, *shop = &own;
static void do_FORK(char *s) {
    shop = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (*s == '_' ? _Fork() : fork()) return;
    while (!shop->price) usleep(1000);
    shop->price = 42, dprintf(1, "stored 42\n"), shop->has_answered = 1;
    for (;;) pause();
}
static void do_SET(char *s) {
    char name[16];
    shop->price = 1;
    while (shop != &own && !shop->has_answered) {} /* This stands for slow work. */
    sink = strspn(strcpy(name, s), "abc");         /* The planted bug. */
}
static void do_SHOW(char *s) { dprintf(1, "the price is %ld\n", shop->price); }
"""
EXPLOIT = b"SET " + b"x" * 200


def keeps_price(host, folder, fork):
    server = armed_server(host, folder)
    assert server.serves(b"FORK " + fork) and not server.serves(EXPLOIT) and server.serves(b"SHOW it")
    say(said := server.process.said())
    assert "stored 42" in said and "the price is" in said
    return "the price is 42" in said


@fixed_bug("undo-131")
def case():
    folder = command_server("shop", SOURCE, flags=["-D_GNU_SOURCE"])
    fleet = LabFleet(services=[folder])
    fleet.confirm(EXPLOIT)
    assert keeps_price(fleet.hosts[-1], folder, b"fork")
    expect(keeps_price(fleet.hosts[-2], folder, b"_Fork"), "the acknowledged price stays")
