"""The gap between what the guard checks and what the server behind `cordon proxy` receives: docs/proxy.md."""

import gzip
from itertools import product

import inputs

from aimed import framing
from aimed.framing import SERVERS, STRICT, chunks, post, requests, sized
from aimed.front import cut_up, front
from aimed.trial import MIXED_INPUTS

FLEET, CHECKS = {"hosts": 7}, MIXED_INPUTS
OK = b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"
CHUNKED = b"Transfer-Encoding: chunked"
MANY_HEADERS = post(b"", *(b"X-%d: filler" % n for n in range(70)), first=b"GET /attack HTTP/1.1")


def answer_http(received):
    """The server agrees to every upgrade, after which it would read any bytes as the next request."""
    switched = b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: upgrade\r\n\r\n"
    return b"".join(switched if b"Upgrade:" in request.head else OK for request in requests(STRICT, received))


async def send(t, proxy, data, attacks):
    """However a server reads what it got, it must find the same requests there, and no attack among them."""
    reply, received = await proxy.exchange(cut_up(t.rng, data))
    shown = f"{data[:160]!r} reached the server as {b''.join(received)[:160]!r}"
    t.expect("only_checked_bytes_pass", framing.passed_unchanged(data, b"".join(received)), shown)
    for got in received:
        readings = {tuple(requests(server, got)) for server in SERVERS}
        t.expect("framing_is_unambiguous", len(readings) == 1, f"servers disagree: {shown}")
        t.expect("framing_is_unambiguous", got == b"".join(r.raw for r in requests(STRICT, got)), f"a part: {shown}")
        t.expect("no_attack_reaches_server", not any(attacks(r) for reading in readings for r in reading), shown)
    return reply, received


async def smuggle(t, proxy, hidden, attacks):
    connections = list(framing.smuggling(hidden))
    connections += [framing.mutated(t.rng, t.rng.choice(connections)) for _ in range(150 if t.quick else 4000)]
    doubtful = sum(len({tuple(requests(server, data)) for server in SERVERS}) > 1 for data in connections)
    t.expect("complete", doubtful > len(connections) / 10, f"servers would disagree on only {doubtful} connections")
    passed = sum([bool((await send(t, proxy, data, attacks))[1]) for data in connections])
    t.covered(f"{len(connections)} doubtful connections, of which {passed} reached the server in part or whole")


async def served(t, proxy, data, count=1):
    reply, received = await proxy.exchange(cut_up(t.rng, data))
    whole = b"".join(received) == data and reply.count(b" 200 OK") == count
    t.expect("legitimate_is_served", whole, f"{data[:100]!r} was answered with {reply[:100]!r}")


async def whole_requests(t):
    """`--request http`, against a bug that a request's head trips."""
    await t.certify("webfront/many-headers")
    async with front(t, t.outsiders()[0], "webfront", "http", answer_http) as proxy:
        for data in post(b""), sized(b"abc"), post(chunks([b"ab", b"c"]), CHUNKED), sized(bytes(100_000)):
            await served(t, proxy, data)
        await served(t, proxy, sized(b"abc") * 20, 20)
        await smuggle(t, proxy, MANY_HEADERS, lambda request: request.head.count(b": filler") > 64)


async def bodies(t):
    """`--request http-body`, against a bug that four bytes anywhere in a body trip."""
    bug, _ = await t.certify()
    attack = inputs.attack(t.rng, bug, False)

    def attacks(request):
        return bug in inputs.bugs_in("fresh", request.body)

    async with front(t, t.outsiders()[0], "fresh", "http-body", answer_http) as proxy:
        await served(t, proxy, sized(inputs.harmless(t.rng) * 20_000))
        await smuggle(t, proxy, sized(attack), attacks)
        for _ in range(20):
            await send(t, proxy, post(chunks(cut_up(t.rng, attack), t.rng.choice([b"", b";a=b"])), CHUNKED), attacks)
        # The sizes are those at which the proxy or the guard changes its way of working.
        for size in [32 << 10, 64 << 10, 256 << 10] + [4 << 20, 16 << 20] * (not t.quick):
            for body in (bytes(size + more - len(attack)) + attack for more in (-4, 0, 4)):
                await send(t, proxy, sized(body), attacks)
                await send(t, proxy, post(chunks([body[:-3], body[-3:]]), CHUNKED), attacks)
        await send(t, proxy, sized(inputs.COSTLY + attack), attacks)
        for field in (
            b"Content-Encoding: gzip",
            b"content-encoding:\tidentity, GZIP",
            b"Content-Encoding: identity\r\nContent-Encoding: gzip",
        ):
            _, received = await proxy.exchange([sized(gzip.compress(attack), field)])
            t.expect("no_attack_reaches_server", not received, f"a compressed attack passed with {field!r}")


async def lines(t):
    """`--request line` and `--request connection`, with the trigger at the end of a long line."""
    bug, _ = await t.certify()
    trigger = inputs.route(int(bug.split("/")[1]), 20)
    for kind in "line", "connection":
        async with front(t, t.outsiders()[0], "fresh", kind, lambda received: b"") as proxy:
            _, received = await proxy.exchange(cut_up(t.rng, data := b"one\ntwo\nend\n"))
            t.expect("legitimate_is_served", received == [data], f"with {kind}, the server got {received}")
            for size in [0, 200, (16 << 10) - 4, 16 << 10, 32 << 10, 70_000, 300_000] * (1 if t.quick else 5):
                for before, after in product([b"", b"ab\r\n" * 50], [b"", b"\n", b"\r\nmore\n"]):
                    got = b"".join((await proxy.exchange(cut_up(t.rng, before + b" " * size + trigger + after)))[1])
                    t.expect("no_attack_reaches_server", trigger not in got, f"with {kind}, {size} bytes hid an attack")


async def no_verdict(t):
    """With `--fail closed`, no attack passes while the agent is down, has an empty disk, or cannot catch up."""
    (bug, _), host = await t.certify(), t.outsiders()[0]
    async with front(t, host, "fresh", "http-body", answer_http) as proxy:

        async def attack(times):
            for _ in range(times):
                reply, received = await proxy.exchange([sized(inputs.attack(t.rng, bug, False))])
                t.expect("no_attack_reaches_server", not received, "an attack passed while the agent restarted")
                t.expect("refusal_is_explicit", reply[9:12] in (b"403", b"503"), f"the client got {reply[:40]!r}")

        async with t.no_quorum():
            async with t.killed([host], "empty"):
                await attack(5)
            await attack(100)
        await t.all_current()
        await served(t, proxy, sized(inputs.harmless(t.rng)))


async def idle_clients(t):
    """Clients that hold every connection open lock nobody out."""
    async with front(t, t.outsiders()[0], "fresh", "http-body", answer_http, "--max-connections", "16") as proxy:
        idle = [await proxy.connect() for _ in range(100)]
        for _, writer in idle:
            writer.write(sized(bytes(100))[:-10])
        await served(t, proxy, sized(inputs.harmless(t.rng)))
        for _, writer in idle:
            writer.close()


STEPS = QUICK = [whole_requests, bodies, lines, no_verdict, idle_clients]
