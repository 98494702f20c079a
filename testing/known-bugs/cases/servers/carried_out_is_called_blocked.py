"""A request that runs on after its fault is called blocked. One whose client is unknown counts many times.

Trigger: a request writes to a journal, overruns a block or a stack array, and commits. Another hands an overrun of a
global array to a thread, where each of its stores is a fault.
Control: the first two commit, and a request that has written nothing is undone and counts as blocked.
Before the fix: all counted as blocked, and the last did so once for each store.
"""

import json

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = """
#include <pthread.h>
#include <unistd.h>
static char title[16];
static void *retitle(void *s) { for (int i = 0; (((volatile char *)title)[i] = ((char *)s)[i]); i++) {} return 0; }
static void do_TITLE(char *s) { pthread_t thread; pthread_create(&thread, 0, retitle, s), pthread_join(thread, 0); }
static void do_NAME(char *s) { char name[8]; sink = *strcpy(name, s); }
static void do_INSERT(char *s) { fsync(1), do_NAME(s), dprintf(1, "committed\\n"); }
static void do_UPDATE(char *s) { fsync(1); char *row = malloc(8); sink = *strcpy(row, s), dprintf(1, "committed\\n"); }
"""
LONG = b"x" * 40


def faults(host):
    lines = [it for it in host.call("/metrics")[1].splitlines() if it.startswith("cordon_server_faults_total{")]
    return {it.split('outcome="')[1].split('"')[0]: int(it.split()[-1]) for it in lines if not it.endswith(" 0")}


@fixed_bug("contain-13")
def case():
    fleet = LabFleet(services=[service := command_server("store", SOURCE)])
    for attack in b"NAME ", b"UPDATE ", b"TITLE ":
        fleet.confirm(attack + LONG)
    server = Server(host := fleet.split()[1][0], service)
    wait_for(lambda: signatures(host) == [3])
    for attack in b"NAME ", b"INSERT ", b"UPDATE ", b"TITLE ":
        server.serves(attack + LONG)
    assert server.serves(b"NAME ada") and server.process.said().count("committed") == 2
    server.process.kill()
    wait_for(lambda: host.status().get("servers") == [])
    expect(faults(host) == {"blocked": 1, "rewound": 1, "ran_on": 3}, "each attack counts once, as what became of it")
    # Lines may still be queued until the agent has stopped.
    host.stop()
    lines = [json.loads(it) for it in host.said().splitlines() if '"event":"ran_on"' in it]
    expect(sum(it["count"] for it in lines) == 3, "the log says which ran on")
