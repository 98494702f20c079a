"""A legitimate request is signed, since the sandbox lacks a folder under `/var/log` that start-up only tests for.

Trigger: start-up opens its log if `access` finds the folder, and a request takes that log for granted.
Control: the live server answers, and with the folder in `/srv` the request is no exploit.
Before the fix: it was taken for one.
"""

import subprocess
from pathlib import Path

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <fcntl.h>
#include <unistd.h>
static int file, *volatile journal;
__attribute__((constructor)) static void start(void) {
    if (!access(LOGS, W_OK)) file = creat(LOGS "/app.log", 0600), journal = &file;
}
static void do_note(char *s) { write(*journal, s, 1); }
"""


def is_taken(name, parent):
    subprocess.run(["mount", "-t", "tmpfs", "none", parent], check=True)
    Path(parent, "app").mkdir()
    folder = command_server(name, SOURCE, flags=[f'-DLOGS="{parent}/app"'])
    host = LabFleet(services=[folder]).hosts[-1]
    assert Server(host, folder).serves(b"note a")
    return wait_for(lambda: (code := host.detect(b"note a")[0]) not in (0, 429, 503) and code) != 422


@fixed_bug("verdict-422")
def case():
    assert not is_taken("data", "/srv")
    expect(not is_taken("logs", "/var/log"), "the request is no exploit")
