"""A file that a server has under `/var/log` or `/dev` is taken to be absent on real machines too.

Trigger: a request opens a file in `/var/log` or `/dev/shm` to read it. The real server has both.
Control: the real server answers each request. With a file elsewhere, `check` allows no exploit and signs no crash.
Expected failure: `check` allows a confirmed exploit, and a legitimate request is signed and blocked.
"""

import subprocess
import tempfile
from pathlib import Path

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <stdio.h>
__attribute__((noinline)) void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); }
"""
# The first command trusts that its file opens, and the second reaches the bug only if it does.
COMMANDS = r"""
void do_use%(name)s(const char *text) {
    FILE *file = fopen("%(path)s", "r");
    sink = *(volatile char *)file;
    fclose(file);
}
void do_try%(name)s(const char *text) { FILE *file = fopen("%(path)s", "r"); if (file) fclose(file), do_name(text); }
"""
LONG = b" " + b"A" * 40


def judge(host, name):
    """Whether the exploit is allowed, and whether the legitimate request is signed and blocked when it is checked."""
    is_allowed = host.verdict(b"try" + name + LONG)["verdict"] == "allow"
    request = b"use" + name + b" ada"
    reply = wait_for(lambda: (it := host.verdict(request, report=True)).get("reason") != "undecided" and it)
    return is_allowed, reply["verdict"] == "block"


@fixed_bug("core-382")
def case():
    for folder in "/var/log", "/srv":
        subprocess.run(["mount", "-t", "tmpfs", "none", folder], check=True)
        Path(folder, "state").touch()
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as shared:
        files = {"other": "/srv/state", "log": "/var/log/state", "shared": shared.name}
        source = "".join(COMMANDS % {"name": name, "path": path} for name, path in files.items())
        folder = command_server("app", SOURCE + source)
        fleet = LabFleet(services=[folder])
        host = fleet.split()[1][0]
        fleet.confirm(b"name" + LONG)
        server = Server(host, folder, "always")
        for name in map(str.encode, files):
            assert server.serves(b"use" + name + b" ada") and not server.serves(b"try" + name + LONG)
    assert judge(host, b"other") == (False, False)
    for name in "log", "shared":
        is_allowed, is_blocked = judge(host, name.encode())
        expect(not is_allowed, f"the exploit behind {files[name]} is not allowed")
        expect(not is_blocked, "the legitimate request that uses that file is not blocked")
