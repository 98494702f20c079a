"""A detector whose faults can get no signature keeps its post, so no other server detects.

Trigger: its host has no sandbox, or receives no datagram, or the server is paused.
Control: it was the detector before another host of its election ran the server.
Before the fix: the other server stayed dormant.
"""

import signal
import subprocess

from rig.fleet import LabFleet
from rig.names import SOURCE, TOWN, Candidate
from rig.network import filter_input
from rig.program import each, wait_for
from rig.servers import command_server
from rig.verdict import eventually, expect, fixed_bug


def lose_sandbox(server):
    server.host.stop()
    (cache := server.host.home / "noexec").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "noexec,mode=700", "none", cache], check=True)
    server.host.restart(code_cache=str(cache))


def go_deaf(server):
    filter_input("ip daddr {} udp dport {} drop;".format(*server.host.address))


def pause(server):
    server.process.send_signal(signal.SIGSTOP)


def try_fault(fault, folder):
    fleet = LabFleet(services=[folder])
    first = Candidate(fleet.hosts[0], folder)
    wait_for(first.detects)
    wait_for(lambda: fleet.query("status")["protected"])
    fault(first)
    second = Candidate(fleet.hosts[2], folder)
    is_signed = eventually(lambda: not second.serves(TOWN) and fleet.hosts[1].height())
    expect(is_signed, f"another server detects an attack after {fault.__name__}")


@fixed_bug("clients-2", "verdict-19", "clients-19", "clients-34", needs=["nftables"])
def case():
    folder = command_server("names", SOURCE)
    each(lambda fault: try_fault(fault, folder), [lose_sandbox, go_deaf, pause])
