"""Outbreaks and faults that are aimed at upgrades, rollbacks, handovers and removals."""

import asyncio
import time

from patched import Patched

from promises.lab import WAN, firewall
from promises.stage import PLAIN_ALLOW, bug

TRYING_SECONDS = 35


async def two_builds(t):
    """Enrols the first. Every bug has another name in the second, so an upgrade must confirm it again."""
    patched = Patched(t.fleet)
    builds = [await patched.build(), await patched.build(moved=True)]
    await t.must("enrol", builds[0])
    await t.must("status", "--wait")
    return builds


async def rollback(t):
    """Most hosts are down during an upgrade, and are back for the rollback."""
    _, (a, *others) = await t.up(24)
    (old, new), away = await two_builds(t), others[3:]
    await t.certify(a, bug(1), Patched.NAME)
    await asyncio.sleep(4)
    await t.fleet.kill(away)
    await t.must("upgrade", new)
    for host in away:
        await t.fleet.start([host])
        t.expect(
            "D56", await t.everywhere(bug(1), Patched.NAME, [host]), "a host that missed an upgrade does not block"
        )
    await t.must("upgrade", old)
    await asyncio.sleep(2)
    t.expect("D3 D56", await t.everywhere(bug(1), Patched.NAME, seconds=20), "a host does not block after the rollback")


async def override_through_an_upgrade(t):
    """One host overrides an entry before the upgrade, and another names the same old entry after it."""
    _, (a, early, late, *_) = await t.up()
    old, new = await two_builds(t)
    entry, _ = await t.certify(a, bug(1), Patched.NAME), await t.certify(a, bug(2), Patched.NAME)
    await t.override(early, "--entry", entry, must=True)
    for build in new, old:
        await t.must("upgrade", build)
        await asyncio.sleep(2)
        t.expect("D55 D56", await t.everywhere(bug(2), Patched.NAME), "a bug that is not overridden passes")
        if build == new:
            await t.override(late, "--entry", entry, must=True)
        verdicts = [(await t.check(host, bug(1), Patched.NAME)).get("verdict") for host in (a, early, late)]
        t.expect("D55", verdicts == ["block", "allow", "allow"], f"no override, an early and a late one: {verdicts}")


async def outbreak_at_an_upgrade(t):
    """The new bug is detected at various times after the upgrade has confirmed the last signature again."""
    members, (a, b, *others) = await t.up(24, 7, ["fresh"], *WAN)
    (old, new), end = await two_builds(t), time.time() + TRYING_SECONDS
    while time.time() < end:
        await t.certify(a, bug(0), Patched.NAME)
        upgrade, blocked = t.fleet.spawn(t.command("upgrade", new)), set()
        while not upgrade.done() and not (await t.status(b)).get("unordered"):
            await asyncio.sleep(0.002)
        await asyncio.sleep(t.rng.uniform(0.17, 0.24))
        await t.detect(t.rng.choice(others), bug(1), Patched.NAME)
        until = time.time() + 1.2
        while time.time() < until:
            for host in others[:4] + members[:2]:
                reply = await t.check(host, bug(1), Patched.NAME)
                if reply.get("verdict") == "block":
                    blocked.add(host)
                elif host in blocked:
                    t.expect("D3 D56", reply != PLAIN_ALLOW, f"host {host} blocked an attack, and then allowed it")
            await asyncio.sleep(0.005)
        t.expect("D57", (await upgrade).returncode == 0, upgrade.result().stderr)
        for words in ["retire", Patched.NAME], ["enrol", old], ["status", "--wait"]:
            await t.must(*words)


async def outbreak_at_a_handover(t):
    """The retired members and the detector's datacenter go down before the new members have heard from them."""
    await t.up(72, 4, ["fresh"], *WAN)
    await t.certify(0, bug(0))
    end, route, fleet = time.time() + TRYING_SECONDS, 0, t.fleet
    while time.time() < end:
        (old, others), route = await t.split(0), route + 1
        rotation, new = fleet.spawn(t.command("rotate")), []
        while not new and not rotation.done():
            new = (await t.status(old[0]))["nominees"]
        if new and not set(old) & set(new):
            fleet.pause(new)
            detector = next(h for h in others if fleet.datacenters[h] not in map(fleet.datacenters.get, new))
            retired = [h for h in fleet.hosts if h in old or fleet.datacenters[h] == fleet.datacenters[detector]]
            await firewall(f"udp sport {fleet.port_set(retired)} udp dport {fleet.port_set(new)} drop;")
            await asyncio.sleep(0.6)
            fleet.pause(new, False)
            await asyncio.sleep(0.005 * (route % 8))
            fleet.spawn(t.detect(detector, bug(route)))
            await asyncio.sleep(0.3)
            fleet.pause(retired)
            await firewall()
            await asyncio.sleep(1.5)
            await wiped_host_blocks(t, next(host for host in others if host not in retired + new), route)
            fleet.pause(retired, False)
        await rotation
        await asyncio.sleep(1)


async def wiped_host_blocks(t, host, route):
    if await t.blocks(host, bug(route)):
        await t.restart([host], "empty")
        await asyncio.sleep(3)
        reply = await t.check(host, bug(route))
        t.expect("B15 D3 D26", reply != PLAIN_ALLOW, "after a handover, a wiped host allows what it had blocked")


async def removal_with_f_members_down(t):
    members, (a, *_) = await t.up(10)
    await t.fleet.kill(members[:1])
    removal = t.fleet.spawn(t.command("host", "leave", members[1]))
    await asyncio.sleep(2)
    await t.detect(a, bug(1))
    t.expect(
        "B7 D66",
        await t.everywhere(bug(1), hosts=[a], seconds=15),
        "a removal stops the committee, with f members down",
    )
    await t.fleet.start(members[:1])
    await asyncio.wait([removal], timeout=15)


STEPS = [rollback, outbreak_at_an_upgrade, outbreak_at_a_handover, removal_with_f_members_down]
STEPS += [override_through_an_upgrade]
