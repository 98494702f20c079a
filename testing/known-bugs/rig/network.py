"""Partitions, for which a case needs `nftables`, and the timing of outbreaks."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from rig.program import background, each, within


def filter_input(rules):
    table = "table inet cut { chain input { type filter hook input priority 0; %s }; }" % rules
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def cut(hosts):
    """These hosts now reach each other, and no one else."""
    ports = "{%s}" % ",".join(str(host.address[1]) for host in hosts)
    filter_input(f"udp dport {ports} udp sport != {ports} drop; udp sport {ports} udp dport != {ports} drop;")


def heal():
    subprocess.run(["nft", "flush", "ruleset"], check=True)


def start_outbreak(detectors, attack):
    """Gives the attack to all these hosts at once. Returns the time at which it began, and a function that says
    whether all took it. A host answers only once the attack is confirmed, so this does not wait for the answers.
    """
    began, pool = time.time(), ThreadPoolExecutor(len(detectors))
    answers = [pool.submit(host.keeps, attack) for host in detectors]
    pool.shutdown(wait=False)
    return began, lambda: all(answer.result() for answer in answers)


def pile_up(detectors, attacks):
    """Gives the attacks to these hosts in turn, without waiting for the answers."""
    for number, attack in enumerate(attacks):
        background(detectors[number % len(detectors)].detect, attack)
        time.sleep(0.001)


def delays(began, hosts, attack, seconds_max=30):
    """The seconds until the first and the last of the hosts enforced the attack's signature, by their own logs."""

    def delay(host):
        entry = within(began + seconds_max - time.time(), lambda: host.check(attack).get("entry"), every=0.25)
        if not entry:
            return seconds_max
        return host.call(f"/v1/log?from={entry}")[1]["entries"][0]["enforced_at_us"] / 1e6 - began

    seconds = [delay(host) for host in hosts]
    return round(min(seconds), 2), round(max(seconds), 2)


def are_in_time(outbreaks):
    """Whether each of these `delays` keeps the promises: confirmed in 1 s, and on every host in 2 s."""
    assert outbreaks, "no outbreak was accepted"
    return all(first <= 1 and last <= 2 for first, last in outbreaks)
