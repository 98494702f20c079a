"""Three services load one library, and a fourth loads another build of it. Only the first is ever attacked.

Trigger: an overrun of the library's own block, an over-read that the third service tolerates, and an overrun of a
block that the service has passed in.
Control: each attack is signed, and stopped in the first service.
Before the fix: the library's bug is stopped in no other service, and `explain` names no library, package or calls.
"""

import re

from rig.fleet import LabFleet
from rig.program import WORK, cordon, spawn, wait_for
from rig.servers import Server, command_server
from rig.verdict import eventually, expect, fixed_bug

LIBRARY = r"""
#include <stdlib.h>
const int version = VERSION;
void fill(int at) { volatile char *block = malloc(16); block[at] = 1; free((void *)block); }
int peek(int at) { volatile char *block = calloc(1, 16); int found = block[at]; free((void *)block); return found; }
void store(volatile char *block, int at) { block[at] = 1; }
"""
COMMANDS = r"""
void fill(int), store(char *, int);
int peek(int);
__attribute__((noinline)) void do_fill(char *at) { fill(atoi(at)); sink++; }
void do_peek(char *at) { sink = peek(atoi(at)); }
void do_store(char *at) { char *block = malloc(16); store(block, atoi(at)); free(block); }
"""


def library(version):
    ((folder := WORK / f"lib{version}") / "debian").mkdir(parents=True)
    (folder / "debian/changelog").write_text("fill (1.2-3) unstable; urgency=low\n")
    (folder / "fill.c").write_text(LIBRARY)
    cordon("wrap", "gcc", "-O1", "-s", "-shared", "-fPIC", f"-DVERSION={version}", "-olibfill.so", "fill.c", cwd=folder)
    return [f"-L{folder}", "-lfill", f"-Wl,-rpath,{folder}"]


class Named(Server):
    def __init__(self, host, folder, detect="never"):
        self.host, self.name = host, folder.name
        self.process = spawn("run", self.name, "--api", host.api, "--detect", detect, "--", folder / "server", 0)
        self.port = int(wait_for(lambda: re.search(r"listening on (\d+)\n", self.process.said()))[1])
        wait_for(self.status)

    def status(self):
        return next((it for it in self.host.status().get("servers", []) if it["service"] == self.name), None)

    def signatures(self):
        return self.status()["signatures"]


@fixed_bug("sandbox-530")
def case():
    shared, other = library(1), library(2)
    linked = {"mail": shared, "web": shared, "lenient": shared, "news": other, "mail2": other}
    folders = {name: command_server(name, COMMANDS, flags=flags) for name, flags in linked.items()}
    mended = folders.pop("mail2")
    (mended / "service.toml").write_text((folders["mail"] / "service.toml").read_text())
    (folders["lenient"] / "benign").mkdir()
    (folders["lenient"] / "benign/peek").write_text("peek 28")
    fleet = LabFleet(services=list(folders.values()))
    detector = Named(fleet.hosts[0], folders["mail"], "always")
    mail, web, lenient, news = (Named(fleet.hosts[1], folder) for folder in folders.values())
    wait_for(lambda: detector.status()["detector"])
    enrolled = len(fleet.hosts[1].log())
    for count, attack in enumerate([b"store 20", b"fill 20", b"peek 28"], 1):
        detector.serves(attack)
        wait_for(lambda count=count: mail.signatures() == count == len(fleet.hosts[1].log()) - enrolled)
        assert not mail.serves(attack)
    fill = enrolled + 2

    expect(eventually(lambda: web.signatures() == lenient.signatures() == 2), "the library's own two bugs are lent")
    expect(not web.serves(b"fill 22") and not web.serves(b"peek 28") and web.serves(b"fill 15"), "they are stopped")
    expect(lenient.serves(b"peek 28") and not lenient.serves(b"fill 22"), "a tolerated fault still passes")
    assert news.signatures() == 0

    said = fleet.command("explain", fill)
    expect("libfill.so, from the package fill 1.2-3" in said, "explain names the library and its package")
    expect(re.search(r"stack +(.*libfill.so\+0x.*\n +)+do_fill \(server\+", said), "and the calls")

    fleet.command("observe", "mail", "on", "--entry", fill + 1)
    expect(eventually(lambda: web.serves(b"peek 28")), "an observed entry is observed everywhere")
    fleet.hosts[1].restart()
    web = Named(fleet.hosts[1], folders["web"])
    expect(not web.serves(b"fill 22"), "a restarted host still enforces the other")
    fleet.command("revoke", fill)
    expect(eventually(lambda: web.serves(b"fill 16")), "a revoked entry is lifted everywhere")

    fleet.command("upgrade", mended)
    for server in detector, mail:
        server.process.terminate()
    wait_for(lambda: not detector.status() and not mail.status())
    warned = fleet.attempt("retire", "mail", "--older").stderr
    expect(f"entry {fill + 1} will no longer protect" in warned, "retiring the lender's library warns of the others")
    expect(eventually(lambda: web.signatures() == 0) and f"entry {fill} " not in warned, "and the warning is true")
