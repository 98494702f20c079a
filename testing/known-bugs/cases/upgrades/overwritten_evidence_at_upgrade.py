"""A new build checks a request's version, which the old one ignored. It keeps a bug, in a function with a new name.

Trigger: the attack has a valid version and two lines, so its evidence has a made-up word for that version.
Control: the attack itself still overflows the new build.
Before the fix: the upgrade calls the bug fixed, and the new build's server lets the same attack through.
It runs alone because overwriting stops at a deadline in real time.
"""

import json
from pathlib import Path

from rig.program import cordon, summary, wait_for
from rig.recordings import BUGS, LOOP, Detector
from rig.servers import Server, command_server
from rig.verdict import eventually, expect, fixed_bug, say

SOURCE = r"""
static char *volatile user;
__attribute__((noinline)) void greet(char *s) { char *name = malloc(9); sink = *strcpy(name, s); user = name; }
static void serve(int client) {
    char request[128] = "";
    if (read(client, request, 100) <= 0) return;
    char *name = strstr(request, "Name: ");
    if (!strncmp(request, "GET ", 4) && name && IS_VALID) greet(name + 6);
    write(client, "ok", 2);
}
"""
ATTACK = b"GET / HTTP/1.1\nName: " + b"x" * 16 + b"\n"


class PlainDetector(Detector):
    def __init__(self):
        self.start(command_server("old", "", BUGS + SOURCE.replace("IS_VALID", "1") + LOOP))


@fixed_bug("verdict-212", alone=True)
def case():
    stricter = SOURCE.replace("IS_VALID", 'strstr(request, " HTTP/1.1")').replace("greet", "welcome")
    new = command_server("new", "", BUGS + stricter + LOOP)
    (new / "service.toml").write_text((new / "service.toml").read_text().replace('"new"', '"old"'))
    Path("attack").write_bytes(ATTACK)
    assert json.loads(cordon("service", "replay", new, "attack"))["verdict"].startswith("fault")
    detector = PlainDetector()
    assert not detector.server.serves(ATTACK)
    wait_for(lambda: all(any(it["kind"] == "signature" for it in host.log()) for host in detector.fleet.hosts))
    say(summary(done := detector.fleet.attempt("upgrade", new)))
    server = Server(detector.fleet.hosts[1], new)
    expect(
        "may have a new name" in done.stderr or eventually(lambda: not server.serves(ATTACK)),
        "the upgrade stops, or the new build's server stops the attack",
    )
