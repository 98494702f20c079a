"""A detector whose server has a plain bug, and a second behind whatever a case puts before it."""

import socket

from rig.fleet import LabFleet
from rig.program import PATIENCE, wait_for
from rig.servers import Server, command_server

MAIN = r"""
#include <arpa/inet.h>
#include <sys/wait.h>
#include <unistd.h>
/* The planted bugs. */
__attribute__((noinline)) void plain_bug(char *s) { char name[8]; sink = *strcpy(name, s); }
__attribute__((noinline)) void second_bug(char *s) { char word[9]; sink = *strcpy(word, s); }
static void serve(int client) {
    char line[128] = "";
    if (read(client, line, 100) <= 0) return;
    if (*line == '!') return plain_bug(line);
    SERVE
}
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, size) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &size);
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (int client; (client = accept(listener, 0, 0)) >= 0; close(client)) serve(client);
}
"""


class Detector:
    """`serve` is the C that follows a client's first read. As a control, the plain bug is attacked and signed."""

    def __init__(self, serve: str) -> None:
        folder = command_server("recorded", "", MAIN.replace("SERVE", serve))
        self.host = LabFleet(services=[folder]).hosts[0]
        self.server = Server(self.host, folder, detect="always")
        wait_for(lambda: any(it["detector"] for it in self.host.status().get("servers", [])))
        assert not self.server.serves(b"!" * 40)
        wait_for(lambda: self.signatures() == 1)

    def connect(self) -> socket.socket:
        return socket.create_connection(("127.0.0.1", self.server.port), PATIENCE)

    def signatures(self) -> int:
        return int(self.host.status()["servers"][0]["signatures"])

    def signs_second_bug(self) -> bool:
        """Waits until the host has signed a second fault, or has given up on it."""
        wait_for(lambda: self.signatures() == 2 or '"event":"unreproduced"' in self.host.said())
        return self.signatures() == 2
