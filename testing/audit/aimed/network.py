"""A stranger who records, replays and redirects datagrams, and takes addresses: "A stranger on the network" in the threat model.

The fleet with `--hostile` does the same at random, under load and faults.
"""

import asyncio
import base64
import os
from contextlib import suppress
from types import SimpleNamespace

from codec import H, digest, listed, number
from link import VERSION, Link

from aimed.enrolment import join, token, udp
from aimed.trial import ANY_FLEET

FLEET, CHECKS = {"hosts": 7}, ANY_FLEET
RECOVERY_QUERY, PRESENT, PULL, NOTICE_BYTES, QUERY_BYTES = b"\3\1", b"\4\1", b"\0\3\1", 42, 640


def recorded(link, message):
    """The datagram that carries this message, which is not sent."""
    made = []
    link.send(SimpleNamespace(sendto=lambda datagram, _: made.append(datagram)), message)
    return made[0]


async def answers(t, receiver, host):
    """All that has arrived on this socket by the time that the host has answered a later query."""
    await t.link(host).ask(RECOVERY_QUERY, PRESENT, tries=30)
    await asyncio.sleep(0.1)
    arrived = []
    with suppress(BlockingIOError):
        while True:
            arrived.append(receiver.recv(2048))
    return arrived


def as_liar(t, host):
    liar = t.plan.liars[0]
    return Link(liar, t.plan.secret("identity", liar), t.plan.roster.hosts[host].link, t.plan.address(host))


async def replays(t):
    """A host answers each datagram once, whatever comes in between."""
    for host in t.members()[0], t.outsiders()[0]:
        link = as_liar(t, host)

        async def many_others():
            for _ in range(300):
                link.send(own, b"\x0d\1")
                await asyncio.sleep(0.001)

        between = {"nothing": lambda: asyncio.sleep(0), "300 datagrams": many_others, "a power cut": t.power_cut}
        between |= {"a lost disk": lambda: t.restart([host], "empty"), "a rotation": lambda: t.must("rotate")}
        with udp(t.plan.address(t.plan.liars[0])[1]) as own:
            for what, happen in between.items():
                own.sendto(datagram := recorded(link, RECOVERY_QUERY), link.address)
                first = [link.open(answer) or b"" for answer in await answers(t, own, host)]
                await happen()
                await t.all_current()
                for _ in range(3):
                    own.sendto(datagram, link.address)
                again = [link.open(answer) or b"" for answer in await answers(t, own, host)]
                t.expect("complete", any(a.startswith(PRESENT) for a in first), "a liar's query got no answer at all")
                t.expect(
                    "accepted_once", not any(a.startswith(PRESENT) for a in again), f"a replay passed after {what}"
                )


async def redirected(t):
    """A datagram that is sent to another host, changed, or sent from another address gets the stranger nothing."""
    for _ in range(5):
        await t.certify()
    host, other = t.members()[:2]
    with udp() as stranger:
        link = as_liar(t, host)
        stranger.sendto(recorded(link, PULL), link.address)
        t.expect("nothing_amplified", not await answers(t, stranger, host), "a host's answer went to a stranger")
        link = t.link(host, 0)
        datagram = recorded(link, PULL)
        changed = [datagram[:at] + bytes([datagram[at] ^ 1]) + datagram[at + 1 :] for at in range(len(datagram))]
        for forged in changed + [datagram[:at] for at in range(len(datagram))] + [datagram + bytes(2000)]:
            stranger.sendto(forged, link.address)
        stranger.sendto(datagram, t.plan.address(other))
        t.expect("forgeries_dropped", not await answers(t, stranger, host), "a forged datagram was answered")
        # The stranger gets ahead of the operator with each of its datagrams, and cannot echo a challenge.
        sent = 0
        for _ in range(20):
            sent += stranger.sendto(recorded(link, PULL), link.address)
        got = sum(map(len, await answers(t, stranger, host)))
        t.expect(
            "nothing_amplified", got <= 3 * sent, f"{sent} bytes of an operator's brought {got} to another address"
        )
    t.expect("operator_is_served", await link.ask(PULL, b"\0\0", tries=30), "the operator could not pull afterwards")


