"""While an agent's API is full, a confirmed exploit reaches its bug.

Trigger: the API has no place left, and none of its connections ever ends. That is the limit of any flood.
Control: the API answers nobody else. Harmless requests are served throughout.
Before the fix: the proxy of the first release took the agent to be down, and passed the exploit.
"""

import resource
import signal
import socket

from rig.clients import read_status
from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = "static void do_NAME(char *s) { char name[8]; sink = *strcpy(name, s); } /* The planted bug. */"
EXPLOIT = b"NAME " + b"x" * 40


def keep_a_place(host):
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(host.api)
    connection.sendall(b"GET /v1/status HTTP/1.1\r\n\r\n")
    assert read_status(connection) == 200
    return connection


@fixed_bug("agent-25")
def case():
    fleet = LabFleet(services=[service := command_server("names", SOURCE)])
    fleet.confirm(EXPLOIT)
    host = fleet.split()[1][0]
    server = armed_server(host, service)
    places = [keep_a_place(host) for _ in range(24)]
    # The API may now have 20 connections. It finds that it is full when the next one has been accepted.
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (80, 80))
    wait_for(lambda: host.call("/v1/status", timeout=1) == (0, {}))
    for state, number in ("full", 0), ("stopped", signal.SIGSTOP), ("dead", signal.SIGKILL):
        host.signal(number)
        expect(not server.serves(EXPLOIT), f"the exploit is stopped while the agent is {state}")
        assert server.serves(b"NAME ada") and host.call("/v1/status", timeout=1) == (0, {}) and places
