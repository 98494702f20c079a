"""A killed agent loses every record since its last save, if there are over 256.

Trigger: two servers of each of four services stop 40 clients each while their agent is down.
It returns, and is killed a second later.
Control: the record from before that is kept.
Without the fix: none of the 320 is.
"""

import socket
import time
from contextlib import suppress

from rig.fleet import LabFleet
from rig.names import NAME, SOURCE, attack_feed, signatures
from rig.program import PATIENCE, wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug


def attack(server, source):
    with socket.create_connection(("127.0.0.1", server.port), PATIENCE, (source, 0)) as client:
        client.sendall(NAME)
        with suppress(ConnectionResetError):
            assert not client.recv(2)


@fixed_bug("tools-301", alone=True)
def case():
    folders = [command_server(name, SOURCE) for name in "abcd"]
    fleet, servers = LabFleet(services=folders), []
    host, printed = fleet.split()[1][1], attack_feed(fleet)
    for folder in folders:
        host.service = folder.name
        fleet.confirm(NAME, folder.name)
        servers += [Server(host, folder), Server(host, folder)]
    wait_for(lambda: signatures(host) == [1] * 8)
    attack(servers[0], "127.0.0.9")
    first = wait_for(printed)[0]["id"]
    host.stop()
    for server in servers:
        for client in range(40):
            attack(server, f"127.1.0.{client + 1}")
    host.start()
    wait_for(lambda: signatures(host) == [1] * 8)
    time.sleep(1)
    host.restart()
    assert "127.0.0.9" in fleet.command("explain", first)
    attack(servers[0], "127.0.0.10")
    wait_for(lambda: any(it["client"] == "127.0.0.10" for it in printed()))
    expect(sum(it["count"] for it in printed()) == 322, "every attack has its record")
