"""A proxy, small servers to put behind it, and clients that send raw bytes."""

import http.client
import resource
import socket
from contextlib import suppress

from rig.program import PATIENCE, background, spawn, wait_for

OK = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"


def serve(handle):
    """Calls `handle(connection)` on a thread for each connection. Returns the port."""
    listener = socket.create_server(("127.0.0.1", 0), backlog=4096)

    def handle_one(connection):
        with connection, suppress(OSError):
            handle(connection)

    def accept():
        while True:
            background(handle_one, listener.accept()[0])

    background(accept)
    return listener.getsockname()[1]


def serve_http(answer=lambda connection, head, body: connection.sendall(OK)):
    """Reads requests that have a Content-Length or no body, and calls `answer` for each. Returns the port."""

    def handle(connection):
        stream = connection.makefile("rb")
        while head := stream.readline():
            while (line := stream.readline()) not in (b"\r\n", b""):
                head += line
            if b"expect: 100-continue" in head.lower():
                connection.sendall(b"HTTP/1.1 100 Continue\r\n\r\n")
            size = head.lower().partition(b"content-length:")[2].partition(b"\r")[0]
            answer(connection, head, stream.read(int(size or 0)))

    return serve(handle)


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def start_proxy(host, kind, upstream, *flags, fail="closed", service=None):
    """Starts a proxy that asks this host's guard, and returns its port. It is None if the proxy refuses to start."""
    descriptors_max = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors_max, descriptors_max))
    port = free_port()
    words = ["--listen", f"127.0.0.1:{port}", "--upstream", f"127.0.0.1:{upstream}", "--api", host.api]
    proxy = spawn("proxy", service or host.service, *words, "--request", kind, "--fail", fail, *flags)
    wait_for(lambda: "listening" in proxy.said() or proxy.poll() is not None)
    if proxy.poll() is not None:
        print(proxy.said(), flush=True)
        return None
    return port


def dial(port, source="127.0.0.1", timeout=PATIENCE):
    assert port, "the proxy did not start"
    return socket.create_connection(("127.0.0.1", port), timeout, (source, 0))


def get(target):
    return b"GET %s HTTP/1.1\r\nHost: x\r\n\r\n" % target


def post(body, *fields):
    head = b"".join(field + b"\r\n" for field in fields)
    return b"POST / HTTP/1.1\r\nHost: x\r\n%sContent-Length: %d\r\n\r\n%s" % (head, len(body), body)


def send(connection, data):
    """Sends what the other side will take."""
    with suppress(OSError):
        connection.sendall(data)


def read_status(connection):
    """The status of the next whole response, or the name of what went wrong."""
    try:
        response = http.client.HTTPResponse(connection)
        response.begin()
        response.read()
        return response.status
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__


def ask(port, request, **options):
    with dial(port, **options) as connection:
        send(connection, request)
        return read_status(connection)
