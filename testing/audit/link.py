"""Speaks the hosts' datagrams, as an operator or as an enrolled host."""

import asyncio
import ctypes
import os
import socket
import struct
import time

from blocks import read_block
from codec import Reader, number

OPERATOR = 2**32 - 1
VERSION, WHOLE_MAX, SHARD_MAX = 3, 1166, 1155
# How the frames begin that hold a pulse, a poll for one, a graft, a hashed pulse or a request for its ends.
PULSES = tuple(bytes([0, 0, kind]) for kind in (7, 8, 10, 12, 13))
sodium = ctypes.CDLL("libsodium.so.23")
sodium.sodium_init()


def box(step, size, *arguments):
    out = ctypes.create_string_buffer(size)
    failed = getattr(sodium, f"crypto_box_curve25519xchacha20poly1305_{step}")(out, *arguments)
    return None if failed else out.raw


def frames(message):
    """The frames that carry a message, with no parity."""
    if len(message) <= WHOLE_MAX:
        yield b"\0" + message
        return
    name, size = os.urandom(4), -(-len(message) // shard_count(len(message)))
    for index, at in enumerate(range(0, len(message), size)):
        head = b"\1" + name + struct.pack("<IHB", len(message), index // 32, index % 32)
        yield head + message[at : at + size].ljust(size, b"\0")


def shard_count(size):
    return -(-size // SHARD_MAX)


class Link:
    """One identity's link with one host."""

    def __init__(self, sender, secret, peer_key, address):
        self.sender, self.address = sender, address
        self.key = box("beforenm", 32, peer_key, secret.link_secret)
        self.timestamp, self.fragments = 0, {}

    def send(self, udp, message):
        for frame in frames(message):
            self.send_frame(udp, frame)

    def send_frame(self, udp, frame):
        self.timestamp = max(self.timestamp + 1, time.time_ns())
        header = struct.pack("<BI4sQ", VERSION, self.sender, os.urandom(4), self.timestamp)
        sealed = box("easy_afternm", len(frame) + 16, frame, ctypes.c_uint64(len(frame)), header + bytes(7), self.key)
        udp.sendto(header + sealed, self.address)

    def decrypt(self, datagram):
        nonce, sealed = datagram[:17] + bytes(7), datagram[17:]
        return box("open_easy_afternm", len(sealed) - 16, sealed, ctypes.c_uint64(len(sealed)), nonce, self.key)

    def open(self, datagram):
        """The message that this datagram completes, if any. Parity is ignored."""
        frame = self.decrypt(datagram)
        if not frame or frame[0] == 0:
            return frame and frame[1:]
        if frame[0] == 2:
            self.timestamp = max(self.timestamp, int.from_bytes(frame[1:], "little"))
            return None
        message_id, size, group, index = struct.unpack("<IIHB", frame[1:12])
        shards, needed = self.fragments.setdefault((message_id, size), {}), shard_count(size)
        if index >= min(32, needed - 32 * group):
            return None
        shards[32 * group + index] = frame[12:]
        return b"".join(shards[n] for n in range(needed))[:size] if len(shards) == needed else None

    async def ask(self, message, wanted, tries=5, at=("", 0)):
        """The first answer that starts with one of `wanted`, or None. A host is answered only `at` its roster address."""
        loop = asyncio.get_running_loop()
        with socket.socket(type=socket.SOCK_DGRAM) as udp:
            udp.bind(at)
            udp.setblocking(False)
            for _ in range(tries):
                self.fragments.clear()
                self.send(udp, message)
                try:
                    end = loop.time() + 1
                    while True:
                        datagram = await asyncio.wait_for(loop.sock_recv(udp, 2048), end - loop.time())
                        # Other hosts' datagrams, pulses and polls for them never stop, and are no part of an answer.
                        if not (frame := self.decrypt(datagram)) or frame.startswith(PULSES):
                            continue
                        answer, end = self.open(datagram) or b"", loop.time() + 1
                        if answer[:1] == b"\x0c":
                            self.send(udp, b"\x0d" + answer[1:])
                        elif answer.startswith(wanted):
                            return answer
                except TimeoutError:
                    pass

    async def newest_certificate(self):
        """The epoch and number of the host's newest certificate of confirmation, from its answer to a recovery query."""
        if answer := await self.ask(b"\3\1", b"\4\1"):
            r = Reader(answer[2:])
            _, _, epoch, _, _ = r.number(), r.number(), r.number(), r.take(7), r.number()
            return epoch, r.number()

    async def copying(self):
        """That field of the host's answer to a recovery query, or 1 if there is no answer."""
        if not (answer := await self.ask(b"\3\1", b"\4\1")):
            return 1
        r = Reader(answer[2:])
        # Three numbers, seven flags, two numbers and the flag `stalled` come first.
        return [r.number() for _ in range(14)][-1]

    async def pull(self, first):
        """Yields each block that the host has from this height on, as (height, bytes)."""
        more = True
        while more:
            answer = await self.ask(b"\0\3" + number(first), (b"\0\0" + number(first), b"\0\1"))
            if not answer or answer[1] == 1:
                return
            r = Reader(answer[2 + len(number(first)) :])
            for _, raw in r.listed(lambda: r.spanned(lambda: read_block(r))):
                yield first, raw
                first += 1
            more = r.byte()
