"""Members lose their disks in turn while the log is held up. Each must copy all the evidence again."""

import asyncio
import time

import store
from evidence import read_log
from patched import Patched
from steps import PATIENCE
from tap import Drop

from aimed.trial import FIXED_FLEET, RELAYED

FLEET, CHECKS = {"hosts": 14, "seats": 7, "relayed": True}, FIXED_FLEET + RELAYED


async def lacking(t, member, unordered):
    """The entries whose reporters the member does not name, and the unordered signatures that its disk lacks."""
    log, (file, secret) = await read_log(t.fleet, member), t.fleet.disk(member)
    latest = {entry.raw: index for index, entry in enumerate(t.chain.entries, 1) if entry.kind == "signature"}
    return set(latest.values()) - log.held, unordered - store.evidence(file.read_bytes(), secret).keys()


async def wiped_in_turn(t):
    """The log has signatures that are in force, revoked, allowed again, and of builds that have been retired."""
    await (patched := Patched(t.fleet)).enrol()
    await t.have_service(Patched.NAME)
    for _ in range(2):
        (_, _), (revoked, first), (again, second) = [await t.certify(patched.next_bug()) for _ in range(3)]
        for words, bug in (("revoke", first), revoked), (("revoke", second), again), (("allow", second), again):
            await t.must(*words, bug=bug)
        await t.all_current()
        await t.certify(again)
        await t.must("upgrade", await patched.next_version())
        await t.must("retire", Patched.NAME, "--older")
    await t.ordered(await flood(t, 400) + await flood(t, 400, 60_000))
    await t.until("the log has all that is confirmed", t.fleet.all_ordered)
    await t.all_current()
    await t.follow()
    with t.dropping(Drop.VOTES):
        await t.everywhere((await flood(t, 300))[-1])
        for member in t.rng.sample(t.members(), 2):
            await t.everywhere((await flood(t, 10))[-1])
            listed = (await t.fleet.request(member, "/v1/confirmed"))["reply"]["signatures"]
            unordered, began = {"00" + signature["bug"] for signature in listed}, time.time()
            await t.restart([member], "empty")
            await t.all_current()
            counts = []
            while any(missing := await lacking(t, member, unordered)) and time.time() < began + PATIENCE:
                counts.append(sum(map(len, missing)))
                await asyncio.sleep(1)
            t.covered(f"member {member} copied for {time.time() - began:.0f} s, and lacked in turn {counts[::5]}")
            if not t.expect("evidence_is_copied", not any(missing), f"member {member} still lacks {missing}"):
                break


async def flood(t, count, size=0):
    bugs = [t.new_bug() for _ in range(count)]
    for at in range(0, count, 20):
        await asyncio.gather(
            asyncio.sleep(0.2), *(t.report(t.rng.choice(t.fleet.hosts), bug, size) for bug in bugs[at : at + 20])
        )
    return bugs


STEPS = QUICK = [wiped_in_turn]
