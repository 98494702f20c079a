"""A small fleet misses its deadlines when other work leaves it too little of its cores.

It needs two idle cores. It shows the late outbreaks, and not the unanswered requests for evidence.
Trigger: 30 hosts share two cores with 24 busy processes on each, and meet two new bugs a second.
Control: with those cores to themselves, they keep both deadlines. On the busy cores, every bug is still confirmed.
Expected failure: an outbreak misses a deadline.
"""

import itertools
import os
import subprocess
import time

from rig.fleet import LabFleet
from rig.network import are_in_time, delays, start_outbreak
from rig.program import PATIENCE, each, wait_for
from rig.services import bug
from rig.verdict import expect, open_bug, say

BUSY_PER_CORE = 24


@open_bug("outside-27", alone=True)
def case():
    cores, numbers = sorted(os.sched_getaffinity(0))[:2], itertools.count()
    fleet = LabFleet(hosts=30, committee=7, flags=["--wan-rtt", "80ms"])
    for host in fleet.hosts:
        host.pin(cores[host.id % 2])

    def outbreaks(where):
        started, answers = [], []
        for detector in fleet.split()[1][:6]:
            time.sleep(0.5)
            attack = bug(next(numbers))
            began, is_accepted = start_outbreak([detector], attack)
            started.append((began, attack))
            answers.append(is_accepted)
        time.sleep(2)
        assert all(is_accepted() for is_accepted in answers)
        for _, attack in started:
            wait_for(lambda: all(each(lambda host: host.blocks(attack), fleet.hosts, 30)), every=1)
        times = each(lambda outbreak: delays(outbreak[0], fleet.hosts, outbreak[1], PATIENCE), started)
        say(f"on {where} cores, the first and the last host:", times)
        return times

    assert are_in_time(outbreaks("idle"))
    for core in cores * BUSY_PER_CORE:
        # Linux may share a core equally between sessions, so each of these has its own.
        subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"], start_new_session=True)
    expect(are_in_time(outbreaks("busy")), "outbreaks on busy cores keep both deadlines")
