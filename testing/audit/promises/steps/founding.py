"""A fleet that is founded as the operating guide says, and that outlives its founders."""

import asyncio
import shutil
import tomllib

from promises.stage import HARMLESS, PLAIN_ALLOW, bug

FOUNDERS, SEATS, FIRST_PORT = 8, 4, 4000


async def join(t, token, numbers):
    """These hosts join at once, and start. Returns their ids."""

    async def one(number):
        home, port = t.fleet.out / f"lab/hosts/{number}", FIRST_PORT + number
        done = await t.fleet.run("join", token, "--dir", home, "--name", f"h{number}", "--address", f"127.0.0.1:{port}")
        if not t.expect("D69", done.returncode == 0, f"host h{number} cannot join: {done.stderr}"):
            raise RuntimeError("a host is missing")
        return t.fleet.add_joined(home, port)

    await t.fleet.start(hosts := await asyncio.gather(*map(one, numbers)))
    return hosts


async def found(t):
    home = t.fleet.work
    words = ["--operator", "alice", "--dir", home, "--listen", f"127.0.0.1:{FIRST_PORT - 1}", "--committee", SEATS]
    words += ["--round-trip", "20ms", "--datacenter", f"home={FOUNDERS}", "--service", t.services / "fresh"]
    token = home / "home.token"

    async def has_token():
        return token.exists() and token.read_text().endswith("\n")

    async with t.running("init", *words) as output:
        t.expect("D69", await t.comes(has_token), f"`cordon init` writes no token: {output.read_text()}")
        founders = await join(t, token.read_text().strip(), range(FOUNDERS))
    (home / "operator-0.toml").symlink_to("operator.toml")
    return founders


async def is_guarding(t, hosts, routes, who):
    async def allows_the_harmless():
        return all([await t.check(host, HARMLESS) == PLAIN_ALLOW for host in hosts])

    blocks = [await t.everywhere(bug(route), hosts=hosts) for route in routes]
    t.expect("D69", all(blocks) and await t.comes(allows_the_harmless), f"{who} {hosts} do not guard")


async def founders_are_gone(t):
    absent, *founders = await found(t)
    await t.must("status", "--wait")
    await t.certify(absent, bug(1))
    await is_guarding(t, [absent, *founders], [1], "the founders")

    await t.fleet.kill([absent])
    token = (await t.must("token", "create", "--datacenter", "later", "--uses", FOUNDERS, "--eligible")).strip()
    heirs = await join(t, token, range(FOUNDERS, 2 * FOUNDERS))
    await is_guarding(t, heirs, [1], "the new hosts")
    await t.must("host", "leave", *founders)
    await t.fleet.kill(founders)
    await t.certify(heirs[0], bug(2))

    # Each of these now knows only the founders from its log.
    cache = tomllib.loads((t.fleet.work / "operator.toml").read_text())["cache"]
    shutil.rmtree(t.fleet.work / cache, ignore_errors=True)
    await t.restart(heirs[:1], "empty")
    await t.fleet.start([absent])
    await is_guarding(t, [heirs[0], absent], [1, 2], "the wiped and the absent host")
    done = await t.command("token", "create", "--datacenter", "later")
    if t.expect("D69", done.returncode == 0, f"an operator with no log finds no host: {done.stderr}"):
        await is_guarding(t, await join(t, done.stdout.strip(), [2 * FOUNDERS]), [1, 2], "the latest host")


STEPS = [founders_are_gone]
