"""Another user of a host's machine: its files, its API socket, its ports and its caches. See the threat model."""

import asyncio
import os
import re
import resource
import shutil
import socket
import stat
import subprocess
import sys
from contextlib import suppress
from itertools import product

import inputs
from patched import Patched
from steps import Stuck

from aimed.enrolment import join, start, token, udp
from aimed.trial import ANY_FLEET

FLEET, CHECKS = {"hosts": 7}, ANY_FLEET
NOBODY = 65534
MARK = b"a customer's own words: q7w8e9r0"
# Binds the port in every way that could share it, and prints each way that works.
BIND = """
import socket, sys
for family, address in (socket.AF_INET, "127.0.0.1"), (socket.AF_INET, "0.0.0.0"), (socket.AF_INET6, "::ffff:127.0.0.1"):
    for options in [], [socket.SO_REUSEADDR], [socket.SO_REUSEPORT], [socket.SO_REUSEADDR, socket.SO_REUSEPORT]:
        try:
            with socket.socket(family, socket.SOCK_DGRAM) as udp:
                for option in options:
                    udp.setsockopt(socket.SOL_SOCKET, option, 1)
                udp.bind((address, int(sys.argv[1])))
                print(address, options)
        except OSError:
            pass
"""


def open_to_others(top, file, access):
    """Whether a user who is neither the owner nor in the group, and who can reach `top`, has this access."""
    folders = [folder for folder in file.parents if folder.is_relative_to(top)]
    return all(folder.stat().st_mode & stat.S_IXOTH for folder in folders) and file.stat().st_mode & access


async def marked_detection(t, host):
    bug = t.new_bug()
    attack = inputs.attack(t.rng, bug, True) + MARK
    await t.fleet.post(host, "detections", "fresh", bug, attack)
    await t.everywhere(bug)
    await t.ordered([bug])
    await t.fleet.post(host, "check", "fresh", bug, attack)


async def files(t):
    """With the usual umask, other users can read no key and no captured input, change nothing, and not use the API."""
    os.umask(0o022)
    host, home = await join(t, await token(t))
    await start(t, host, home)
    await t.all_current()
    await marked_detection(t, host)
    await t.cordon("keygen", "operator", home / "operator.key")
    await t.must("audit", "--export", home / "fleet.export")
    places = [home, t.work / f"{t.members()[0]}", t.work / "cache-0", t.work / "code"]
    while places:
        # An agent may rename a temporary file meanwhile. The folder is then walked again, so that no file is missed.
        with suppress(FileNotFoundError):
            judge_files(t, places[-1])
            places.pop()


def judge_files(t, top):
    for file in top.rglob("*"):
        if file.is_symlink() and not file.exists():
            raise Stuck(f"{file} leads somewhere")
        secret = file.is_file() and (file.suffix == ".key" or MARK in file.read_bytes())
        t.expect(
            "secrets_are_private", not (secret and open_to_others(top, file, stat.S_IROTH)), f"anyone can read {file}"
        )
        t.expect("files_are_protected", not open_to_others(top, file, stat.S_IWOTH), f"anyone can write to {file}")


async def ports(t):
    """No other user can bind the port of a running agent, whether or not that has a socket for each member."""
    if os.getuid():
        return t.covered("not tried, because it needs root to become another user")
    for _ in range(2):
        for host in t.members()[0], t.outsiders()[0]:
            line = [
                shutil.which("python3", path=os.defpath) or sys.executable,
                "-I",
                "-c",
                BIND,
                str(t.plan.address(host)[1]),
            ]
            done = await asyncio.to_thread(
                subprocess.run, line, user=NOBODY, capture_output=True, text=True, check=True, cwd="/"
            )
            t.expect("port_cannot_be_shared", not done.stdout, f"another user bound host {host}'s port: {done.stdout}")
        await t.must("rotate")
        await t.until("a handover ends", lambda: not t.fleet.newest()["nominees"])


