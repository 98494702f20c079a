"""DNS queries, and a client that makes them."""
import itertools
import re
from random import Random

import prepare
from clients import Exchanges

A, PTR, MX, TXT, AAAA, SRV, OPT = 1, 12, 15, 16, 28, 33, 41
COOKIE, KEY_TAGS = 10, 14
HOSTS, NAME_MAX = 200, 240


def query(number: int, name: bytes, kind: int, option: bytes = b"", code: int = COOKIE) -> bytes:
    header = b"".join(field.to_bytes(2) for field in (number, 0x0100, 1, 0, 0, bool(option)))
    labels = b"".join(bytes([len(label)]) + label for label in [*name.split(b"."), b""])
    fields = (OPT, 1232, 0, 0, len(option) + 4, code, len(option))
    options = b"\0" + b"".join(field.to_bytes(2) for field in fields) + option if option else b""
    return header + labels + kind.to_bytes(2) + b"\0\1" + options


def dotted(rng: Random, text: bytes) -> bytes:
    """A name of the same length, with labels that are short enough."""
    name, step = bytearray(text), rng.randint(4, 60)
    for at in range(step, len(name) - 1, step):
        name[at] = ord(".")
    return bytes(name)


def ask(rng: Random, text: bytes, kind: int, option: bytes = b"", code: int = COOKIE) -> bytes:
    return query(rng.randrange(65536), text if b"." in text else dotted(rng, text), kind, option, code)


def bystander(example: prepare.Example, name: str) -> Exchanges:
    for count in itertools.count():
        host, number = count % HOSTS, count % 65536
        answered = re.escape(number.to_bytes(2)) + rb"\x85[\0\x80]\0\x01\0\x01.*"
        yield query(number, b"host%d.example" % host, A), bytes([0, 4, 192, 0, 2, host]), answered
