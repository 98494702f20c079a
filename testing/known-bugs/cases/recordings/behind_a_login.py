"""A bug lies behind a login, or in a customer's script. Neither the account nor the script is in the build.

Trigger: a client answers a challenge with its real password, and then trips one bug by a command and one by its script.
Control: the server answers that client's harmless requests, and refuses the throwaway account.
Before the fix: both attacks are unreproduced.
"""

import json
import re
import socket
import struct
from contextlib import suppress

from rig import recordings
from rig.fleet import LabFleet
from rig.program import PATIENCE, WORK, cordon, spawn, wait_for
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
static volatile char sink;
BUGS
__attribute__((noinline)) void third_bug(char *s) { char word[10]; sink = *strcpy(word, s); }
static char *next_line(int client) {
    static char line[400];
    int length = 0;
    while (length < 399 && read(client, line + length, 1) == 1)
        if (line[length++] == '\n') return line[length - 1] = 0, line;
    return NULL;
}
static char *contents(char *path) {
    static char text[400];
    int file = open(path, O_RDONLY), length = read(file, text, 399);
    return close(file), text[length < 0 ? 0 : length] = 0, text;
}
static void serve(int client) {
    char expected[500], *line;
    int challenge = strcmp(contents("account"), "throwaway") ? getpid() : 0;
    dprintf(client, "%d\n", challenge), sprintf(expected, "%d %s", challenge, contents("account"));
    if (!(line = next_line(client)) || strcmp(line, expected)) return;
    for (int is_open = 0; (line = next_line(client)); write(client, "ok", 2)) {
        if (*line == '!' && is_open) plain_bug(line);
        if (*line == '/' && (line = strchr(contents(line), '!'))) line[1] == '!' ? third_bug(line) : second_bug(line);
        is_open |= line && !strcmp(line, "open");
    }
}
"""
ACCOUNT, CUSTOMER, IN_SCRIPT = b"shopkeeper swordfish", "adasbakery", b"tablepassword"
START = b"cordon transcript 1\n" + bytes(16)


def serves(process, account, *lines):
    port = int(wait_for(lambda: re.search(r"listening on (\d+)\n", process.said()))[1])
    with socket.create_connection(("127.0.0.1", port), PATIENCE) as client, suppress(ConnectionError):
        client.sendall(b"%s %s\n" % (client.recv(20).strip(), account))
        return all(client.sendall(line + b"\n") or client.recv(2) == b"ok" for line in lines)
    return False


def made_up(folder, path, contents):
    """The verdict on a transcript in which a liar has put this file, and has the throwaway account run it."""
    def event(kind, connection, payload=b""):
        return struct.pack("<BBHII", kind, 0, 0, connection, len(payload)) + payload

    events = [event(2, 0xFFFE0000, b"%s\n%s" % (path, contents)), event(1, 0), event(6, 0, b"cordon note 1l\1\0\0")]
    (file := WORK / "made-up.transcript").write_bytes(b"".join([START, *events, event(2, 0, path + b"\n")]))
    return bool(json.loads(cordon("service", "replay", folder, file)).get("faults"))


@fixed_bug("sandbox-521")
def case():
    (folder := WORK / "services/shop").mkdir(parents=True)
    (site := WORK / "www" / CUSTOMER).mkdir(parents=True)
    pattern = f"{site.parent}/*.script"
    (folder / "server.c").write_text(SOURCE.replace("BUGS", recordings.BUGS) + recordings.LOOP)
    (folder / "account").write_text("throwaway"), (WORK / "account").write_bytes(ACCOUNT)
    (folder / "login").write_text("0 throwaway\n")
    settings = f'command = ["./server", "7000"]\nlogins = ["login"]\ncustomer_files = ["{pattern}"]\n'
    (folder / "service.toml").write_text(f'name = "shop"\n{settings}')
    cordon("cc", "-O1", "-w", "-o", "server", "server.c", cwd=folder)
    fleet = LabFleet(services=[folder])
    host = fleet.hosts[0]
    run = "run", "shop", "--api", host.api, "--detect", "always", "--customer-files", pattern
    server = spawn(*run, "--", folder / "server", 0)
    wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))

    def script(name, text):
        (site / name).write_bytes(b"connect %s\n%s" % (IN_SCRIPT, text))
        return bytes(site / name)

    def is_signed(count, *lines):
        def signed():
            return sum(it["kind"] == "signature" for it in host.log()) == count

        serves(server, ACCOUNT, *lines)
        wait_for(lambda: signed() or '"event":"unreproduced"' in host.said())
        return signed()

    assert serves(server, ACCOUNT, b"open", b"!short", script("fine.script", b"!short"))
    assert not serves(server, b"throwaway", b"open")
    expect(is_signed(1, b"open", b"!" * 40), "the bug behind the login is signed")
    expect(is_signed(2, script("bad.script", b"!" + b"x" * 40)), "the bug in the script is signed")
    expect(not is_signed(3, script("settings.conf", b"!" * 40)), "a file of another kind is not recorded")
    wait_for(lambda: all(it.height() >= host.height() for it in fleet.hosts))
    cordon("audit", "--export", "export", "--config", host.home.parents[1] / "operator.toml")
    secrets = [*ACCOUNT.split(), CUSTOMER.encode(), IN_SCRIPT]
    expect(not [it for it in secrets if it in (WORK / "export").read_bytes()], "no name or password has left")

    inside, attack = bytes(site), b"!" * 40
    assert made_up(folder, inside + b"/a.script", attack)
    for path in inside + b"/a.conf", inside + b"/.a.script", inside + b"/../../a.script", b"/etc/a.script":
        expect(not made_up(folder, path, attack), f"a liar cannot supply {path}")
    expect(not made_up(folder, inside + b"/a.script", b"\x7fELF" + attack), "nor native code")
