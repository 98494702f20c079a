"""The guard on one host: padding, overrides, restarts and cuts."""

import asyncio
import time

import inputs

from promises.clients import padded
from promises.lab import firewall, metric
from promises.stage import HARMLESS, PLAIN_ALLOW, bug

LARGEST = 16 << 20


async def padding(t):
    t.configure("mailgate", "block_unchecked = true")
    _, (a, b, *_) = await t.up(8, 4, ["fresh", "namecache", "mailgate"])
    await t.certify(a, bug(1))
    t.expect("D6", await t.blocks(b, padded(bug(1), LARGEST)), "an attack of 16 MiB passes")
    for request in padded(bug(1), LARGEST + 4), inputs.COSTLY + bug(1):
        reply = await t.check(b, request)
        t.expect("D6", reply.get("unchecked") or reply.get("verdict") == "block", f"{len(request)} bytes get {reply}")
    await t.certify(a, inputs.FIXTURES["mailgate/long-header"][0], "mailgate")
    t.expect("D6", await t.blocks(b, bytes(LARGEST + 4), "mailgate"), "`block_unchecked` lets 16 MiB and more pass")
    t.expect("D8", await t.detect(a, inputs.COSTLY) == 422, "an input that is over budget is not refused")
    for file in (t.services / "namecache/benign").iterdir():
        t.expect("D8", await t.detect(a, file.read_bytes(), "namecache") == 422, f"benign/{file.name} is not refused")
    codes = await t.detect(a, padded(bug(3), 65540)), await t.detect(a, inputs.route(1, 99))
    t.expect("D15", codes == (413, 200), f"a detection that is too large, and one that is covered, get {codes}")


async def overrides(t):
    _, (a, b, *_) = await t.up()
    entry, _ = await t.certify(a, bug(1)), await t.certify(a, bug(2))
    refused = await t.override(b, "--entry", entry + 100)
    t.expect("D55", refused.returncode, "it accepts an entry that the log does not have")
    await t.override(b, "--entry", entry, must=True)
    await t.restart([b])
    await t.fleet.ready(b)
    verdicts = await t.blocks(b, bug(1)), await t.blocks(b, bug(2)), await t.blocks(a, bug(1))
    t.expect(
        "D55", verdicts == (False, True, True), f"the overridden bug, another, and another host: blocked {verdicts}"
    )
    status = await t.command("status")
    t.expect("D55 D60", status.returncode and "overridden" in status.stdout, status.stdout)
    reply = await t.check(b, bug(1) + bug(3), report=True)
    t.expect("D5", "held" not in reply and not await t.everywhere(bug(3), seconds=2), f"under an override: {reply}")
    await t.override(b, "--clear", must=True)
    t.expect("D55", await t.blocks(b, bug(1)), "the host allows the bug after `--clear`")
    await t.must("observe", "fresh", "on")
    await asyncio.sleep(2)
    reply = await t.check(b, bug(4), report=True)
    await t.must("observe", "fresh", "off")
    t.expect("D5", "held" not in reply and not await t.everywhere(bug(4), seconds=2), f"while observing: {reply}")


async def restarts_while_cut_off(t):
    """Hosts start while their network is down, as they may after a power cut."""
    _, (a, intact, killed, old, *_) = await t.up(10)
    entry, _ = await t.certify(a, bug(1)), await t.certify(a, bug(2))
    await asyncio.sleep(8)  # By now every host has written both entries down.
    await t.fleet.on_disks(t.fleet.back_up, [old])
    await t.must("revoke", entry)

    async def obeyed():
        return not any([await t.blocks(host, bug(1)) for host in t.fleet.hosts])

    t.expect("D51", await t.comes(obeyed, 2), "a host blocks the bug 2 s after its revocation")
    for host, disk in (killed, "kept"), (old, "old"), (intact, "kept"):
        await t.fleet.cut([host])
        await t.restart([host], disk)

        async def answering():
            return "height" in await t.status(host)

        await t.comes(answering)
        blocked = await t.blocks(host, bug(1))
        t.expect("D19 D51 D52", not blocked, f"a host that had obeyed a revocation blocks again (disk {disk})")
        t.expect("D26", (await t.check(host, HARMLESS)).get("status") == "catching_up", "it allows a request")
        if disk == "kept":
            t.expect("D27", await t.blocks(host, bug(2)), "it does not block a signature that it had saved")
        await firewall()
        await t.fleet.ready(host)


