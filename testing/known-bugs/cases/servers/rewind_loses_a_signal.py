"""A signal's handler sets a flag while the server runs an attack.

Trigger: the handler was installed by `sigset`.
Control: the flag stays set if it was installed by `signal`.
Before the fix: the rewind cleared the flag, so the signal was lost.
"""

import signal
import socket
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import PATIENCE, wait_for
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <signal.h>
#include <unistd.h>
static volatile sig_atomic_t reloads;
static void on_hang_up(int number) { reloads = 1; }
static void do_INSTALL(char *s) { strcmp(s, "sigset") ? signal(SIGHUP, on_hang_up) : sigset(SIGHUP, on_hang_up); }
/* The planted bug. */
__attribute__((noinline)) static void do_NAME(char *s) { char name[8]; sink = *(volatile char *)strcpy(name, s); }
/* This settles the race. */
static void do_SLOW(char *s) { for (dprintf(1, "working\n"); !reloads;); do_NAME(s); }
static void do_REPORT(char *s) { dprintf(1, "reloads: %d\n", reloads); }
"""
ATTACK = b"!" * 20


def keeps_signal(host, folder, installer):
    server = armed_server(host, folder)
    assert server.serves(b"INSTALL " + installer)
    with socket.create_connection(("127.0.0.1", server.port), PATIENCE) as attacker, suppress(ConnectionResetError):
        attacker.sendall(b"SLOW " + ATTACK)
        wait_for(lambda: "working" in server.process.said())
        server.process.send_signal(signal.SIGHUP)
        assert not attacker.recv(2)
    assert server.serves(b"REPORT it")
    return "reloads: 1" in server.process.said()


@fixed_bug("undo-383")
def case():
    folder = command_server("reloads", SOURCE)
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"NAME " + ATTACK)
    assert keeps_signal(fleet.hosts[-1], folder, b"signal")
    expect(keeps_signal(fleet.hosts[-2], folder, b"sigset"), "the handler's store outlasts the rewind")
