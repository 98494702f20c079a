"""A proxy with `--fail open` that reaches only the API's socket passes a confirmed exploit while that API is full.

Trigger: the proxy is given a hard link to the socket in another folder, as if only that file were in its container.
The API then has no place left, as in `full_api_fails_open.py`.
Control: such a proxy stops the exploit while the API has room. One that reaches the policy's socket does so when it is full.
Expected failure: the exploit reaches the server, in spite of `block_unchecked`.
"""

import copy
import os
import resource
import socket

from rig.fleet import LabFleet
from rig.program import WORK, wait_for
from rig.proxy import ask, post, read_status, serve_http, start_proxy
from rig.services import bug, toy
from rig.verdict import expect, open_bug

EXPLOIT = post(bug(1))


def keep_a_place(host):
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(host.api)
    connection.sendall(b"GET /v1/services/toy/unchecked HTTP/1.1\r\n\r\n")
    assert read_status(connection) == 200
    return connection


def answer_of_new_proxy(host):
    return ask(start_proxy(host, "http-body", serve_http(), fail="open"), EXPLOIT)


@open_bug("agent-25")
def case():
    fleet = LabFleet(services=[toy(settings="block_unchecked = true")])
    fleet.confirm(bug(1))
    host = fleet.split()[1][0]
    api_only = copy.copy(host)
    api_only.api = str(WORK / "api.sock")
    os.link(host.api, api_only.api)
    assert answer_of_new_proxy(api_only) == 403

    places = [keep_a_place(host) for _ in range(24)]
    # The API may now have 20 connections. It finds that it is full when the next one has been accepted.
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (80, 80))
    wait_for(lambda: host.call("/v1/status", timeout=1) == (0, {}))
    answer = answer_of_new_proxy(api_only)
    assert answer in (200, 403) and answer_of_new_proxy(host) == 403
    assert host.call("/v1/status", timeout=1) == (0, {}) and places
    expect(answer == 403, "a proxy that reaches only the API's socket stops the exploit while the agent is up")
