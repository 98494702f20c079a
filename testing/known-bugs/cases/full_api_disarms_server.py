"""A proxy with `--fail open` takes an agent whose API is full to be down, and passes a confirmed exploit.

Trigger: the API has no place left, and none of its connections ever ends. That is the limit of any flood.
Control: the API answers nobody else. Traffic passes while the agent is stopped, and once it is dead.
Before the fix: the exploit reaches the server, in spite of `block_unchecked`.
"""

import resource
import signal
import socket

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.proxy import ask, post, read_status, serve_http, start_proxy
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug

EXPLOIT = post(bug(1))


def keep_a_place(host):
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(host.api)
    connection.sendall(b"GET /v1/services/toy/unchecked HTTP/1.1\r\n\r\n")
    assert read_status(connection) == 200
    return connection


@fixed_bug("agent-25", gates=True)
def case():
    fleet = LabFleet(services=[toy(settings="block_unchecked = true")])
    fleet.confirm(bug(1))
    host = fleet.split()[1][0]
    places = [keep_a_place(host) for _ in range(24)]
    # The API may now have 20 connections. It finds that it is full when the next one has been accepted.
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (80, 80))
    wait_for(lambda: host.call("/v1/status", timeout=1) == (0, {}))
    port = start_proxy(host, "http-body", serve_http(), fail="open")
    expect(eventually(lambda: ask(port, EXPLOIT) == 403), "the exploit is stopped while the agent is up")
    assert host.call("/v1/status", timeout=1) == (0, {}) and places
    host.signal(signal.SIGSTOP)
    assert ask(port, EXPLOIT) == 200
    host.kill()
    assert ask(port, EXPLOIT) == 200
