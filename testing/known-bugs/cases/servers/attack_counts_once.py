"""One attack is counted several times.

Trigger: three requests each have a thread with no client write three times to a block that it has freed. Three
others overrun an array after a reply, so that the server runs them again, to find the part that was answered.
Control: each is answered. The server has left the status, so the agent has had all its counts.
Before the fix: each use of the block counted, and so did each run.
"""

import re
import time

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import MAIN, Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = """
#include <pthread.h>
static void *work(void *unused) { /* The first planted bug. */
    volatile char *volatile block = malloc(64);
    free((char *)block);
    for (sink = 0; sink < 3; sink++) block[sink] = 1;
    return unused;
}
static void do_WORK(char *s) { pthread_t thread; pthread_create(&thread, 0, work, 0); pthread_join(thread, 0); }
static void do_NAME(char *s) { char name[8]; sink = *strcpy(name, s); } /* The second. */
"""
REPLY = 'send(client, "ok", 2, MSG_NOSIGNAL);'
REPLIES_FIRST = MAIN.replace(REPLY, "").replace("LLVMFuzzerTestOneInput(", REPLY + "LLVMFuzzerTestOneInput(")
ATTACKS = {"work": b"WORK now", "do_NAME": b"NAME " + b"x" * 60}


def counted(host, function, since_us):
    """The rig's own checks of the attacks are blocked and logged too, before the server starts."""
    lines = re.findall(rf'"(?:block|ran_on)".*"function":"{function}".*"count":(\d+),"at_us":(\d+)', host.said())
    return sum(int(count) for count, at_us in lines if int(at_us) >= since_us)


@fixed_bug("contain-7")
def case():
    fleet = LabFleet(services=[service := command_server("jobs", SOURCE, REPLIES_FIRST)])
    for attack in ATTACKS.values():
        fleet.confirm(attack)
    host = fleet.split()[1][0]
    started_us = time.time_ns() // 1000
    server = Server(host, service)
    wait_for(lambda: [it["signatures"] for it in host.status().get("servers", [])] == [2])
    assert all(server.serves(attack) for attack in [*ATTACKS.values()] * 3)
    wait_for(lambda: all(counted(host, function, started_us) >= 3 for function in ATTACKS))
    server.process.kill()
    wait_for(lambda: host.status().get("servers") == [])
    # Lines may still be queued until the agent has stopped.
    host.stop()
    for function in ATTACKS:
        expect(counted(host, function, started_us) == 3, f"each attack on {function} counts once")
