"""Real servers under `cordon run`, made from the same sources as `command_service`."""

import re
import socket
from contextlib import suppress

from rig.program import PATIENCE, WORK, cordon, spawn, wait_for
from rig.services import commands_source

MAIN = r"""
#include <arpa/inet.h>
#include <unistd.h>
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, size) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &size);
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (;;) {
        static uint8_t request[4096];
        int client = accept(listener, 0, 0);
        for (long length; (length = read(client, request, sizeof request)) > 0;) {
            LLVMFuzzerTestOneInput(request, length);
            send(client, "ok", 2, MSG_NOSIGNAL);
        }
        close(client);
    }
}
"""


def command_server(name, source, main=MAIN, flags=(), settings=""):
    """Builds a server, which by default takes each read for one request, and returns its folder."""
    (folder := WORK / "services" / name).mkdir(parents=True)
    (folder / "server.c").write_text(commands_source(source) + main)
    (folder / "service.toml").write_text(f'name = "{name}"\ncommand = ["./server", "7000"]\n{settings}')
    cordon("cc", "-O2", "-w", "-o", "server", "server.c", *flags, cwd=folder)
    cordon("service", "build", folder)
    return folder


class Server:
    """By default it is no detector, so only a signature can stop a request."""

    def __init__(self, host, folder, detect="never", prefix=()):
        choice = ["--detect", detect] if detect else []
        words = "run", host.service, "--api", host.api, *choice, "--", folder / "server", 0
        self.process = spawn(*words, prefix=prefix)
        self.port = int(wait_for(lambda: re.search(r"listening on (\d+)\n", self.process.said()))[1])

    def serves(self, request):
        """Sends the request on a connection of its own, and returns whether it was answered."""
        with socket.create_connection(("127.0.0.1", self.port), PATIENCE) as connection, suppress(ConnectionResetError):
            connection.sendall(request)
            return connection.recv(2) == b"ok"
        return False


def armed_server(host, folder):
    """A server on this host, once it has the service's first signature."""
    server = Server(host, folder)
    wait_for(lambda: any(it["signatures"] for it in host.status().get("servers", [])))
    return server
