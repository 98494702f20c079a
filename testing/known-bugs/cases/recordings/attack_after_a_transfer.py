"""An attack gets a signature even if its session has first fetched files over further connections, as any of FTP does.

Trigger: another process accepts the transfer's connection, as in vsftpd (user-282). Or the server duplicates it, and
waits for the client to close it but does not read, as ProFTPD does, and a second transfer follows (user-283).
Or there are four transfers, and an earlier client holds up the replay (verdict-320).
Control: the attack is signed after two transfers that the session's own process accepts, and reads to their end.
Before the fix: the detector stopped the attack, but logged `unreproduced`.
"""

import socket
from contextlib import suppress
from pathlib import Path

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import PATIENCE, wait_for
from rig.servers import MAIN, Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <arpa/inet.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>
static int client, port, is_known;
static long read_line(int client, char *line, long capacity) {
    long length = recv(client, line, capacity, MSG_PEEK);
    char *end = length > 0 ? memchr(line, '\n', length) : 0;
    return end ? read(client, line, end + 1 - line) : 0;
}
static void do_LOGIN(char *s) { is_known = 1; }
static void do_CWD(char *s) { char name[8]; if (is_known) sink = *strcpy(name, s); } /* The planted bug. */
static void do_WAIT(char *s) { if (access("warm", F_OK)) sleep(600); } /* Only the live server has the file. */
static void do_PORT(char *s) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    port = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(port, (void *)&address, size) || listen(port, 1) || getsockname(port, (void *)&address, &size)) return;
    send(client, &address.sin_port, 2, MSG_NOSIGNAL);
}
static void transfer(char *s) {
    int data = accept(port, 0, 0), copy = dup(data);
    send(data, "file", 4, MSG_NOSIGNAL);
    shutdown(data, SHUT_WR);
    poll(&(struct pollfd){data, POLLIN}, 1, 600000);
    if (READS) read(data, s, 1);
    close(copy), close(data);
}
static void do_FETCH(char *s) {
    if (!FORKS) transfer(s);
    else if (fork()) wait(0);
    else transfer(s), _exit(0);
    close(port);
}
"""


def connect(port):
    return socket.create_connection(("127.0.0.1", port), PATIENCE)


def build(name, forks, reads):
    main = MAIN.replace("int client =", "client =").replace("read(", "read_line(")
    return command_server(name, SOURCE, main, [f"-DFORKS={forks}", f"-DREADS={reads}"])


def is_signed(host, folder, transfers, follows_another=False):
    host.service = folder.name
    Path("warm").touch()
    server = Server(host, folder, "always")
    wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))
    assert not follows_another or server.serves(b"WAIT here\n")
    with connect(server.port) as session, session.makefile("rb") as replies:
        session.sendall(b"LOGIN ada\n")
        assert replies.read(2) == b"ok"
        for _ in range(transfers):
            session.sendall(b"PORT please\n")
            with connect(int.from_bytes(replies.read(4)[:2], "big")) as data:
                session.sendall(b"FETCH it\n")
                assert data.recv(4) == b"file"
            assert replies.read(2) == b"ok"
        session.sendall(b"CWD " + b"x" * 20 + b"\n")
        with suppress(ConnectionResetError):
            assert not replies.read(2)
    wait_for(lambda: signatures(host) == [1] or '"event":"unreproduced"' in host.said())
    return signatures(host) == [1]


@fixed_bug("user-282", "user-283", "verdict-320")
def case():
    plain, forks, lingers = build("plain", 0, 1), build("forks", 1, 1), build("lingers", 0, 0)
    held = build("held", 0, 1)
    fleet = LabFleet(services=[plain, forks, lingers, held])
    assert is_signed(fleet.hosts[-1], plain, transfers=2)
    expect(is_signed(fleet.hosts[-2], forks, transfers=1), "it is signed after a transfer by another process")
    expect(is_signed(fleet.hosts[-3], lingers, transfers=2), "it is signed after transfers whose end was not read")
    expect(
        is_signed(fleet.hosts[-4], held, transfers=4, follows_another=True),
        "it is signed after four transfers, whatever an earlier client did",
    )