async def cut_off(t):
    """First a host is cut off by itself, and then four together."""
    _, (a, *others) = await t.up(16)
    await t.certify(a, bug(0))
    for route, away in (1, others[:1]), (2, others[1:5]):
        await t.fleet.cut(away)
        await t.detect(a, bug(route))
        await asyncio.sleep(12)
        host, who = away[0], f"12 s after {len(away)} hosts were cut off, one"
        status, reply, metrics = await t.status(host), await t.check(host, bug(route)), await t.fleet.metrics(host)
        t.expect("D3 D30", not status["ready"], f"{who} is ready")
        t.expect("D30", reply != PLAIN_ALLOW, f"{who} gives a confirmed attack a plain allow")
        t.expect("D30", await t.blocks(host, bug(0)) and "verdict" in reply, f"{who} has stopped giving verdicts")
        t.expect("D79", metric(metrics, "cordon_ready") == status["ready"], "`cordon_ready` differs from `ready`")
        await firewall()
        t.expect("B9", await t.everywhere(bug(route), seconds=5), f"{len(away)} hosts are not current 5 s after a cut")


async def no_quorum(t):
    members, (a, b, *_) = await t.up(12)
    entry = await t.certify(a, bug(1))
    await t.fleet.kill(members[:2])
    code, end = await t.detect(a, bug(2)), time.time() + 15
    while time.time() < end:
        replies = await t.check(b, HARMLESS), await t.blocks(b, bug(1))
        t.expect(
            "D31", replies == (PLAIN_ALLOW, True), f"a legitimate request, and whether an attack is blocked: {replies}"
        )
        t.expect("B11", not await t.blocks(b, bug(2)), "a bug is confirmed with no quorum")
        await asyncio.sleep(1)
    state, reply = await t.status(b), await t.check(b, bug(2))
    t.expect("D84", not state["ready"] and state.get("not_ready_because") == "no_quorum", state)
    t.expect("D84", reply.get("verdict") == "unchecked", f"a request that trips an unsigned bug gets {reply}")
    t.expect("D79", metric(await t.fleet.metrics(b), "cordon_ready") == 0, "`cordon_ready` is 1 with no quorum")
    await t.override(b, "--entry", entry, must=True)
    t.expect("D55", not await t.blocks(b, bug(1)), "an override lifts nothing with no quorum")
    await t.override(b, "--clear", must=True)
    status = await t.command("status")
    t.expect("D31 D60", code == "kept" and status.returncode and "PAUSED" in status.stdout, status.stdout)
    await t.restart(members[:2])
    t.expect("D31", await t.everywhere(bug(2)), "the committee does not resume")


async def full_disk(t):
    """No write of the member succeeds. With another member down, nothing can be confirmed without its vote."""
    (full, member, *_), (a, *_) = await t.up()
    await t.certify(a, bug(1))
    await t.fleet.kill([full])
    t.fleet.fill_disk(full)
    await t.fleet.start([full])
    await t.detect(a, bug(2))
    guards = await t.everywhere(bug(1), hosts=[full]) and await t.everywhere(bug(2))
    t.expect("D35", guards, "a host whose disk is full does not start, or does not guard")
    t.expect("D35", (code := await t.detect(full, bug(3))) in (202, 429), f"it answers a detection with {code}")
    if code == 202:
        await t.fleet.kill([full])

        async def is_logged():
            return "entry" in await t.check(a, bug(3))

        t.expect("D14 D35", await t.comes(is_logged), "a detection that it accepted is lost with it")
        await t.fleet.start([full])
        t.expect("D35", await t.everywhere(bug(3), hosts=[full]), "it does not catch up again")
    await t.fleet.kill([member])
    await t.detect(a, bug(4))
    t.expect("D35", not await t.everywhere(bug(4), hosts=[a], seconds=3), "it votes")
    t.expect("D35", (code := await t.detect(full, bug(5))) == 429, f"with no quorum, it answers a detection with {code}")


STEPS = [padding, full_disk, overrides, restarts_while_cut_off, cut_off, no_quorum]
