"""One attack is counted at each use of a freed block, on a thread that reads from no client.

Trigger: each of three requests has another thread write three times to a block that it has freed.
Control: each is answered. The server has left the status, so the agent has had all its counts.
Before the fix: the three counted as nine.
"""

import re

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = """
#include <pthread.h>
static void *work(void *unused) { /* The planted bug. */
    volatile char *volatile block = malloc(64);
    free((char *)block);
    for (sink = 0; sink < 3; sink++) block[sink] = 1;
    return unused;
}
static void do_WORK(char *s) { pthread_t thread; pthread_create(&thread, 0, work, 0); pthread_join(thread, 0); }
"""


def counted(host):
    return sum(map(int, re.findall(r'"event":"block".*"count":(\d+),', host.said())))


@fixed_bug("contain-7")
def case():
    fleet = LabFleet(services=[service := command_server("jobs", SOURCE)])
    fleet.confirm(b"WORK now")
    host = fleet.split()[1][0]
    server = armed_server(host, service)
    assert all(server.serves(b"WORK now") for _ in range(3))
    wait_for(lambda: counted(host) >= 3)
    server.process.kill()
    wait_for(lambda: host.status().get("servers") == [])
    expect(counted(host) == 3, "each attack counts once")