async def refused_start(t, host, when):
    starting = asyncio.create_task(t.cordon("agent", "--config", t.work / f"{host}/agent.toml"))
    await asyncio.wait([starting], timeout=30)
    code, said = starting.result() if starting.done() else (None, "")
    if not t.expect("refuses_and_says_why", code == 1 and said, f"{when}, it exited with {code}: {said}"):
        raise Stuck(f"an agent refuses to start {when}")
    return said


def is_free(address):
    with socket.socket(type=socket.SOCK_DGRAM) as probe, suppress(OSError):
        probe.bind(address)
        return True
    return False


async def port_taken(t):
    """An agent does not start on a port that another program holds, even one that offers to share it."""
    host = t.members()[0]
    for option in None, socket.SO_REUSEADDR, socket.SO_REUSEPORT:
        async with t.killed([host]):
            # A sandbox that the agent was starting has a copy of its socket until it executes its program.
            if not await t.comes(lambda: is_free(t.plan.address(host)), 5):
                raise Stuck("a killed agent's port is freed")
            with socket.socket(type=socket.SOCK_DGRAM) as squatter:
                if option:
                    squatter.setsockopt(socket.SOL_SOCKET, option, 1)
                squatter.bind(t.plan.address(host))
                await refused_start(t, host, f"with its port taken (option {option})")
        await t.all_current()


async def second_agent(t):
    """A second agent with the same folders does not start, and leaves the first one's socket alone."""
    host = t.members()[0]
    await refused_start(t, host, "beside a running agent")
    settings = t.work / f"{host}/agent.toml"
    before = settings.read_text()
    with udp() as unused:
        port = unused.getsockname()[1]
    settings.write_text(before.replace(":%d" % t.plan.address(host)[1], f":{port}"))
    try:
        await refused_start(t, host, "on another port, with a running agent's folders")
    finally:
        settings.write_text(before)
    t.fleet.idle[host].clear()
    await t.certify(host=host)


async def planted_in_data(t):
    """Whoever can write to `data` can neither lift a signature nor have the agent write through a link to its keys."""
    (bug, _), host = await t.certify(), t.outsiders()[0]
    home, other = t.work / str(host), t.work / str(t.outsiders()[1])
    await t.cordon("override", "--config", home / "agent.toml", "--everything")
    overrides = [file for file in home.rglob("*overrid*")]
    t.expect("data_is_not_trusted", not any(f.is_relative_to(home / "data") for f in overrides), f"see {overrides}")
    await t.cordon("override", "--config", home / "agent.toml", "--clear")
    async with t.killed([host]):
        shutil.rmtree(home / "data")
        shutil.copytree(other / "data", home / "data")
    await t.all_current()
    await t.answer(host, bug, "entry")
    key = home / "keys/identity.key"
    for name in ["store", "snapshot"][: 1 if t.quick else 2]:
        before = key.read_bytes()
        async with t.killed([host], "empty"):
            (home / "data").mkdir()
            (home / "data" / name).symlink_to(key)
            process = subprocess.Popen(t.fleet.agent(host), stderr=t.fleet.log)
            await t.comes(lambda: process.poll() is not None or t.fleet.status.get(host, {}).get("ready"), 10)
            process.kill()
            process.wait()
            t.expect(
                "data_is_not_trusted", key.read_bytes() == before, f"a link at data/{name} let it change {key.name}"
            )
            key.write_bytes(before)
            shutil.rmtree(home / "data")
        await t.all_current()


