"""Attacks kill the workers of a server that is no detector, and nothing shows it.

Trigger: requests crash a forked worker in seven ways, and then the whole server.
Control: the status has no gap before that, nor after a worker has recovered from a fault or been sent SIGABRT.
Before the fix: there was no event, the status stayed "protected", and the server stayed dormant.
"""

import json
import re
import signal

from rig.fleet import LabFleet
from rig.program import spawn, wait_for
from rig.servers import MAIN, Server, command_server
from rig.verdict import eventually, expect, fixed_bug

SOURCE = """
#include <assert.h>
#include <setjmp.h>
#include <signal.h>
#include <unistd.h>
#define APART __attribute__((noinline))
long first, *items[2] = {&first};
static sigjmp_buf landing;
static void leave(int number) { _exit(1); }
static void recover(int number) { siglongjmp(landing, 1); }
APART static void look_up(char *s) { sink = *items[*s == '1']; }
APART static void look_safely(char *s) { sink = *items[*s == '1'] + 1; }
APART static void check(char *s) { assert(*s != '1'); }
APART static void copy(char *s) { volatile char name[8]; for (int i = 0; (name[i] = s[i]); i++) {} }
APART static void trap(char *s) { if (*s == '1') __builtin_trap(); }
APART static void descend(char *s) { char own[99] = {*s}; if (*s == '1') descend(own); sink = own[0]; }
static void do_DEEP(char *s) { descend(s); }
static void do_GET(char *s) { look_up(s); }
static void do_LOG(char *s) { signal(SIGSEGV, leave), look_up(s); }
static void do_CHECK(char *s) { check(s); }
static void do_NAME(char *s) { copy(s); }
static void do_TRAP(char *s) { trap(s); }
static void do_TRY(char *s) { if (signal(SIGSEGV, recover), !sigsetjmp(landing, 1)) look_safely(s); }
static void carry_on(int number) {}
static void do_RAISE(char *s) { signal(SIGABRT, carry_on), raise(SIGABRT); }
static void do_STOP(char *s) { signal(SIGABRT, carry_on), check(s); }
static void do_KILL(char *s) { if (!fork()) kill(getppid(), SIGABRT), _exit(0); pause(); }
"""
FORK = 'if (!getenv("ALONE") && fork()) { close(client); continue; }'
FORKING = MAIN.replace("close(client);", 'close(client); if (!getenv("ALONE")) _exit(0);')
FORKING = FORKING.replace("for (long length;", FORK + "for (long length;")
CRASHES = {
    b"GET 1": ("SIGSEGV", "look_up"),
    b"LOG 1": ("SIGSEGV", "look_up"),
    b"CHECK 1": ("SIGABRT", "check"),
    b"STOP 1": ("SIGABRT", "check"),
    b"NAME " + b"x" * 200: ("SIGABRT", "copy"),
    b"DEEP 1": ("SIGSEGV", "descend"),
    b"TRAP 1": ("SIGILL", "trap"),
}


def crashes(host):
    lines = [json.loads(it) for it in host.said().splitlines() if '"event":"crash"' in it]
    return [(it["signal"], it["function"]) for it in lines]


def detects(host):
    return [it["detector"] for it in host.status().get("servers", [])] == [True]


@fixed_bug("contain-14")
def case():
    folder = command_server("shelves", SOURCE, FORKING, ["-fstack-protector-strong"])
    fleet = LabFleet(services=[folder])

    def gaps():
        return [it for it in fleet.query("status")["gaps"] if "last hour" in it]

    events = spawn("events", "--every", "200ms", "--config", fleet.config)
    server = Server(host := fleet.hosts[0], folder)
    assert server.serves(b"TRY 1") and server.serves(b"RAISE 1") and not server.serves(b"KILL 1") and not gaps()
    for count, attack in enumerate(CRASHES, 1):
        assert not server.serves(attack)
        expect(eventually(lambda count=count: len(crashes(host)) >= count), f"{attack[:7]} is reported")
    expect(crashes(host) == [*CRASHES.values()], "each crash names its signal and its function, and nothing else does")
    expect(re.search(r'"stack":"look_up \(server\+0x\w+\), .*main \(server\+0x', host.said()), "it has its callers")
    expect(gaps() == ["shelves has had 7 crashes in the last hour, on host-0, as in trap"], "the status has a gap")
    expect(eventually(lambda: "lost on host-0, crash by SIGILL in trap, called from" in events.said()), "it is shown")

    servers = {it: Server(it, folder, detect=None, prefix=["env", "ALONE=1"]) for it in fleet.hosts[1:]}
    dormant = wait_for(lambda: next((it for it in servers if it.status().get("servers") and not detects(it)), None))
    assert not servers[dormant].serves(b"GET 1") and servers[dormant].process.wait() == -signal.SIGSEGV
    successor = Server(dormant, folder, detect=None)
    expect(eventually(lambda: detects(dormant)), "the server that takes a crashed one's place detects")
    expect(not detects(host), "one that must never detect does not")
    successor.serves(b"GET 1")
    expect(eventually(lambda: host.status()["servers"][0]["signatures"]), "so the next attack is signed")
