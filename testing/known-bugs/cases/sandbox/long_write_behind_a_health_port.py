"""A build's own benign sample is blocked and signed if the server opens a health port before its main one.

Trigger: the sample makes a harmless write of 12 bytes past an object, and the health port answers any bytes.
Control: the real server serves the sample, which is allowed if the main port is opened first.
Expected failure: the guard blocks the sample, and the fleet signs it.
"""

from rig.fleet import LabFleet
from rig.program import cordon
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug, never

SOURCE = r"""
void do_name(const char *text) {
    char *volatile name = malloc(4);
    strcpy(name, text);
}
void do_town(const char *text) {
    char *volatile town = malloc(16);
    strcpy(town, text);
}
"""
MAIN = r"""
#include <arpa/inet.h>
#include <poll.h>
#include <unistd.h>
int main(int count, char **words) {
    struct pollfd ports[2];
    for (int it = 0, first = atoi(words[1]); it < 2; it++) {
        struct sockaddr_in address = {AF_INET, htons(first ? first + it : 0), {htonl(INADDR_LOOPBACK)}};
        socklen_t size = sizeof address;
        ports[it] = (struct pollfd){socket(AF_INET, SOCK_STREAM, 0), POLLIN};
        if (bind(ports[it].fd, (void *)&address, size) || listen(ports[it].fd, 16)) return 1;
        getsockname(ports[it].fd, (void *)&address, &size);
        if (it == MAIN_PORT) dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    }
    while (poll(ports, 2, -1)) {
        static uint8_t request[4096];
        int port = !ports[0].revents, client = accept(ports[port].fd, 0, 0);
        for (long length; (length = read(client, request, sizeof request)) > 0;) {
            if (port == MAIN_PORT) LLVMFuzzerTestOneInput(request, length);
            send(client, "ok", 2, MSG_NOSIGNAL);
        }
        close(client);
    }
}
"""
SAMPLE = b"name " + b"a" * 15


def guarding_host(main_port):
    folder = command_server(f"app{main_port}", SOURCE, MAIN, [f"-DMAIN_PORT={main_port}"])
    (folder / "benign").mkdir()
    (folder / "benign" / "name").write_bytes(SAMPLE)
    cordon("service", "build", folder)
    fleet = LabFleet(services=[folder])
    host = fleet.split()[1][0]
    assert Server(host, folder).serves(SAMPLE)
    fleet.confirm(b"town " + b"A" * 40)
    return host


@fixed_bug("verdict-114")
def case():
    assert guarding_host(0).verdict(SAMPLE, report=True)["verdict"] == "allow"
    host = guarding_host(1)
    expect(host.verdict(SAMPLE, report=True)["verdict"] != "block", "the benign sample is not blocked")
    expect(never(lambda: sum(it["kind"] == "signature" for it in host.log()) > 1), "it gets no signature")
