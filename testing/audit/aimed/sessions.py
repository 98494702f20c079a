"""Attacks that take several messages on one connection: "Sessions" in docs/proxy.md and in docs/signatures.md."""

import asyncio
import shutil
from contextlib import suppress

import inputs
from plan import SERVICES
from steps import PATIENCE, Stuck

from aimed.front import cut_up, front
from aimed.trial import ANY_FLEET

FLEET, CHECKS = {"hosts": 7}, ANY_FLEET
NAME = "chat"
# `NAME` sets a name, and `USE n` copies it into the n-th of four buffers. Each copy is a planted bug of its own.
HARNESS = """#include <stddef.h>
#include <stdint.h>
#include <string.h>
#define USE(n) if (data[at + 4] == #n[0]) { char copy[16]; memcpy(copy, name, length); result = copy[0] + VERSION; }
static volatile int result;
int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    char name[64] = {0};
    size_t length = 1;
    for (size_t at = 0, end = 0; end < size; end++) {
        if (data[end] != '\\n') continue;
        if (end - at > 5 && end - at < 69 && !memcmp(data + at, "NAME ", 5)) memcpy(name, data + at + 5, length = end - at - 5);
        if (end - at == 5 && !memcmp(data + at, "USE ", 4)) { USE(0) USE(1) USE(2) USE(3) }
        at = end + 1;
    }
    return 0;
}
"""
LONG_NAME, SHORT_NAME, FILLER = b"NAME " + b"n" * 40 + b"\n", b"NAME short\n", b"NOOP filler\n"


def attacks(data):
    """Whether these bytes trip a bug, decided without the sandbox."""
    length = 1
    for line in data.split(b"\n")[:-1]:
        if line.startswith(b"NAME ") and 5 < len(line) < 69:
            length = len(line) - 5
        elif line in (b"USE 0", b"USE 1", b"USE 2", b"USE 3") and length > 16:
            return True
    return False


async def enrol(t, version):
    folder = t.work / f"{NAME}-{version}"
    shutil.copytree(SERVICES / "keystore/benign", folder / "benign")
    (folder / "benign/use").write_bytes(SHORT_NAME + b"USE 0\n")
    (folder / "harness.c").write_text(HARNESS.replace("VERSION", str(version)))
    (folder / "service.toml").write_text(
        f'name = "{NAME}"\nsources = ["harness.c"]\nmax_request_bytes = 65536\nsession = true\n'
    )
    await t.cordon("service", "build", folder)
    await t.must("enrol", folder)
    await t.follow()
    await t.until("hosts have the build", lambda: t.fleet.newest()["height"] >= len(t.chain.entries))
    await t.all_current()


async def certify(t, buffer):
    attack = LONG_NAME + b"USE %d\n" % buffer
    await t.fleet.request(t.fleet.hosts[0], f"/v1/services/{NAME}/detections", attack)
    for host in t.fleet.hosts:
        for _ in range(10 * PATIENCE):
            if "entry" in (await t.fleet.request(host, f"/v1/services/{NAME}/check?report=false", attack))["reply"]:
                break
            await asyncio.sleep(0.1)
        else:
            raise Stuck("a session's bug is certified")


def acknowledge(received):
    return b"hello\n" + b"+" * received.count(b"\n")


async def say(connection, data):
    """Returns whether the server acknowledged every line."""
    reader, writer = connection
    with suppress(OSError, EOFError):
        writer.write(data)
        await asyncio.wait_for(reader.readexactly(data.count(b"\n")), PATIENCE)
        return True
    return False


async def begun_earlier(t):
    """An attack that began before the signature, a restart, a lost disk or an upgrade cannot be finished afterwards."""
    await enrol(t, 1)
    host = t.outsiders()[0]
    changes = {
        "the first signature": lambda: certify(t, 0),
        "a restart": lambda: t.restart([host]),
        "a lost disk": lambda: t.restart([host], "empty"),
        "an upgrade": lambda: enrol(t, 2),
    }
    async with front(t, host, NAME, "session", acknowledge) as proxy:
        for change, make in changes.items():
            opened = []
            # The histories fit in the proxy's memory, spill to a file, and are large requests.
            for lines, name in ((n, name) for n in (0, 3000, 23_000) for name in (LONG_NAME, SHORT_NAME)):
                opened.append((connection := await proxy.connect(), name))
                await connection[0].readline()
                began = await say(connection, name + FILLER * lines)
                t.expect("legitimate_is_served", began, f"{lines} harmless lines were refused before {change}")
            await make()
            await t.all_current()
            for connection, name in opened:
                passed = await say(connection, b"USE 0\n")
                t.expect("legitimate_is_served", passed or name == LONG_NAME, f"a session was closed after {change}")
                connection[1].close()
            t.expect("no_attack_reaches_server", not any(map(attacks, proxy.received)), f"one passed after {change}")


