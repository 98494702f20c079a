"""The deadlines among costly requests, in a fleet that is mostly down, and on a busy server."""

import asyncio
import os
import subprocess
import time
from math import inf

import inputs
from patched import Patched

from promises.clients import padded
from promises.lab import WAN, firewall
from promises.stage import HARMLESS, bug
from promises.steps.changes import two_builds


async def enforced_at(t, host, name):
    """By the host's own word, so that no stall of this program changes it."""
    known = (await t.call(host, "/v1/confirmed"))["reply"].get("signatures", []) + await t.log(host)
    return min((each["enforced_at_us"] / 1e6 for each in known if each.get("bug", "").startswith(name)), default=inf)


async def on_time(t, rows, reporters, route):
    began = time.time()
    codes = await asyncio.gather(*(t.detect(host, bug(route)) for host in reporters))
    t.expect("B10 D23", None not in codes and time.time() < began + 10, f"detectors got {codes}, or waited over 10 s")
    await asyncio.sleep(began + 2 - time.time())
    name = (await t.fleet.name_bugs("fresh", {route: bug(route)}))[route]
    times = [await enforced_at(t, host, name) - began for host in list(t.fleet.processes)]
    if 429 not in codes:
        t.expect(f"B7 {rows}", min(times) <= 1, f"an outbreak is confirmed after {min(times):.2f} s")
        t.expect(f"B8 {rows}", max(times) <= 2, f"an outbreak reaches its last host after {max(times):.2f} s")


async def large_requests(t):
    _, (a, b, *_) = await t.up()
    await t.certify(a, bug(1))
    large = asyncio.gather(*(t.check(b, inputs.COSTLY + padded(HARMLESS, 2 << 20)) for _ in range(4)))
    await asyncio.sleep(0.2)
    began, _ = time.time(), await t.check(b, bug(1))
    t.expect("D7", (took := time.time() - began) < 0.3, f"a small check waited {took:.2f} s for large ones")
    await on_time(t, "D7", [a, b], 2)
    await large


async def costly_requests(t):
    """For 4 s, clients send one host requests that use up their budget, and leave without the answer."""
    _, (a, b, *_) = await t.up()
    await t.certify(a, bug(1))
    for _ in range(160):
        call = t.fleet.spawn(t.check(b, inputs.COSTLY + bytes(250_000)))
        await asyncio.sleep(0.025)
        call.cancel()
    await on_time(t, "D1 D25", [b], 2)


async def most_hosts_down(t):
    _, others = await t.up(400, 7, ["fresh"], *WAN)
    t.rng.shuffle(others)
    await t.fleet.kill(others[20:])
    await asyncio.sleep(6)
    for route in range(5):
        await on_time(t, "D45", t.rng.sample(others[:20], 3), route)


async def busy_server(t):
    """A host misses 600 blocks, and comes back on one core, which it shares with four busy processes."""
    _, (a, busy, *_) = await t.up(44, 31)
    await t.must("host", "update", busy, "--eligible", "false")
    await asyncio.sleep(1)
    await t.fleet.cut([busy])
    while (await t.status(a))["certificates"] < 600:
        await t.must("observe", "fresh", "off")
    await t.detect(a, bug(1))
    await asyncio.sleep(2)
    core = str(max(os.sched_getaffinity(0)))
    subprocess.run(["taskset", "-apc", core, str(t.fleet.processes[busy].pid)], capture_output=True, check=True)
    spinners = [
        subprocess.Popen(["taskset", "-c", core, "timeout", "7", "sh", "-c", "while :; do :; done"]) for _ in range(4)
    ]
    height = (await t.status(a))["height"]
    await firewall()

    async def current():
        return (await t.status(busy)).get("height", 0) >= height and await t.blocks(busy, bug(1))

    t.expect("B9", await t.comes(current, 5), "a busy server has not caught up on 600 blocks after 5 s")
    for spinner in spinners:
        await asyncio.to_thread(spinner.wait)


async def during_an_upgrade(t):
    """A new bug of another service is detected while an upgrade confirms 900 signatures again."""
    _, (a, *others) = await t.up(16, 7, ["fresh"], *WAN)
    _, new = await two_builds(t)
    for route in range(900):
        while await t.detect(t.rng.choice(others), bug(route), Patched.NAME) == 429:
            await asyncio.sleep(0.1)
    await t.must("status", "--wait", 901)
    height, upgrade = (await t.status(a))["height"], t.fleet.spawn(t.command("upgrade", new))
    while not upgrade.done() and (await t.status(a))["height"] < height + 20:
        await asyncio.sleep(0.01)
    t.expect("complete", not upgrade.done(), "the upgrade ended before the outbreak")
    await on_time(t, "", others[:3], 1)
    t.expect("D57", (await upgrade).returncode == 0, upgrade.result().stderr[-300:])


STEPS = [large_requests, costly_requests, most_hosts_down, busy_server, during_an_upgrade]