def damage(t, files):
    for file in files:
        if file.is_file() and (data := bytearray(file.read_bytes())):
            data[t.rng.randrange(len(data) // 2, len(data))] ^= 1
            file.write_bytes(data)


async def damaged_caches(t):
    """A module that a host has fetched, or an operator's copy of the log, is changed. Neither is believed."""
    await (patched := Patched(t.fleet)).enrol()
    await t.have_service(Patched.NAME)
    (bug, _), host = await t.certify(patched.next_bug()), t.outsiders()[0]
    async with t.killed([host]):
        modules = [file for file in (t.work / f"{host}/data").rglob("*") if file.name not in ("store", "snapshot")]
        t.expect("complete", modules, "the host keeps no module in its data folder")
        damage(t, modules)
    await t.all_current()
    await t.answer(host, bug, "entry")
    true = [entry.hash.hex() for entry in await t.follow()]
    for _ in range(5):
        await t.must("log")
        damage(t, (t.work / "cache-0").rglob("*"))
        done = await t.fleet.run_command("log", "--json")
        shown = done.returncode == 0 and re.findall(r'"hash": ?"(\w+)"', done.stdout)
        t.expect("data_is_not_trusted", shown == true, f"with a damaged cache: {done.stderr or done.stdout[:300]}")
    done = await t.fleet.run_command("audit")
    t.expect("data_is_not_trusted", done.returncode == 0, f"an audit with a damaged cache: {done.stdout[-300:]}")


async def get(opening, request):
    reader, writer = await opening
    writer.write(request)
    try:
        return await asyncio.wait_for(reader.read(), 60)
    except OSError:
        return b""
    finally:
        writer.close()


async def what_is_shown(t):
    """The metrics port serves nothing else, and no output shows a captured input or a secret key."""
    host, port = t.members()[0], t.new_port()
    async with t.configured(host, f'metrics = "127.0.0.1:{port}"'):
        await marked_detection(t, host)
        outputs = {}
        for method, path in product(
            ["GET", "POST"], ["/metrics", "/v1/log", "/metrics/../v1/status", "/v1/confirmed", "/v1/reload"]
        ):
            request = f"{method} {path} HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n".encode()
            outputs[method + path] = await get(asyncio.open_unix_connection(t.socket_of(host)), request)
            reply = await get(asyncio.open_connection("127.0.0.1", port), request)
            t.expect(
                "metrics_port_is_narrow", path == "/metrics" or reply[9:12] != b"200", f"it served {method} {path}"
            )
        await asyncio.sleep(1.5)
    index = len(await t.follow())
    for words in (
        ["log"],
        ["log", "--json"],
        ["explain", index],
        ["explain", index, "--json"],
        ["status", "--json"],
        ["audit"],
    ):
        outputs[words[0]] = outputs.get(words[0], b"") + (await t.fleet.run_command(*words)).stdout.encode()
    key = t.work / f"{host}/keys/identity.key"
    for words in ["agent", "--config", key], ["status", "--config", key], ["audit", "--offline", key], ["approve", key]:
        outputs[f"{words[0]} with a key file"] = (await t.cordon(*words, cwd=t.work))[1].encode()
    outputs["the hosts' logs"] = (t.work.parent / "hosts.log").read_bytes()
    for name, output in outputs.items():
        hidden = MARK[-8:], MARK[-8:].hex().encode(), key.read_bytes()[:16]
        t.expect(
            "secrets_are_private", not any(secret in output for secret in hidden), f"{name} shows an input or a key"
        )


async def misused_api(t):
    """A user of the API holds every descriptor that the agent may open. The host must go on voting, and recover."""
    host = t.members()[0]
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    resource.prlimit(t.fleet.processes[host].pid, resource.RLIMIT_NOFILE, (256, 256))
    idle = [await asyncio.open_unix_connection(t.socket_of(host)) for _ in range(300)]
    for n, (_, writer) in enumerate(idle):
        heads = [b"", b"POST /v1/services/fresh/check HTTP/1.1\r\nContent-Length: 16000000\r\n\r\nabc", b"GET /v1/sta"]
        writer.write(heads[n % 3])
    await t.must("rotate")
    await t.report(t.outsiders()[0], bug := t.new_bug())
    await t.answer(t.outsiders()[0], bug, "entry")
    for _, writer in idle:
        writer.close()
    await t.all_current()
    await t.certify(host=host)
    deaths = (t.work.parent / "record.jsonl").read_text().count('"what":"died"')
    t.expect("agent_survives_its_users", not deaths, f"host {host} ended when it ran out of descriptors")


QUICK = [files, ports, port_taken, second_agent, what_is_shown, planted_in_data, misused_api]
STEPS = [damaged_caches, *QUICK]
