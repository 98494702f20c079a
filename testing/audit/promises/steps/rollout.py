"""What operators' commands do to running servers. A request goes ahead if it is answered."""

import asyncio
import os
import shutil
import signal
from pathlib import Path

from promises.servers import tally
from promises.servers.process import PATIENCE
from promises.servers.users import Users


async def is_answered(t, server, number, index=tally.SLOTS):
    request = tally.Request(tally.BEFORE, 0, number, tally.STORE, index)
    reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
    try:
        writer.write(str(request).encode())
        reply = await asyncio.wait_for(reader.readline(), PATIENCE)
    except ConnectionError:
        reply = b""
    writer.close()
    t.fleet.note("request", host=server.host, request=request, reply=reply.decode())
    return bool(reply)


async def until_answered_by(t, row, users, number, hosts):
    """Just these hosts' servers must come to let the attack go ahead, and all must still serve other requests."""
    seen = []

    async def is_so():
        seen[:] = [host for host, server in users.servers.items() if await is_answered(t, server, number)]
        return seen == hosts

    t.expect(row, await t.comes(is_so), f"hosts {seen} answered an attack on bug {number}, and not {hosts}")
    for server in users.servers.values():
        t.expect("S3", await is_answered(t, server, number, 0), f"host {server.host} dropped a legitimate request")


async def outbreak(t, users, detector, number, row="S7"):
    """No other server sees the bug before it has the signature. Bugs are used in order, from 0."""

    async def all_have_it():
        lists = [(await t.status(host)).get("servers") for host in users.servers]
        return all(listed and all(server["signatures"] == number + 1 for server in listed) for listed in lists)

    async def is_detector():
        return any(server["detector"] for server in (await t.status(detector)).get("servers", []))

    t.expect(row, await t.comes(is_detector), "the server is no detector")
    await is_answered(t, users.servers[detector], number)
    t.expect(row, await t.comes(all_have_it), "no signature came")
    await t.must("status", "--wait")


async def with_one_signature(t, users):
    _, hosts = await t.up(7, 4)
    await users.start(dict(zip(hosts, ["always", "never", "never"], strict=True)))
    await outbreak(t, users, hosts[0], 0)
    await until_answered_by(t, "S1", users, 0, [])
    return hosts


async def one_signature_on_one_host(t):
    users = Users(t.fleet, t.rng.random())
    try:
        first, second, third = await with_one_signature(t, users)
        attack = str(tally.Request(tally.BEFORE, 0, 0, *tally.DETECTED)).encode()
        entry = ["--entry", await t.certify(first, attack, tally.NAME)]
        host = ["--host", (await t.status(second))["name"]]
        for where, observing in (host, [second]), (["--except", *host], [first, third]):
            await t.must("observe", tally.NAME, "on", *entry, *where)
            await until_answered_by(t, "S8", users, 0, observing)
            await t.must("observe", tally.NAME, "off", *entry)
            await until_answered_by(t, "S8", users, 0, [])
        config = t.fleet.out / f"lab/hosts/{third}/agent.toml"
        for words, lifted in (entry, [third]), (["--clear"], []):
            await t.fleet.run("override", "--config", config, *words, must=True)
            await until_answered_by(t, "S8", users, 0, lifted)
    finally:
        await users.stop()


async def two_builds(t):
    users = Users(t.fleet, t.rng.random())
    try:
        detector, renewed, _ = await with_one_signature(t, users)
        await t.must("upgrade", build := await tally.build(t.fleet, "tally-next", "-O1"))
        await users.servers[renewed].kill()
        await users.servers[renewed].start(build)
        t.expect("S9", not await is_answered(t, users.servers[renewed], 0), "a new build let an old exploit through")
        await outbreak(t, users, detector, 1)
        for number in 0, 1:
            await until_answered_by(t, "S9", users, number, [])
        refusal = await t.command("retire", tally.NAME, "--older")
        t.expect("S9", refusal.returncode and "--force" in refusal.stderr, f"retire of a running build: {refusal}")
        await t.must("retire", tally.NAME, "--older", "--force")
        await t.command("status", "--wait")
        for number in 0, 1:
            is_lifted = await is_answered(t, users.servers[renewed], number)
            t.expect("S9", not is_lifted, "a signature went with its retired build")
        await t.must("revoke", users.names[tally.label(0)])
        is_lifted = await t.comes(lambda: is_answered(t, users.servers[renewed], 0))
        t.expect("S5", is_lifted, "a revocation did not lift a retired build's signature")
    finally:
        await users.stop()


async def private_keys(t):
    folder = await tally.build(t.fleet, tally.NAME, "-O1")
    shutil.rmtree(folder / "build")
    # An Ed25519 key in PKCS #8.
    (folder / "notes.bin").write_bytes(bytes.fromhex("302e020100300506032b657004220420") + t.rng.randbytes(32))
    done = await t.fleet.run("service", "build", folder)
    is_refused = done.returncode and "notes.bin" in done.stderr and not list(folder.glob("build/*.module"))
    t.expect("S10", is_refused, f"a build with a private key: {done}")


async def other_clients_stay_private(t):
    users = Users(t.fleet, t.rng.random())
    try:
        members, (detector, *_) = await t.up(7, 4)
        await users.start({detector: "always"})
        others = [tally.Request(tally.BEFORE, 0, number, tally.STORE, 0) for number in range(100, tally.BUGS)]
        for request in others:
            t.expect("S3", await is_answered(t, users.servers[detector], request.number, 0), f"dropped {request}")
        await outbreak(t, users, detector, 0)
        stores = b"".join((t.fleet.work / f"{host}/data/store").read_bytes() for host in members)
        attack = tally.Request(tally.BEFORE, 0, 0, *tally.DETECTED)
        # No fault needs a request's first letter, so the detector replaces that.
        seen = [it for it in [attack, *others] if str(it)[1:].encode() in stores]
        t.expect("S11", attack in seen, "the search cannot see even the attack in the members' stores")
        t.expect("S11", not set(seen) & set(others), "a member has another client's request")
    finally:
        await users.stop()


async def sidecar_and_standby_killed(t):
    users = Users(t.fleet, t.rng.random())
    try:
        *_, host = await with_one_signature(t, users)
        server = users.servers[host]
        (sidecar,) = server.sidecars()
        (standby,) = map(int, Path(f"/proc/{sidecar}/task/{sidecar}/children").read_text().split())
        for number in signal.SIGSTOP, signal.SIGKILL:
            os.kill(sidecar, number)
            os.kill(standby, number)

        async def is_replaced():
            t.expect("S12", not await is_answered(t, server, 0), "a server lost a signature with its sidecar")
            return set(server.sidecars()) - {sidecar}

        t.expect("S12", await t.comes(is_replaced), "no new sidecar came")
        await outbreak(t, users, next(iter(users.servers)), 1, "S12")
        await t.must("revoke", users.names[tally.label(0)])
        await until_answered_by(t, "S12", users, 0, list(users.servers))
        await until_answered_by(t, "S12", users, 1, [])
    finally:
        await users.stop()


STEPS = [one_signature_on_one_host, two_builds, private_keys, other_clients_stay_private, sidecar_and_standby_killed]
