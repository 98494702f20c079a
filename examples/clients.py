"""The clients of a protected server, over TCP, TLS, SMTP's STARTTLS, UDP, or a transport that its recipe has."""
import asyncio
import itertools
import re
import socket
import ssl
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import suppress
from typing import NamedTuple, Self

REPLY_TIMEOUT_S = 10
# A message may get no reply, so a client waits only this long before its next. Another connection waits longer, because
# nothing else keeps it from overtaking.
NEXT_MESSAGE_S, NEXT_CONNECTION_S = 0.003, 0.03
# The servers' certificates are throwaway ones, signed by themselves.
TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS.check_hostname, TLS.verify_mode = False, ssl.CERT_NONE

# Requests, the bytes that end each reply, and a pattern for it.
Exchanges = Iterator[tuple[bytes, bytes, bytes]]


class From(bytes):
    """A message on the input's connection with this number. Plain bytes go on connection 0."""

    connection: int

    def __new__(cls, connection: int, message: bytes) -> Self:
        made = super().__new__(cls, message)
        made.connection = connection
        return made


class Awaited(bytes):
    """A message after which the client sends nothing until the reply has had these bytes."""

    reply: bytes

    def __new__(cls, message: bytes, reply: bytes) -> Self:
        made = super().__new__(cls, message)
        made.reply = reply
        return made


def connection_of(message: bytes) -> int:
    return message.connection if isinstance(message, From) else 0


def pipelined(messages: list[bytes]) -> list[bytes]:
    """Joins the neighbouring messages of each connection."""
    runs = itertools.groupby(filter(None, messages), connection_of)
    return [From(number, b"".join(run)) for number, run in runs]


class Link(NamedTuple):
    reader: asyncio.StreamReader
    write: Callable[[bytes], None]
    transport: asyncio.BaseTransport


class Datagrams(asyncio.DatagramProtocol):
    def __init__(self) -> None:
        self.reader = asyncio.StreamReader()

    def datagram_received(self, data: bytes, _: object) -> None:
        self.reader.feed_data(data)

    def error_received(self, error: Exception) -> None:
        self.reader.set_exception(error)


class Endpoint(NamedTuple):
    transport: str | Callable[[int], Awaitable[Link]]
    port: int

    async def connect(self) -> Link:
        if callable(self.transport):
            return await self.transport(self.port)
        address = ("127.0.0.1", self.port)
        if self.transport == "udp":
            loop = asyncio.get_running_loop()
            sender, received = await loop.create_datagram_endpoint(Datagrams, None, address, family=socket.AF_INET)
            return Link(received.reader, sender.sendto, sender)
        reader, writer = await asyncio.open_connection(*address, ssl=TLS if self.transport == "tls" else None)
        if self.transport == "starttls":
            await start_tls(reader, writer)
        return Link(reader, writer.write, writer.transport)


async def start_tls(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    for command, code in (b"", b"220 "), (b"EHLO client.example\r\n", b"250 "), (b"STARTTLS\r\n", b"220 "):
        writer.write(command)
        while not (line := await reader.readline()).startswith(code):
            if not line:
                raise ConnectionResetError
    await writer.start_tls(TLS)


async def read_within(link: Link, seconds: float) -> bytes:
    try:
        return await asyncio.wait_for(link.reader.read(1 << 16), seconds)
    except TimeoutError:
        return b""


async def converse(endpoint: Endpoint, messages: list[bytes], linger_s: float) -> None:
    """Sends one input, and stays until the server has been quiet for `linger_s`. On TCP, it then awaits the end."""
    links: dict[int, Link] = {}
    last = None
    with suppress(OSError, EOFError):
        for message in messages:
            number = connection_of(message)
            if last is not None:
                await read_within(links[last], NEXT_MESSAGE_S if number == last else NEXT_CONNECTION_S)
            if number not in links:
                links[number] = await endpoint.connect()
            link, last = links[number], number
            link.write(message)
            if isinstance(message, Awaited):
                await asyncio.wait_for(link.reader.readuntil(message.reply), REPLY_TIMEOUT_S)
        while await read_within(link, linger_s):
            pass
        if isinstance(link.transport, asyncio.Transport) and endpoint.transport == "tcp":
            link.transport.write_eof()
            while await read_within(link, REPLY_TIMEOUT_S):
                pass
    for link in links.values():
        link.transport.close()


async def is_answered(endpoint: Endpoint, request: bytes, seconds: float) -> bool:
    with suppress(OSError):
        link = await endpoint.connect()
        try:
            link.write(request)
            return bool(await read_within(link, seconds))
        finally:
            link.transport.close()
    return False


async def bystand(endpoint: Endpoint, script: Callable[[str], Exchanges], times: Iterable[float],
                  patience_s: float = REPLY_TIMEOUT_S) -> Counter[str]:
    """Sends a request at each of the times, and counts the replies that are right, wrong and lost.

    It keeps its connection until the script ends or a request fails, and then starts afresh under a new name.
    """
    tally: Counter[str] = Counter()
    link = None
    exchanges: Exchanges = iter([])
    for due in times:
        await asyncio.sleep(due - time.monotonic())
        try:
            if not link or not (exchange := next(exchanges, None)):
                if link:
                    link.transport.close()
                link = await asyncio.wait_for(endpoint.connect(), REPLY_TIMEOUT_S)
                exchanges = script(f"{id(tally):x}-{time.time_ns()}")
                exchange = next(exchanges)
            request, ending, expected = exchange
            link.write(request)
            reply = await asyncio.wait_for(link.reader.readuntil(ending), patience_s)
            outcome = "right" if re.fullmatch(expected, reply, re.S) else "wrong"
        except (OSError, EOFError, asyncio.LimitOverrunError):
            outcome = "lost"
        tally[outcome] += 1
        if outcome != "right":
            exchanges = iter([])
    if link:
        link.transport.close()
    return tally
