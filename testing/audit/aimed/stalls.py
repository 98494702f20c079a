"""A dead member loses its seat, and `cordon status` says when the log or a rotation is stuck: docs/operating.md."""

import asyncio

from tap import Drop

from aimed.trial import ANY_FLEET

FLEET, CHECKS = {"hosts": 8, "replace_after": 5, "relayed": True, "round_trip_ms": 20}, ANY_FLEET


async def dead_member(t):
    async with t.killed([member := t.members()[0]]):
        replaced = await t.comes(lambda: member not in t.fleet.newest()["committee"], 60)
        t.expect("dead_member_is_replaced", replaced, f"host {member} keeps its seat for a minute")


async def stalled_log(t):
    with t.dropping(Drop.VOTES):
        await t.report(t.outsiders()[0], bug := t.new_bug())
        await t.everywhere(bug)
        await asyncio.sleep(8)
        done = await t.fleet.run_command("status")
    t.expect("stall_is_reported", done.returncode and "STALLED" in done.stdout, done.stdout)
    await t.ordered([bug])


async def stalled_rotation(t):
    """Only three hosts are left for four seats."""
    async with t.killed(t.outsiders() + t.members()[:1]):
        await t.must("rotate")
        shown = await t.comes(lambda: t.shown("rotation_stalled", any), 90)
        done = await t.fleet.run_command("status", "--tolerate", 5)
    t.expect("stall_is_reported", shown and done.returncode and "overdue" in done.stdout, done.stdout)


STEPS = QUICK = [dead_member, stalled_log, stalled_rotation]
