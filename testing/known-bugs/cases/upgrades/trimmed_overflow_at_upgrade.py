"""Trimming shortens an overflow, so an upgrade that only enlarges the buffer drops its signature.

Trigger: a detector reports one exploit of 300 KB, and the guard meets another. Each overflows a buffer of 1,000 bytes.
An upgrade makes both buffers 100 KB.
Control: both exploits are blocked before the upgrade, and still trip the new build.
Before the fix: the upgrade calls both bugs fixed, and both exploits are allowed.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import command_service, replay
from rig.verdict import expect, fixed_bug

COPY = "char %(name)s[%(size)d]; void do_%(name)s(char *text) { strcpy(%(name)s, text); sink = %(name)s[sink]; }\n"


def with_buffers_of(size):
    source = "".join(COPY % {"name": name, "size": size} for name in ("user", "path"))
    return command_service("toy", source, max_request_bytes=1 << 20, version=size)


@fixed_bug("outside-21")
def case():
    old, new = each(with_buffers_of, (1000, 100_000))
    fleet = FoundedFleet(service=old)
    host = fleet.split()[1][0]
    detected, met = (command + b"x" * 300_000 for command in (b"user ", b"path "))
    fleet.confirm(detected)
    wait_for(lambda: host.check(met, report=True).get("entry"))
    assert all(replay(new, attack)["faults"] for attack in (detected, met))
    fleet.settle()
    fleet.command("upgrade", new)
    fleet.settle()
    expect(host.blocks(detected), "the detector's exploit stays blocked")
    expect(host.blocks(met), "the guard's exploit stays blocked")
