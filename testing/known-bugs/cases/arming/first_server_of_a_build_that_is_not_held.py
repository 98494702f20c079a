"""A host that holds only a share of the builds starts its first server of another service with no signature.

Trigger: the host is cut off, or its agent is down. Its log has the service's signature.
Control: a server of a service that it holds is armed in both cases, and so is any server while the host is connected.
Before the fix: the signed attack is served.
It runs alone because the builds must take over 384 MB, and the fleet must have far more hosts than witnesses.
"""

import os
import shutil

from rig.fleet import LabFleet
from rig.host import Host
from rig.network import cut
from rig.program import WORK, cordon, each, wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = "__attribute__((noinline)) static void do_NAME(char *s) { sink = strlen(strcpy(malloc(16), s)); }"
ATTACK = b"NAME " + b"x" * 18
# The host holds each by a chance of a half, so it has two and lacks three in all but one run of 4,000.
SMALL_SERVICES = 20


def services():
    model = command_server("model", SOURCE)
    (WORK / "ballast").write_bytes(os.urandom(120_000_000))

    def copy(name):
        folder = shutil.copytree(model, model.with_name(name), ignore=shutil.ignore_patterns("build"))
        (folder / "service.toml").write_text(f'name = "{name}"\ncommand = ["./server", "7000"]\n')
        if name.startswith("large"):
            os.link(WORK / "ballast", folder / "ballast")
        cordon("service", "build", folder)
        return folder

    counts = {"small": SMALL_SERVICES, "large": 7}
    return [each(copy, [f"{kind}{nth}" for nth in range(count)], 3) for kind, count in counts.items()]


def joined_host(fleet):
    home, ip = WORK / "joined", fleet.hosts[0].address[0]
    token = fleet.command("token", "create", "--datacenter", "dc0")
    cordon("join", "-", "--dir", home, "--name", "joined", "--address", f"{ip}:7400", input=token)
    host = Host(home, home / "api.sock", "joined", (ip, 7400), None)
    host.start()
    wait_for(host.is_ready)
    return host


@fixed_bug("agent-510", alone=True, needs=["nftables"])
def case():
    small, large = services()
    fleet = LabFleet(hosts=44, committee=1, services=small + large)
    fleet.settle()
    host = joined_host(fleet)
    modules = {it.name for it in (host.data / "modules").iterdir()}
    held = [it for it in small if next(it.glob("build/*.module")).name in modules][:2]
    others = [it for it in small if next(it.glob("build/*.module")).name not in modules][:3]
    for folder in held + others:
        fleet.confirm(ATTACK, folder.name)
    wait_for(lambda: sum(it["kind"] == "signature" for it in host.log()) == 5)

    def starts_armed(folder):
        host.service = folder.name
        server = Server(host, folder)
        assert server.serves(b"NAME ada")
        return not server.serves(ATTACK)

    assert starts_armed(others[0])
    cut([host])
    assert starts_armed(held[0])
    expect(starts_armed(others[1]), "a host that is cut off arms the server")
    host.stop()
    assert starts_armed(held[1])
    expect(starts_armed(others[2]), "so does a host whose agent is down")
