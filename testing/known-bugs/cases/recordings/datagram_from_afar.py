"""A bug lies behind a test of a datagram's sender, and another behind a token from `arc4random_uniform`.

Trigger: the first attack comes from another address than 127.0.0.1, and the second repeats the token.
Control: the server answers the first from 127.0.0.1, and the second with a wrong token.
Before the fix: the detector sees each fault, and neither gets a signature.
"""

import socket

from rig.program import PATIENCE, wait_for
from rig.recordings import BUGS, Detector
from rig.servers import command_server
from rig.verdict import expect, fixed_bug

MAIN = r"""
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int port = socket(AF_INET, SOCK_DGRAM, 0);
    if (bind(port, (void *)&address, size)) return 1;
    getsockname(port, (void *)&address, &size);
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    static char token[16];
    for (;;) {
        char line[128] = "";
        if (recvfrom(port, line, 100, 0, (void *)&address, &size) <= 0) continue;
        if (*line == 'o' && address.sin_addr.s_addr != htonl(INADDR_LOOPBACK)) plain_bug(line);
        if (*line == 'n') sprintf(token, "%09u", arc4random_uniform(1000000000));
        if (*line == 't' && !strcmp(line + 1, token)) second_bug(line);
        sendto(port, token, 9, 0, (void *)&address, size);
    }
}
"""


class DatagramDetector(Detector):
    def __init__(self):
        self.start(command_server("datagrams", "", BUGS + MAIN))

    def client(self, address):
        client = socket.socket(type=socket.SOCK_DGRAM)
        client.settimeout(PATIENCE)
        client.bind((address, 0))
        client.connect(("127.0.0.1", self.server.port))
        return client

    def signs(self, client, attack):
        before = self.outcomes()
        client.send(attack)
        wait_for(lambda: self.outcomes() != before)
        return self.signatures() > before[0]

    def outcomes(self):
        return self.signatures(), self.host.said().count('"event":"unreproduced"')


@fixed_bug("verdict-41", "verdict-6")
def case():
    detector = DatagramDetector()
    local, remote = detector.client("127.0.0.1"), detector.client("127.0.0.9")
    for request in (b"o" * 40, b"t" * 10, b"n"):
        local.send(request)
        token = local.recv(9)
    expect(detector.signs(local, b"t" + token), "the attack with the token is signed")
    expect(detector.signs(remote, b"o" * 40), "the attack from another address is signed")
