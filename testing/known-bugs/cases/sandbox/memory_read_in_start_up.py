"""The guard allows a confirmed exploit if figures that start-up read from `/proc/meminfo` turn it away.

Trigger: `reserve SIZE NAME` is refused if the machine has less memory than that, and the attack asks for over 4 GiB.
Control: the real server, which needs a machine that large, stops the exploit. One that asks for less is not allowed.
Before the fix: `check` answers `allow`.
"""

from rig.fleet import LabFleet
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
__attribute__((noinline)) void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); }
static long kilobytes;
__attribute__((constructor)) static void start(void) {
    FILE *file = fopen("/proc/meminfo", "r");
    if (file) fscanf(file, "MemTotal: %ld", &kilobytes);
}
void do_reserve(const char *text) {
    if (kilobytes && kilobytes < atol(text)) return;
    do_name(text);
}
"""
LONG = b"A" * 40


@fixed_bug("verdict-150")
def case():
    folder = command_server("app", SOURCE)
    fleet = LabFleet(services=[folder])
    host = fleet.split()[1][0]
    fleet.confirm(b"name " + LONG)
    server = Server(host, folder, "always")
    assert server.serves(b"reserve 4200000 ada") and not server.serves(b"reserve 4200000 " + LONG)
    assert host.verdict(b"reserve 1000 " + LONG)["verdict"] != "allow"
    expect(host.verdict(b"reserve 4200000 " + LONG)["verdict"] != "allow", "the exploit is not allowed")
