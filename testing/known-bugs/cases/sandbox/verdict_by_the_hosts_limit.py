"""A verdict depends on the hard limit on open files of the host that replays.

Trigger: a server that has raised its limit crashes if a `poll` of 3,000 slots, or a copy to number 3,000, fails.
Control: the real server answers both, and a `poll` of 2,000 slots is clean.
Expected failure: a host has a fault, or hosts with different limits disagree.
`over_budget` stands for any unfinished replay.
"""

import json
import resource
import subprocess

from rig.fleet import LabFleet
from rig.program import CORDON, WORK
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <fcntl.h>
#include <poll.h>
#include <sys/resource.h>
long one, *results[2] = {0, &one};
__attribute__((constructor)) static void start(void) { setrlimit(RLIMIT_NOFILE, &(struct rlimit){4096, 4096}); }
static void do_poll(char *s) {
    static struct pollfd slots[3000];
    sink = *results[!poll(memset(slots, -1, sizeof slots), atoi(s), 0)];
}
static void do_copy(char *s) { sink = *results[fcntl(1, F_DUPFD, atoi(s)) > 0]; }
"""


def verdict(folder, request, limit):
    (WORK / "request").write_bytes(request)
    command = ["prlimit", f"--nofile={limit}", CORDON, "service", "replay", folder, WORK / "request"]
    return json.loads(subprocess.run(command, capture_output=True).stdout)["verdict"]


@fixed_bug("verdict-401")
def case():
    assert resource.getrlimit(resource.RLIMIT_NOFILE)[1] >= 4096
    folder = command_server("app", SOURCE)
    server = Server(LabFleet(services=[folder]).hosts[-1], folder)
    assert verdict(folder, b"poll 2000", 2048) == "clean"
    for request in (b"poll 3000", b"copy 3000"):
        assert server.serves(request)
        verdicts = {verdict(folder, request, limit) for limit in (2048, 4096)}
        expect(verdicts in ({"clean"}, {"over_budget"}), f"{request.decode()} has one true verdict, not {verdicts}")
