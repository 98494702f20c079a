"""Starts a small fleet, and calls its hosts."""
import http.client
import json
import socket
import subprocess
from contextlib import contextmanager


class Host(http.client.HTTPConnection):
    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.connect(self.api)

    def __init__(self, api):
        super().__init__("cordon")
        self.api = api

    def call(self, path, body=None):
        self.request("GET" if body is None else "POST", "/v1/" + path, body)
        reply = self.getresponse()
        return {"code": reply.status, **json.loads(reply.read())}

    def blocks(self, service, data, query=""):
        """As a real client asks: the guard may report the request by itself, and hold it."""
        return {"block": True, "allow": False}[self.call(f"services/{service}/check{query}", data)["verdict"]]

    def covers(self, service, data):
        """Whether it has a signature for this already."""
        return self.blocks(service, data, "?report=false")


@contextmanager
def fleet(cordon, folder, services):
    """Yields each host's socket."""
    subprocess.run(["rm", "-rf", folder], check=True)
    try:
        subprocess.run([cordon, "lab", "up", "--dir", folder, "--hosts=8", "--committee=4",
                        *(f"--service={service}" for service in services)], check=True, stdout=subprocess.DEVNULL)
        yield [host["api"] for host in json.loads((folder / "fleet.json").read_text())["hosts"]]
    finally:
        subprocess.run([cordon, "lab", "down", "--dir", folder], stdout=subprocess.DEVNULL)
