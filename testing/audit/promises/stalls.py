"""Records when the machine itself stood still, so that a late answer can be told from a late machine."""

import json
import multiprocessing
import os
import time

from relay import die_with_parent, go_ahead_of_hosts

PERIOD, NOTICED = 0.02, 0.025


def watch(folder, core):
    """Sleeps on one core, or with no core syncs a file, and notes each time that this took too long."""
    die_with_parent()
    # Otherwise it would take the fleet's own work for a stall, and excuse it.
    go_ahead_of_hosts()
    if core is not None:
        os.sched_setaffinity(0, {core})
    with open(folder / "stalls.jsonl", "a", buffering=1) as record, open(folder / "synced", "ab", buffering=0) as file:
        while True:
            began = time.time()
            time.sleep(PERIOD if core is not None else 2 * PERIOD)
            if core is None:
                file.write(b"x")
                os.fdatasync(file.fileno())
            if (late := time.time() - began - (PERIOD if core is not None else 2 * PERIOD)) > NOTICED:
                of = "disk" if core is None else "cpu"
                record.write(
                    json.dumps({"what": "stall", "at": time.time(), "began": began, "seconds": late, "of": of}) + "\n"
                )


def watch_machine(folder):
    for core in None, *os.sched_getaffinity(0):
        multiprocessing.Process(target=watch, args=(folder, core), daemon=True).start()
