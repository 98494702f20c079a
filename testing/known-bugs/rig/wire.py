"""Speaks for a host, with its keys and the audit's codecs. A case that uses this must follow docs/protocol.md."""

import asyncio
import os
import socket
import time

from codec import Secret, listed, number, report, sized
from link import Link, frames


def secret(file):
    return Secret(bytes.fromhex(file.read_text()))


def identity(host):
    return secret(host.keys / "identity.key")


def link_between(sender, receiver, key=None):
    return Link(sender.id, key or identity(sender), identity(receiver).link, receiver.address)


def bound(address, timeout=0.1):
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(address)
    udp.settimeout(timeout)
    return udp


def ask_as(sender, receiver, message, wanted, key=None):
    """The receiver's answer that starts with `wanted`, or nothing. The sender's agent must be down."""
    return asyncio.run(link_between(sender, receiver, key).ask(message, wanted, tries=3, at=sender.address)) or b""


def send_whole(link, udp, message):
    """Sends a message of any size, with no parity, and slowly enough that a socket's buffer loses little of it."""
    for index, frame in enumerate(frames(message)):
        link.send_frame(udp, frame)
        if index % 64 == 63:
            time.sleep(0.001)


def candidate(fleet, reporters, signature, data):
    """A candidate in which these hosts report that `data` trips the signature's bug."""
    seals = [number(host.id) + identity(host).seal(fleet.id(), report(signature, data)) for host in reporters]
    return signature + sized(data) + listed(seals)


def hang_read(host, peer):
    """Has `peer`, which is killed, ask the host for a module whose file is a pipe."""
    peer.kill()
    (folder := host.data / "modules").mkdir(exist_ok=True)
    if not (pipe := folder / f"{'ab' * 32}.module").exists():
        os.mkfifo(pipe)
    ask_as(peer, host, b"\x08" + b"\xab" * 32 + b"\0", b"\x09")
