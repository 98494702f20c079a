"""Checkpoints, pruning and state transfer, at chosen moments: section 7 of docs/safety.md.

The fleet with `--pruning` meets the same at random, under load and faults.
"""

import asyncio
import shutil

from faults import Episode

from aimed.enrolment import add_host, token
from aimed.trial import FIXED_FLEET

FLEET = {"hosts": 11, "ineligible": 5, "round_trip_ms": 20, "checkpoint_every": 4, "history_bytes": 1500}
CHECKS = FIXED_FLEET


def pruners(t):
    return [host for host in t.plan.honest if host not in t.plan.eligible]


async def prune_past_now(t, hosts, command=("rotate",)):
    """Repeats the command until these hosts have pruned the log as it now stands."""
    # A host keeps the block of a signature that is in force, so the log must end in something else.
    await t.must("observe", "namecache", "off")
    height = len(await t.follow())
    for _ in range(400):
        replies = [(await t.fleet.request(host, f"/v1/log?from={height}"))["code"] for host in hosts]
        if set(replies) == {410}:
            break
        await t.must(*command)
    t.expect("old_blocks_are_pruned", set(replies) == {410}, f"hosts {hosts} still gave entry {height}: {replies}")


async def prunes_any_blocks(t):
    """Hosts also prune a log that has no handovers."""
    await prune_past_now(t, pruners(t), ("observe", "namecache", "off"))


async def history(t):
    """Signatures that are in force, revoked, and revoked and then certified again. Returns each bug's verdict."""
    made = await asyncio.gather(*(t.certify() for _ in range(3)))
    made += [await t.certify() for _ in range(2)]
    for bug, index in made[:2]:
        await t.must("revoke", index, bug=bug)
    await t.must("allow", made[1][1])
    await t.all_current()
    await t.certify(made[1][0])
    return {bug: "allow" if n == 0 else "block" for n, (bug, _) in enumerate(made)}


async def agrees(t, host, verdicts, after):
    await t.all_current()
    for bug, verdict in verdicts.items():
        reply = await t.verdict(lambda: t.load.probe(host, bug))
        t.expect("state_is_transferred", reply.get("verdict") == verdict, f"after {after}, {bug} got {reply}")
        if verdict == "allow":
            reply = (await t.load.report(host, bug))["reply"]
            t.expect("state_is_transferred", reply.get("status") == "revoked", f"after {after}, {bug} got {reply}")


async def damaged_disks(t):
    """A host that has pruned loses one file after another, and must come back with the same verdicts."""
    verdicts, host = await history(t), pruners(t)[0]
    await prune_past_now(t, [host])
    shutil.copytree(t.work / f"{host}/data", old := t.work / "old")
    verdicts |= await history(t)
    await prune_past_now(t, [host])
    home = t.work / str(host)
    damage = {
        "no store": lambda: (home / "data/store").unlink(missing_ok=True),
        "no snapshot": lambda: (home / "data/snapshot").unlink(missing_ok=True),
        "an old snapshot": lambda: shutil.copy(old / "snapshot", home / "data"),
        "an old store": lambda: shutil.copy(old / "store", home / "data"),
        "half a snapshot": lambda: (home / "data/snapshot").write_bytes((old / "snapshot").read_bytes()[:600]),
        "no anchors": lambda: (home / "keys/anchors").unlink(missing_ok=True),
        "no data": lambda: shutil.rmtree(home / "data"),
        "no data and no anchors": lambda: (
            shutil.rmtree(home / "data"),
            (home / "keys/anchors").unlink(missing_ok=True),
        ),
    }
    for what, do in damage.items():
        async with t.killed([host], "damaged"):
            do()
            t.fleet.power.reset(host, home / "data/store")
        await agrees(t, host, verdicts, what)
        await t.certify()


async def power_cuts_in_a_transfer(t):
    """A wiped host loses its power at random moments of its transfer, and so does the whole fleet as it prunes."""
    verdicts, host = await history(t), pruners(t)[0]
    await prune_past_now(t, pruners(t))
    for _ in range(2 if t.quick else 15):
        await t.restart([host], "empty")
        for _ in range(3):
            await asyncio.sleep(t.rng.uniform(0, 0.3))
            await t.restart([host], "unsynced")
        await agrees(t, host, verdicts, "power cuts in its transfer")
        commands = asyncio.gather(*(t.fleet.command("observe", "namecache", "off") for _ in range(4)))
        await asyncio.sleep(t.rng.uniform(0, 0.6))
        await t.power_cut()
        await commands
        await agrees(t, host, verdicts, "a power cut of the fleet")


async def asleep_through_pruning(t):
    """A host sleeps with a detection and a signature, while that is revoked and the blocks are pruned."""
    (bug, index), (host, *others) = await t.certify(), pruners(t)
    async with t.harming(Episode("pause", "f+1"), [member for member in t.members() if member != host][:2]):
        await t.report(host, detected := t.new_bug())
        await t.fleet.kill([host])
    async with t.killed([host]):
        await t.must("revoke", index, bug=bug)
        await prune_past_now(t, others)
    await t.ordered([detected])
    await agrees(t, host, {bug: "allow"}, "sleeping")


async def archivists_wiped(t):
    """Each archivist in turn loses its disk, and copies the whole log again from the others."""
    for host in list(t.chain.committees[0])[: 1 if t.quick else None]:
        await t.restart([host], "empty")
        await t.all_current()
        await t.until(
            f"archivist {host} has the whole log again", lambda: t.fleet.status.get(host, {}).get("whole_log")
        )
        await t.copied(host)


async def joining_late(t):
    """A host joins with a token that is older than all that its peers still hold."""
    early, verdicts = await token(t), await history(t)
    await prune_past_now(t, pruners(t))
    await agrees(t, await add_host(t, early), verdicts, "joining")


QUICK = [prunes_any_blocks, power_cuts_in_a_transfer, archivists_wiped]
STEPS = [*QUICK, damaged_disks, asleep_through_pruning, joining_late]
