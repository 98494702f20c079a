"""Starts a small lab fleet, and calls its hosts' API. The trials here and those in examples/ both use it."""
import json
import shutil
import socket

from driver import lab_fleet

HOSTS = 8


class Host:
    """A kept-alive connection to one host. With http.client, the client would use most of a trial's time."""

    def __init__(self, api):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(api)
        self.replies = self.socket.makefile("rb")

    def call(self, path, body=None):
        """The JSON reply, with the HTTP status added as `code`. A call with a body is a POST."""
        method, body = ("GET", b"") if body is None else ("POST", body)
        head = f"{method} /v1/{path} HTTP/1.1\r\nHost: cordon\r\nContent-Length: {len(body)}\r\n\r\n"
        self.socket.sendall(head.encode() + body)
        code, length = int(self.replies.readline().split()[1]), 0
        while line := self.replies.readline().strip().lower():
            if line.startswith(b"content-length:"):
                length = int(line.removeprefix(b"content-length:"))
        return {"code": code, **json.loads(self.replies.read(length))}

    def detect(self, service, request):
        """Hands in a request as an exploit detector would."""
        return self.call(f"services/{service}/detections", request)

    def blocks(self, service, request, query=""):
        """Asks as a real client does, so the guard may report the request by itself and hold it until there is a signature."""
        verdict = self.call(f"services/{service}/check{query}", request)["verdict"]
        return {"block": True, "allow": False, "unchecked": False}[verdict]

    def doubts(self, service, request):
        """Whether the answer is anything but a plain `allow`."""
        reply = self.call(f"services/{service}/check", request)
        return reply["verdict"] != "allow"

    def covers(self, service, request):
        """Whether the host already has a signature that blocks the request."""
        return self.blocks(service, request, "?report=false")


def fleet(cordon, folder, service):
    """Runs a fleet that guards one service, and yields the path of each host's API socket."""
    shutil.rmtree(folder, ignore_errors=True)
    return lab_fleet(cordon, folder, "--hosts", HOSTS, "--committee", 4, "--service", service)
