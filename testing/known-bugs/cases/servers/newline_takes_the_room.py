"""A newline that is sent from a variable is taken for a measure of the stack, so an overrun ends a detector's worker.

Trigger: the program has `char end = 10` in an `iovec`. A request writes to a file, and then overruns an array.
Control: the newline is in a static variable, and the detector outlives the same attack.
Expected failure: the detector ends.
"""

from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug, say

SOURCE = r"""
#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>
__attribute__((noinline)) static void record(char *line) {
    STORAGE char end = '\n';
    struct iovec parts[] = {{line, strlen(line)}, {&end, 1}};
    int file = open("/dev/null", O_WRONLY);
    writev(file, parts, 2), fsync(file), close(file);
}
__attribute__((noinline)) static void do_NAME(char *s) {
    char name[32];
    record(s);
    record(strcpy(name, s)); /* The planted bug. */
}
"""


def outlives_attack(host, folder):
    host.service = folder.name
    server = Server(host, folder, "always")
    wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))
    assert server.serves(b"NAME ada")
    assert not server.serves(b"NAME " + b"x" * 2000)
    with suppress(ConnectionError):
        if server.serves(b"NAME ada"):
            return True
    say(f"{folder.name} ended with status {server.process.wait()}")
    return False


@fixed_bug("undo-102")
def case():
    control, trigger = (command_server(it, SOURCE, flags=[f"-DSTORAGE={it}"]) for it in ("static", "auto"))
    fleet = LabFleet(services=[control, trigger])
    assert outlives_attack(fleet.hosts[-1], control)
    expect(outlives_attack(fleet.hosts[-2], trigger), "the detector outlives the attack")
