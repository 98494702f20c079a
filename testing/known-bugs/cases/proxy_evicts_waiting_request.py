"""The proxy closes requests that are waiting for the server, to make room for idle connections.

Trigger: idle connections from the client's own address fill the table, as they can behind a load balancer. The request
is an upload with `Expect`, one whose response has begun, or a line.
Control: a plain request gets its response.
Before the fix: each of the three is closed before its response is complete.
"""

import threading
import time

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.proxy import OK, dial, post, read_status, serve, serve_http, start_proxy
from rig.verdict import expect, fixed_bug

SLOTS = 20


def is_answered(host, kind, request):
    has_request, may_answer = threading.Event(), threading.Event()

    def answer(connection, head=b"", body=b""):
        early = len(OK) - 1 if b"X-Stream" in head else 0
        connection.sendall(OK[:early])
        has_request.set()
        may_answer.wait()
        connection.sendall(OK[early:])

    upstream = serve_http(answer) if kind == "http" else serve(lambda line: line.recv(99) and answer(line))
    port = start_proxy(host, kind, upstream, "--max-connections", SLOTS, fail="open")
    client = dial(port)
    client.sendall(request)
    wait_for(has_request.is_set)
    time.sleep(0.5)
    idle = [dial(port) for _ in range(2 * SLOTS)]
    assert idle[0].recv(1) == b"", "the table must be full"
    may_answer.set()
    return read_status(client) == 200


@fixed_bug("proxy-5")
def case():
    host = LabFleet().hosts[0]
    assert is_answered(host, "http", post(b"abc"))
    expect(is_answered(host, "http", post(b"abc", b"Expect: 100-continue")), "an upload with Expect is answered")
    expect(is_answered(host, "http", post(b"abc", b"X-Stream: 1")), "a streamed response comes whole")
    expect(is_answered(host, "line", b"GET key\n"), "a line gets its reply")