async def diverted_echo(t):
    """The stranger passes a challenge on to the operator, and returns its echo from its own address."""
    host = t.members()[0]
    with udp() as stranger:
        link = t.link(host, 2)
        stranger.sendto(datagram := recorded(link, PULL), link.address)
        for answer in await answers(t, stranger, host):
            if (message := link.open(answer) or b"")[:1] == b"\x0c":
                echo = recorded(link, b"\x0d" + message[1:])
                with udp() as victim:
                    sent = victim.sendto(echo, link.address) + victim.sendto(recorded(link, PULL), link.address)
                    got = sum(map(len, await answers(t, victim, host)))
                t.expect("nothing_amplified", got <= 3 * sent, f"an echo for one address opened another to {got} bytes")
        t.covered(f"{len(datagram)} bytes were diverted")


def discovery_query(t, fleet):
    nonce = number(t.rng.getrandbits(60))
    return b"\x80" + nonce + H("cordon discovery", fleet, nonce) + b"\0" + os.urandom(32)


async def discovery(t):
    """Only one who knows the fleet's hash is answered, and never with more than it sent."""
    host, fleet = t.outsiders()[0], t.plan.roster.fleet
    with udp() as stranger:
        for query in discovery_query(t, fleet), discovery_query(t, bytes(32)).ljust(QUERY_BYTES, b"\0"):
            stranger.sendto(query, t.plan.address(host))
        t.expect("nothing_amplified", not await answers(t, stranger, host), "a short or false query was answered")
        stranger.sendto(discovery_query(t, fleet).ljust(QUERY_BYTES, b"\0"), t.plan.address(host))
        sizes = list(map(len, await answers(t, stranger, host)))
        t.expect("nothing_amplified", sum(sizes) <= QUERY_BYTES, f"a query brought answers of {sizes} bytes")
        t.expect("complete", sizes, "a sound discovery query got no answer")


def lie_about_joins(t, squatter, state):
    """Answers each discovery query that reaches this socket with this state, in a founder's name."""

    def answer():
        query, asker = squatter.recvfrom(2048)
        if query[:1] == b"\x80":
            nonce = query[1 : 2 + next(at for at, byte in enumerate(query[1:]) if byte < 128)]
            own = b"\0" + bytes([127, 0, 0, 1]) + number(squatter.getsockname()[1])
            head = b"\x82" + nonce + bytes([VERSION, 0])
            squatter.sendto(head + os.urandom(32) + listed([own] * 8) + b"\1" + state, asker)

    asyncio.get_running_loop().add_reader(squatter, answer)


async def squatted_addresses(t):
    """The stranger takes the addresses of hosts that are down, and tells a new host that it is enrolled, or refused."""
    states = {"enrolled": b"\2" + number(3) + t.plan.roster.fleet, "refused": b"\3\2no", "pending": b"\1"}
    for name, state in states.items():
        made, hosts = await token(t), t.outsiders()[:2]
        async with t.killed(hosts):
            squatters = [udp(t.plan.address(host)[1]) for host in hosts]
            for squatter in squatters:
                lie_about_joins(t, squatter, state)
            seeds = [word for host in hosts for word in ("--seed", "%s:%d" % t.plan.address(host))]
            host, said = await join(t, made, options=seeds)
            t.expect("join_ignores_strangers", host is not None, f"told that it was {name}, `cordon join` said: {said}")
            for squatter in squatters:
                asyncio.get_running_loop().remove_reader(squatter)
                squatter.close()
        await t.all_current()


async def changed_token(t):
    """A token whose fleet or addresses have been damaged enrols nobody."""
    raw = base64.urlsafe_b64decode((await token(t)).split(".")[1] + "==")[4:]
    raw = raw[:40] + bytes([raw[40] ^ 1]) + raw[41:]
    changed = "cordon1." + base64.urlsafe_b64encode(digest(raw)[:4] + raw).decode().rstrip("=")
    t.expect("only_live_tokens_admit", (await join(t, changed, timeout="2s"))[0] is None, "it joined another fleet")


STEPS = QUICK = [replays, redirected, diverted_echo, discovery, squatted_addresses, changed_token]
