"""Witnesses start their sandboxes only once the detector has its evidence, so an outbreak waits for both in turn.

Trigger: no host has room to keep a sandbox warm. A detector has a fault that no replay has, so it never sends evidence.
Control: no witness runs a sandbox before that fault.
Before the fix: none runs one after it either.
"""

from contextlib import suppress
from pathlib import Path

from rig.fleet import LabFleet
from rig.names import NAME, SOURCE
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import eventually, expect, fixed_bug


def has_sandbox(host):
    """The process that makes a sandbox's namespaces has the agent's own name."""
    with suppress(OSError):
        children = " ".join(it.read_text() for it in Path(f"/proc/{host.pid}/task").glob("*/children"))
        return any(b"ld.so" in Path(f"/proc/{it}/cmdline").read_bytes() for it in children.split())
    return False


@fixed_bug("stress-641")
def case():
    source = SOURCE.replace("sink = *strcpy(name, s);", 'if (!access("live", 0)) sink = *strcpy(name, s);')
    folder = command_server("names", source)
    fleet = LabFleet(services=[folder])
    detector, *witnesses = fleet.split()[1]
    wait_for(lambda: all(map(has_sandbox, witnesses)) and list(fleet.folder.glob("shared/code/*/cost")))
    for host in witnesses:
        host.restart(sandbox_threads=0)
    Path("live").touch()
    server = Server(detector, folder, "always")
    wait_for(lambda: any(it["detector"] for it in detector.status()["servers"]))
    assert not any(map(has_sandbox, witnesses))
    server.serves(NAME)
    expect(eventually(lambda: any(map(has_sandbox, witnesses))), "a witness starts its sandbox")
    assert not detector.log()
