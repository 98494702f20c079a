"""A host whose machine was suspended says that it is ready, and allows an exploit that was confirmed while it slept.

Trigger: the host is stopped for over 5 s, and its CLOCK_MONOTONIC leaves that time out, as Linux's does in a suspend.
Its other clocks go on. The datagrams that came meanwhile are lost, and its link is not back when it is asked.
Control: a host that was only stopped for that time answers `unchecked`.
Before the fix: the suspended host is ready, and answers `allow`.
"""

import os
import signal
import subprocess
import time

from rig.fleet import LabFleet
from rig.network import filter_input
from rig.program import WORK, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug

CLOCK = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long *slept;

__attribute__((constructor)) static void start(void) {
    slept = mmap(NULL, sizeof *slept, PROT_READ, MAP_SHARED, open(FILE, O_RDONLY | O_CLOEXEC), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_MONOTONIC && slept) time->tv_sec -= *slept;
    return result;
}
"""


@fixed_bug("core-380", alone=True, needs=["nftables"])
def case():
    fleet, slept, library = LabFleet(hosts=9), WORK / "slept", WORK / "suspend.so"
    suspended, stopped, deaf, detector, *_ = fleet.split()[1]
    slept.write_bytes(bytes(8))
    words = ["clang-19", "-shared", "-fPIC", f'-DFILE="{slept}"', "-xc", "-", "-o", library]
    subprocess.run(words, input=CLOCK, text=True, check=True)
    suspended.stop()
    suspended.start(env={**os.environ, "LD_PRELOAD": str(library)})
    fleet.confirm(bug(1))
    fleet.settle()

    ports = ",".join(str(host.address[1]) for host in (suspended, stopped, deaf))
    filter_input(f"udp dport {{{ports}}} drop;")
    for host in suspended, stopped:
        host.signal(signal.SIGSTOP)
    began = time.monotonic()
    wait_for(lambda: detector.detect(bug(2))[0] in (200, 202))
    confirmed = time.monotonic()
    wait_for(lambda: not deaf.is_ready() and time.monotonic() > confirmed + 6)
    with open(slept, "r+b") as file:
        file.write(int(time.monotonic() - began).to_bytes(8, "little"))
    for host in suspended, stopped:
        host.signal(signal.SIGCONT)

    is_ready, reply = suspended.is_ready(), suspended.check(bug(2))
    assert stopped.check(bug(2))["reason"] == "isolated" and suspended.blocks(bug(1))
    expect(not is_ready, "the suspended host is not ready")
    expect(reply.get("verdict") != "allow", f"it does not allow the exploit: {reply}")
