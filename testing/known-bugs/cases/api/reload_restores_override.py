"""A slow reload puts an override back after `cordon override --clear` has returned.

Trigger: one call of `/v1/reload` is still reading the old file, here a pipe, while another thread serves the command's.
Control: the override works before it is cleared.
Before the fix: the host allows the attack again.
"""

import os
import socket

from rig.fleet import FoundedFleet
from rig.program import cordon, spawn, wait_for, within
from rig.services import bug
from rig.verdict import GLANCE, expect, fixed_bug


def idle_connection(host):
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(host.api)
    connection.sendall(b"GET /v1/status HTTP/1.1\r\n\r\n")
    connection.recv(1)
    return connection


@fixed_bug("agent-20")
def case():
    fleet = FoundedFleet()
    host = fleet.split()[1][0]
    fleet.confirm(bug(1))
    host.restart(api_threads=2)
    cordon("override", "--config", host.config, "--everything")
    assert host.verdict(bug(1))["verdict"] == "allow"
    # Eight connections fill the first API thread, which also accepts clients. The next nine fill the second.
    idle = [idle_connection(host) for _ in range(8)]
    slow = idle_connection(host)
    idle += [idle_connection(host) for _ in range(9)]
    for connection in idle[:8]:
        connection.close()
    file = host.keys / "override.toml"
    old = file.read_bytes()
    file.unlink()
    os.mkfifo(file)
    slow.sendall(b"POST /v1/reload HTTP/1.1\r\nConnection: close\r\n\r\n")
    with open(file, "wb") as pipe:
        clear = spawn("override", "--config", host.config, "--clear")
        wait_for(file.is_file)
        within(GLANCE, lambda: clear.poll() is not None)
        pipe.write(old)
    slow.makefile("rb").read()
    assert clear.wait() == 0, clear.said()
    expect(host.blocks(bug(1)), "an override that has been cleared stays cleared")
