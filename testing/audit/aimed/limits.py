"""Each documented limit and queue is filled, the power is cut, and all that was promised must survive."""

import asyncio
import signal
from collections import Counter

import inputs
from faults import Episode
from steps import AIM, PATIENCE
from tap import Drop

from aimed.trial import FIXED_FLEET, RELAYED

FLEET, CHECKS = {"hosts": 7, "relayed": True, "round_trip_ms": 20}, FIXED_FLEET + RELAYED
UNORDERED, REQUEST_BYTES = 4096, 65536


async def fill(t, host, size=0, most=1500):
    """Hands the host new bugs until it refuses one. Returns those that it has kept."""
    accepted, codes = [], Counter()
    while not codes["refused"] and codes.total() < most:
        bugs = [t.new_bug() for _ in range(60)]
        for bug in bugs:
            t.fleet.note("detecting", host=host, bug=bug)
        posts = (t.fleet.post(host, "detections", "fresh", bug, t.load.attack(bug, True, size)) for bug in bugs)
        for bug, answer in zip(bugs, await asyncio.gather(*posts)):
            is_kept = "kept" in answer["reply"]
            codes["kept" if is_kept else "refused" if answer["code"] == 429 else answer["code"]] += 1
            accepted += [bug] * (is_kept or answer["code"] == 202)
    t.covered(f"host {host} answered {dict(codes)}, to inputs of {size or 'a few'} bytes")
    return accepted, codes["refused"]


async def detections_survive(t, host, size):
    """The queue is filled twice, with a power cut after each time, while nothing can be confirmed."""
    accepted = []
    async with t.harming(Episode("cut", "one"), [host]):
        for _ in range(2):
            bugs, busy = await fill(t, host, size)
            t.expect("queue_is_bounded", busy, f"host {host} accepted {len(bugs)} detections, and was never busy")
            accepted += bugs
            await t.power_cut()
            await t.answering(host)
    await t.ordered(accepted)


async def full_of_detections(t):
    await detections_survive(t, t.outsiders()[0], 0)


async def member_full_of_large_detections(t):
    await detections_survive(t, t.members()[0], 60_000)


async def largest_request(t):
    """A detection of exactly `max_request_bytes` is confirmed through a power cut, and a longer one is refused."""
    host, bug = t.outsiders()[0], t.new_bug()
    attack = inputs.attack(t.rng, bug, True).rjust(REQUEST_BYTES, b"\0")
    answer = await t.fleet.request(host, "/v1/services/fresh/detections", attack + b"\0")
    t.expect("queue_is_bounded", answer["code"] == 413, f"an input that is too large got {answer}")
    await t.fleet.post(host, "detections", "fresh", bug, attack)
    await t.power_cut()
    await t.ordered([bug])


def limit_files(t, hosts, full):
    for host in hosts:
        size = t.fleet.disk(host)[0].stat().st_size + t.rng.randrange(300) if full else None
        t.fleet.fill_disk(host, size)


async def full_disks(t):
    """Writes fail part-way on an ordinary host and on a member. Both keep guarding, and accept only what they saved."""
    hosts = [t.outsiders()[0], t.members()[0]]
    limit_files(t, hosts, full=True)
    for _ in range(3):
        await t.report(t.outsiders()[1], bug := t.new_bug())
        await t.everywhere(bug)
    async with t.harming(Episode("cut", "full"), hosts):
        accepted = [bug for host in hosts for bug in (await fill(t, host, most=20))[0]]
        t.expect("complete", len(accepted) < 120, "the disks were not full")
        # Room is found again, so what the hosts accept now lies behind a torn record.
        limit_files(t, hosts, full=False)
        await asyncio.sleep(2)
        accepted += [bug for host in hosts for bug in (await fill(t, host, most=20))[0]]
        await t.power_cut()
    await t.ordered(accepted)


async def clean_stop(t):
    """An agent exits with 0 on SIGTERM, and keeps what it had accepted."""
    host = t.outsiders()[0]
    async with t.no_quorum():
        accepted, _ = await fill(t, host, most=20)
        process = t.fleet.processes.pop(host)
        async with t.killed([host]):
            process.send_signal(signal.SIGTERM)
            code = await asyncio.to_thread(process.wait, PATIENCE)
    t.expect("stops_cleanly", code == 0, f"host {host} exited with {code}")
    await t.ordered(accepted)


async def full_of_unordered(t):
    """The log is held up until confirmation pauses at its limit. The power goes, and one host loses its disk."""
    await t.until("the log has all that is confirmed", t.fleet.all_ordered)
    bugs, most, wiped = [], 0, t.outsiders()[0]
    detectors = [host for host in t.fleet.hosts if host != wiped]
    refused = []

    async def report(host, bug):
        """Once confirmation has paused, a host may say that it is busy."""
        if await t.report(host, bug, may_refuse=lambda: t.fleet.status and t.shown("unordered", min) >= UNORDERED):
            refused.append((host, bug))

    with t.dropping(Drop.VOTES):
        while most == len(bugs) <= UNORDERED:
            bugs += [t.new_bug() for _ in range(500)]
            await asyncio.gather(*(report(t.rng.choice(detectors), bug) for bug in bugs[-500:]))
            while most < len(bugs) and await t.comes(
                lambda: min(s["unordered"] for s in t.fleet.status.values()) > most, AIM
            ):
                most = min(status["unordered"] for status in t.fleet.status.values())
        t.expect("limit_is_as_documented", most >= UNORDERED, f"confirmation paused at {most} unordered signatures")
        t.covered(f"{most} signatures were confirmed and not ordered")
        await t.power_cut()
        await t.all_current()
        await t.restart([wiped], "empty")
        await t.all_current()
        await t.until(
            "every host enforces them again", lambda: all(s["unordered"] >= most for s in t.fleet.status.values())
        )
    await asyncio.gather(*(t.report(host, bug) for host, bug in refused))
    await t.ordered(bugs[::50] + bugs[-200:])


QUICK = [full_of_detections, largest_request, full_disks, clean_stop]
STEPS = [*QUICK, member_full_of_large_detections, full_of_unordered]
