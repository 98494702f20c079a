"""A detector's report of a faulting read is spent on another build, if its agent has yet to load the server's own.

Trigger: the agent restarts with an empty code cache, and a newer build has moved and resized the read.
Control: before the report, the server passes the attack.
Before the fix: only the newer build gets a signature, and the servers that were attacked go on passing it.
"""

import shutil

from rig.fleet import LabFleet
from rig.program import WORK, wait_for, within
from rig.servers import command_server
from rig.verdict import GLANCE, eventually, expect, fixed_bug
from rig.versions import linked_server

SOURCE = """
__attribute__((noinline)) void %(function)s(int length) {
    volatile char *text = calloc(%(size)d, 1);
    for (int at = 0; at < length; at++) sink += text[at];
    free((void *)text);
}
void do_ECHO(char *length) { %(function)s(atoi(length)); }
"""
ATTACK = b"ECHO 64"


def build(function, size):
    return command_server("app", SOURCE % {"function": function, "size": size}).rename(WORK / function)


@fixed_bug("core-401")
def case():
    old = build("echo", 16)
    fleet = LabFleet(services=[old])
    fleet.command("upgrade", build("repeat", 24))
    host, other = fleet.split()[1][:2]
    server = linked_server(other, old, detect="never")
    assert server.serves(ATTACK)

    lock = host.hold_up_module(old)
    detector = linked_server(host, old, detect="always")
    wait_for(lambda: host.status()["servers"][0]["detector"])
    host.kill()
    detector.serves(ATTACK)
    for file in (host.home / "own-code").iterdir():
        if file.suffix != ".lock":
            shutil.rmtree(file) if file.is_dir() else file.unlink()
    host.start()
    within(GLANCE, lambda: any(it["kind"] == "signature" for it in other.log()))
    lock.close()
    expect(eventually(lambda: not server.serves(ATTACK)), "the attack is stopped on the server's own build")
