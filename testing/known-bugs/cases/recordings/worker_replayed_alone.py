"""A master starts another program for its clients, and that has the bug.

Trigger: the worker inherits a client, or two listeners, or also needs a back end's answer before it can start. That
answer has a password, which the worker checks against a file of its own.
Control: each worker answers a harmless request.
Before the fix: no such service can be built. Later the password that start-up had checked went to every host.
"""

import re
import socket
import threading

from rig.fleet import LabFleet
from rig.program import PATIENCE, WORK, attempt, cordon, spawn, wait_for
from rig.verdict import expect, fixed_bug

REAL, THROWAWAY = b"swordfish-of-the-live-server", b"throwaway"
MASTER = r"""
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char **words) {
    struct sockaddr_in address;
    for (int number = 10; number < 12; number++) {
        address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
        int made = socket(AF_INET, SOCK_STREAM, 0);
        bind(made, (void *)&address, sizeof address), listen(made, 16), dup2(made, number), close(made);
    }
    getsockname(11, (void *)&address, &(socklen_t){sizeof address});
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    int ends[2];
    pipe2(ends, O_NONBLOCK), dup2(ends[1], 12), close(ends[0]), close(ends[1]);
    char *variables[] = {"MODE=strict", "PASSWORD=hunter2", NULL};
    for (;;) {
        if (*words[2] == 'c') close(0), accept(11, 0, 0);
        if (!fork()) *words[2] == 'c' && close(10) + close(11), execve(words[1], words + 1, variables);
        wait(0), close(0), socket(AF_UNIX, SOCK_DGRAM, 0);
    }
}
"""
WORKER = r"""
#include <arpa/inet.h>
#include <fcntl.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static volatile char sink;
static int back_end;
static void serve(int client) {
    char line[128] = "", answer[32] = "", name[16];
    read(client, line, 100);
    if (back_end && (write(back_end, "?", 1) != 1 || read(back_end, answer, 30) <= 0 || *answer != 'y')) exit(1);
    sink = *strcpy(name, line), write(client, "ok", 2), close(client);
}
int main(int count, char **words) {
    struct stat status;
    if (!getenv("MODE") || fstat(12, &status) || !S_ISFIFO(status.st_mode)) return 1;
    if (!(fcntl(12, F_GETFL) & O_NONBLOCK)) return 1;
    if (*words[1] == 'c') return serve(0), 0;
    if (*words[1] == 'b') {
        char answer[256] = "", password[64] = "";
        read(open("password", 0), password, 60);
        struct sockaddr_in address = {AF_INET, htons(atoi(words[1] + 1)), {htonl(INADDR_LOOPBACK)}};
        if (connect(back_end = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address)) return 1;
        if (read(back_end, answer, 250) <= 0 || strncmp(answer, "ready ", 6) || strcmp(answer + 6, password))
            return write(2, "wrong password", 14);
    }
    for (struct pollfd ports[] = {{10, POLLIN}, {11, POLLIN}}; poll(ports, 2, -1) > 0;)
        ports[0].revents ? close(accept(10, 0, 0)) : serve(accept(11, 0, 0));
}
"""


def answer(peer, key):
    with peer:
        peer.sendall(b"ready " + key)
        while peer.recv(1):
            peer.sendall(b"yes")


def answer_all(listener):
    while True:
        peer = listener.accept()[0]
        threading.Thread(target=answer, args=[peer, (WORK / "password").read_bytes()], daemon=True).start()


def back_end():
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=answer_all, args=[listener], daemon=True).start()
    return f"b{listener.getsockname()[1]}"


def serves(process, request):
    port = int(wait_for(lambda: re.search(r"listening on (\d+)\n", process.said()))[1])
    with socket.create_connection(("127.0.0.1", port), PATIENCE) as client:
        client.sendall(request)
        try:
            return client.recv(2) == b"ok"
        except ConnectionResetError:
            return False


def service(name, manner):
    """Its settings are those that `watch` prints."""
    (folder := WORK / "services" / name).mkdir(parents=True)
    cordon("cc", "-O1", "-w", "-o", folder / "worker", "worker.c")
    watch = spawn("service", "watch", "--save", folder, "--", WORK / "master", folder / "worker", manner)
    assert serves(watch, b"ada")
    settings = wait_for(lambda: re.search(r"(?s)command = .*MODE PASSWORD\n", watch.said()))[0]
    expect("hunter2" not in settings, "no variable's value is shown")
    settings += 'environment = { MODE = "strict" }\n' + 'back_ends = "worker.back-ends"\n' * manner.startswith("b")
    (folder / "service.toml").write_text(f'name = "{name}"\n' + settings.replace(str(folder), "."))
    (folder / "password").write_bytes(THROWAWAY)
    cordon("service", "build", folder)
    if manner.startswith("b"):
        (folder / "password").write_bytes(b"another")
        refusal = attempt("service", "build", folder)
        expect(refusal.returncode and "wrong password" in refusal.stderr, "a start-up that fails is refused, and shown")
        (folder / "password").write_bytes(THROWAWAY)
    return folder


def attack(fleet, folder, manner):
    words = "--worker", folder / "worker", "--", WORK / "master", folder / "worker", manner
    first, other = fleet.hosts[:2]
    detector = spawn("run", folder.name, "--api", first.api, "--detect", "always", *words)
    protected = spawn("run", folder.name, "--api", other.api, "--detect", "never", *words)

    def has(host, key):
        return any(it[key] for it in host.status().get("servers", []) if it["service"] == folder.name)

    wait_for(lambda: has(first, "detector"))
    assert serves(detector, b"ada") and serves(detector, b"bob")
    serves(detector, b"A" * 40)
    wait_for(lambda: has(other, "signatures") or f'"event":"unreproduced","service":"{folder.name}"' in first.said())
    expect(has(other, "signatures"), f"the bug of {folder.name} is signed")
    expect(not serves(protected, b"B" * 50) and serves(protected, b"eve"), "a variant is stopped on another host")


@fixed_bug("sandbox-504", "sandbox-520")
def case():
    (WORK / "master.c").write_text(MASTER)
    (WORK / "worker.c").write_text(WORKER)
    cordon("cc", "-O1", "-w", "-o", "master", "master.c")
    (WORK / "password").write_bytes(THROWAWAY)
    manners = {"client": "c", "listeners": "l", "back-end": back_end()}
    folders = {service(name, manner): manner for name, manner in manners.items()}
    (WORK / "password").write_bytes(REAL)
    fleet = LabFleet(services=list(folders))
    for folder, manner in folders.items():
        attack(fleet, folder, manner)
    cordon("audit", "--export", "export", "--config", fleet.hosts[0].home.parents[1] / "operator.toml")
    expect(REAL not in (WORK / "export").read_bytes(), "what the live start-up was told stays behind")