async def random_sessions(t):
    """The server gets all of a harmless session and no attack, even on a bug that has no signature yet."""
    words = [
        LONG_NAME,
        SHORT_NAME,
        SHORT_NAME,
        FILLER,
        FILLER * 1400,
        b"USE ",
        b"\n",
        *(b"USE %d\n" % n for n in range(4)),
    ]
    async with front(t, t.outsiders()[0], NAME, "session", acknowledge) as proxy:
        for _ in range(40 if t.quick else 600):
            data = b"".join(t.rng.choices(words, k=t.rng.randrange(1, 8)))
            got = b"".join((await proxy.exchange(cut_up(t.rng, data)))[1])
            t.expect("only_checked_bytes_pass", data.startswith(got), f"the server got {got[:80]!r} for {data[:80]!r}")
            t.expect("no_attack_reaches_server", not attacks(got), f"the server got {got[-80:]!r}")
            t.expect("legitimate_is_served", attacks(data) or got == data, f"{len(got)} of {len(data)} bytes passed")


async def message(t, host, session, offset, data):
    answer = await t.fleet.request(host, f"/v1/services/{NAME}/sessions/{session}?offset={offset}&report=false", data)
    return answer["code"], answer["reply"].get("verdict")


async def long_sessions(t):
    """Each message gets the verdict of a whole replay, after savepoints have taken over and when memory is short."""
    host = t.outsiders()[0]

    async def converse(session):
        sent = b""
        lines = [t.rng.choice([FILLER, SHORT_NAME + b"USE 0\n", LONG_NAME]) for _ in range(t.rng.randrange(160, 300))]
        for piece in (piece for line in [*lines, LONG_NAME, b"USE 0\n"] for piece in cut_up(t.rng, line) if piece):
            code, verdict = await message(t, host, session, len(sent), piece)
            sent += piece
            if code == 409:
                code, verdict = await message(t, host, session, 0, sent)
            right = verdict == ("block" if attacks(sent) else "allow")
            t.expect(
                "session_verdict_is_exact", right, f"{code} {verdict} after {len(sent)} bytes, ending {sent[-60:]!r}"
            )

    for settings in ["", "session_memory_mb = 1"]:
        async with t.configured(host, settings):
            await asyncio.gather(*(converse(f"long-{n}") for n in range(2 if t.quick else 24)))


async def false_offsets(t):
    """A message whose offset is not the session's length is never allowed as if the session were new."""
    host = t.outsiders()[0]
    for n, offset in enumerate(
        [1, len(LONG_NAME) - 1, len(LONG_NAME) + 1, 1 << 24, 2**64 - 1, 2**64 + len(LONG_NAME), -1]
    ):
        await message(t, host, f"offset-{n}", 0, LONG_NAME)
        for session in f"offset-{n}", f"unknown-{n}":
            code, verdict = await message(t, host, session, offset, b"USE 0\n")
            answer = await t.fleet.request(host, "/v1/status")
            t.expect("session_verdict_is_exact", answer["code"] == 200 and code, f"offset {offset} got no answer")
            t.expect(
                "session_verdict_is_exact",
                verdict not in ("allow", "unchecked") or offset >= 1 << 24,
                f"offset {offset} was allowed",
            )


async def history_dropped(t):
    """If the proxy had no room for a history that the restarted agent needs, it does not pass the next message."""
    host = t.outsiders()[0]
    async with front(t, host, NAME, "session", acknowledge, "--max-spool-bytes", "1000") as proxy:
        await (connection := await proxy.connect())[0].readline()
        await say(connection, LONG_NAME + FILLER * 9000)
        await t.restart([host])
        await t.all_current()
        await say(connection, b"USE 0\n")
        connection[1].close()
        t.expect("no_attack_reaches_server", not any(map(attacks, proxy.received)), "one passed with no history")
    async with front(t, host, "fresh", "session", acknowledge) as proxy:
        _, received = await proxy.exchange([inputs.attack(t.rng, (await t.certify())[0], False)])
        t.expect("no_attack_reaches_server", not received, "one passed to a service that has no sessions")


STEPS = QUICK = [begun_earlier, random_sessions, long_sessions, false_offsets, history_dropped]
