"""The operators' commands, and what monitoring shows."""

import asyncio
import json
import shutil
from collections import Counter

from promises.clients import MARK, padded
from promises.lab import metric
from promises.stage import HARMLESS, Stage, bug


async def monitoring(t):
    _, (a, b, *_) = await t.up()
    async with t.running("events", "--json", "--config", t.fleet.out / "lab/operator.toml") as output:

        async def printed(words, times=1):
            return output.read_text().count(words) >= times

        t.expect("complete", await t.comes(lambda: printed("following")), "`cordon events` does not start")
        entry, _ = await t.certify(a, padded(bug(1), 1000)), await t.certify(a, bug(2))
        await t.must("revoke", await t.certify(a, bug(3)))
        await t.comes(lambda: printed('"revocation"'))
        await asyncio.sleep(3)  # An event that is printed twice would come now.
    text = output.read_text()
    t.expect("D80", (text.count('"confirmation"'), text.count('"revocation"')) == (3, 1), text)
    t.expect("D78", MARK.decode() not in text, "an event shows an input")
    before = await t.fleet.metrics(b)
    for _ in range(50):
        await t.check(b, bug(1))
    after = await t.fleet.metrics(b)
    for name in "cordon_checks_total", "cordon_signature_blocks_total":
        t.expect("D79", metric(after, name) == metric(before, name) + 50, f"{name} does not count 50 blocked checks")
    await t.must("revoke", entry)
    await t.must("status", "--wait")
    shown = [entry["hash"] for entry in json.loads(await t.must("log", "--json"))["entries"]]
    t.expect("D61", shown == [entry["hash"] for entry in await t.log(a)], "`cordon log` shows another log")
    drill = await t.command("drill")
    t.expect("D63", drill.returncode == 0 and "8 hosts" in drill.stdout, drill.stdout + drill.stderr)


async def drill_with_hosts_down(t):
    _, others = await t.up(10)
    await t.fleet.kill(others[:2])
    drill = await t.command("drill")
    true = "on 8 hosts" in drill.stdout and "2 were unreachable" in drill.stdout
    t.expect("D63", true, f"with two of ten hosts down: {drill.stdout}{drill.stderr}")


async def log_lines(t):
    """Events of one kind within a second share a line, whose `count` says how many there were."""
    members, (a, b, *_) = await t.up()
    await t.detect(a, bug(1))

    async def has_entry():
        return any(entry["kind"] == "signature" for entry in await t.log(b))

    t.expect("complete", await t.comes(has_entry), "the bug does not reach the log")
    for _ in range(50):
        entry = (await t.check(b, bug(1)))["entry"]
    await t.must("revoke", entry)
    owed = {("detection", a): 1, ("block", b): 50}
    owed |= {(event, host): 1 for event in ("confirmation", "revocation") for host in members}

    def counted():
        counts = Counter()
        for line in map(json.loads, (t.fleet.out / "hosts.log").read_text().split("\n")[:-1]):
            counts[line.get("event"), line.get("host")] += line.get("count", 0)
        return {(event, host): counts[event, f"host-{host}"] for event, host in owed}

    async def all_logged():
        return counted() == owed

    t.expect("D81", await t.comes(all_logged), f"the logs count {counted()}, and not {owed}")


async def failing_webhook(t):
    _, (a, *_) = await t.up()
    posts, port = [], t.new_port()

    async def answer(reader, writer):
        head = await reader.readuntil(b"\r\n\r\n")
        posts.append(await reader.readexactly(int(head.lower().split(b"content-length:")[1].split()[0])))
        writer.write(b"HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n" % (503 if len(posts) == 1 else 200))
        writer.close()

    async def retried():
        return len(posts) > 1 and posts[0] in posts[1:]

    words = "events", "--webhook", f"http://127.0.0.1:{port}/", "--config", t.fleet.out / "lab/operator.toml"
    async with await asyncio.start_server(answer, "127.0.0.1", port), t.running(*words):
        await asyncio.sleep(2)
        await t.certify(a, padded(bug(1), 1000))
        t.expect("D80", await t.comes(retried), f"a post that failed is not sent again: {posts}")
    t.expect("D78", MARK not in b"".join(posts), "a post shows an input")


async def enrol_and_retire(t):
    await t.up()

    async def answered(code):
        return all([(await t.call(host, "/v1/services/mailgate/check", b""))["code"] == code for host in t.fleet.hosts])

    await t.fleet.run("service", "build", t.services / "mailgate", must=True)
    await t.must("enrol", t.services / "mailgate")
    t.expect("D58", await t.comes(lambda: answered(200)), "a host gives no verdict for a service that was enrolled")
    await t.must("retire", "mailgate")
    t.expect("D58", await t.comes(lambda: answered(404)), "a host gives a verdict for a service that was retired")


