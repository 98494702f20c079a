"""Idle or slow clients on many addresses make an ordinary client of the proxy evict itself.

Trigger: each of many addresses holds one idle connection, or one unfinished upload, until the table or spool is full.
Control: when the same load comes from one address, the ordinary client is served.
Before the fix: most of its pool of ten connections are closed, and its uploads get 503.
"""

import time

from rig.fleet import LabFleet
from rig.proxy import ask, dial, post, read_status, send, serve_http, start_proxy
from rig.verdict import expect, fixed_bug

SLOTS = 200


def pool_is_served(host, source):
    port = start_proxy(host, "http", serve_http(), "--max-connections", SLOTS)
    _idle = [dial(port, source(number)) for number in range(SLOTS)]
    time.sleep(5)
    pool = [dial(port) for _ in range(10)]
    time.sleep(0.5)
    for connection in pool:
        send(connection, post(b"abc"))
    return all(read_status(connection) == 200 for connection in pool)


def upload_is_served(host, source):
    port = start_proxy(host, "http", serve_http(), "--max-spool-bytes", 50_000_000)
    stalled = [dial(port, source(number)) for number in range(50)]
    for connection in stalled:
        send(connection, post(bytes(1_100_000))[:1_030_000])
    time.sleep(5)
    return ask(port, post(bytes(5_000_000))) == 200


@fixed_bug("proxy-6")
def case():
    host = LabFleet().hosts[0]
    for is_served, what in (pool_is_served, "a pool of connections"), (upload_is_served, "an upload"):
        assert is_served(host, lambda number: "127.1.0.1")
        expect(is_served(host, lambda number: f"127.1.0.{number + 1}"), f"{what} is served")
