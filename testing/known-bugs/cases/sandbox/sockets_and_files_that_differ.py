"""A correct server uses a null pointer only if a call gives a result that Linux never gives.

Trigger: it discards input with MSG_TRUNC, reads its queue of errors, asks for two ports, or checks that it has opened
the file that it looked at, or that its log is the one that start-up made.
Control: the live server answers each request, and a request with no such call is no exploit.
Expected failure: each request is taken for an exploit.
"""

from rig.fleet import LabFleet
from rig.program import WORK, cordon, wait_for
from rig.servers import MAIN, Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
static int client;
long one, *results[2] = {0, &one};
static int new_port(void) {
    struct sockaddr_in address = {AF_INET};
    int made = socket(AF_INET, SOCK_STREAM, 0);
    bind(made, (void *)&address, sizeof address), getsockname(made, (void *)&address, &(socklen_t){sizeof address});
    return address.sin_port;
}
static void do_NOTHING(char *s) { sink = *results[*s != 0]; }
static void do_DISCARD(char *s) {
    char spare[4] = "";
    recv(client, spare, sizeof spare, MSG_TRUNC), sink = *results[!*spare];
}
static void do_MESSAGE(char *s) {
    char spare[4] = "";
    struct msghdr message = {.msg_iov = (struct iovec[]){{spare, 1}, {spare + 1, 3}}, .msg_iovlen = 2};
    sink = *results[recvmsg(client, &message, MSG_TRUNC) == 4 && !*spare && !message.msg_flags];
}
static void do_ERRORS(char *s) { char error[4]; sink = *results[recv(client, error, 4, MSG_ERRQUEUE) < 0]; }
static void do_PORTS(char *s) { sink = *results[new_port() != new_port()]; }
static void do_FILE(char *s) {
    struct stat seen, opened;
    lstat("journal", &seen), fstat(open("journal", O_WRONLY | O_APPEND), &opened);
    sink = *results[seen.st_ino == opened.st_ino];
}
static struct stat first_log;
__attribute__((constructor)) static void start(void) { fstat(creat("log", 0600), &first_log); }
static void do_ROTATE(char *s) {
    struct stat old, new;
    rename("log", "old"), stat("old", &old), fstat(creat("log", 0600), &new);
    sink = *results[old.st_ino == first_log.st_ino && old.st_dev == first_log.st_dev && new.st_ino != old.st_ino];
}
"""
# The server reads this much at a time, and so leaves four bytes of a request for those calls.
HEAD_BYTES = 16


def request(command):
    return command.ljust(HEAD_BYTES + 4).encode()


def is_taken(host, command):
    return wait_for(lambda: (code := host.detect(request(command))[0]) not in (429, 503) and code) != 422


@fixed_bug("verdict-383")
def case():
    main = MAIN.replace("int client", "client").replace("request[4096]", f"request[{HEAD_BYTES}]")
    (WORK / "journal").touch()
    folder = command_server("strict", SOURCE, main)
    (folder / "journal").touch()
    cordon("service", "build", folder)
    host = LabFleet(services=[folder]).hosts[-1]
    server, commands = Server(host, folder), ["DISCARD", "MESSAGE", "ERRORS", "PORTS", "FILE", "ROTATE"]
    assert all(server.serves(request(command)) for command in commands)
    assert not is_taken(host, "NOTHING")
    for command in commands:
        expect(not is_taken(host, command), f"{command} is no exploit")