async def export_and_import(t):
    """The export also has a signature that was revoked, which the new fleet must not enforce."""
    # An import leaves out `fresh`, the service of drills.
    settings = shutil.copytree(t.services / "fresh", t.services / (name := "routes")) / "service.toml"
    settings.write_text(settings.read_text().replace('"fresh"', f'"{name}"'))
    await t.fleet.run("service", "build", settings.parent, must=True)
    _, (a, *_) = await t.up(services=[name])
    await t.certify(a, padded(bug(1), 1000), name)
    await t.must("revoke", await t.certify(a, bug(2), name))
    await t.certify(a, bug(3) + bug(2), name)
    await t.must("audit", "--export", export := t.fleet.work / "export")
    t.expect("D62", (await t.fleet.run("audit", "--offline", export)).returncode == 0, "a true export fails")
    (changed := t.fleet.work / "changed").write_bytes(export.read_bytes().replace(MARK, MARK.upper(), 1))
    t.expect("D62", (await t.fleet.run("audit", "--offline", changed)).returncode, "a changed export passes")
    other = Stage(t.fleet.cordon, t.fleet.out / "other", 0)
    shutil.copytree(settings.parent, other.services / name)
    try:
        await other.up(services=[name])
        await other.must("import", export)
        imported = await other.everywhere(bug(1), name) and await other.everywhere(bug(3), name)
        t.expect("D62", imported, "an imported bug passes")
        in_force = await other.everywhere(bug(2), name, seconds=2)
        t.expect("D52 D62", not in_force, "the import puts a revoked signature in force")
    finally:
        await other.fleet.down()


async def moved_host(t):
    _, (a, b, *_) = await t.up()
    before = {host["id"]: host for host in json.loads(await t.must("host", "list", "--json"))}[b]
    await t.must("host", "update", b, "--address", address := f"127.0.0.1:{t.new_port()}")
    after = {host["id"]: host for host in json.loads(await t.must("host", "list", "--json"))}[b]
    t.expect("D67", after == before | {"address": address}, f"{before} became {after}")
    await t.detect(a, bug(1))
    t.expect("D67", await t.everywhere(bug(1)), "a host that has moved is lost to the fleet")
    await t.restart([b], "empty")
    await t.detect(a, bug(2))
    t.expect("D67", await t.everywhere(bug(2)), "a host that has moved is lost to the fleet with its disk")


async def too_few_witnesses(t):
    _, (a, b) = await t.up(6)
    t.expect("D60", (await t.command("status")).returncode == 0, "a fleet that is well is called unhealthy")
    await t.fleet.kill([b])
    await t.detect(a, bug(1))
    confirmed, status = await t.everywhere(bug(1), seconds=8), await t.command("status", "--tolerate", 1)
    t.expect("D60", confirmed or status.returncode, f"nothing can be confirmed, and it says: {status.stdout[:120]}")


async def lost_disks(t):
    members, (a, *_) = await t.up(10)
    await t.certify(a, bug(1))
    await asyncio.sleep(5)
    before = [entry["hash"] for entry in await t.log(a)]
    await t.restart(members, "empty")
    await t.detect(a, bug(2))
    resumed = await t.everywhere(bug(2)) and await t.everywhere(bug(1))

    # A host blocks before it is ready, but gives its log only afterwards.
    async def are_ready():
        return all([(await t.status(host)).get("ready") for host in members])

    resumed = resumed and await t.comes(are_ready, seconds=5)
    logs = [[entry["hash"] for entry in await t.log(host)][: len(before)] for host in members]
    t.expect(
        "D33 B6", resumed and all(log == before for log in logs), "the log does not come back to a wiped committee"
    )
    await t.restart(t.fleet.hosts, "empty")
    await asyncio.sleep(2)
    await t.detect(a, bug(3))
    await asyncio.sleep(12)
    for host in t.fleet.hosts:
        height, reply = (await t.status(host))["height"], await t.check(host, HARMLESS)
        t.expect(
            "D33", height == 0 and "verdict" not in reply, f"with every copy gone, a host has {height} entries: {reply}"
        )


STEPS = [monitoring, failing_webhook, enrol_and_retire, export_and_import, moved_host, too_few_witnesses, lost_disks]
STEPS += [drill_with_hosts_down, log_lines]
