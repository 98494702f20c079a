"""DNS queries, and variants of the bugs in bugs.patch."""
from random import Random

from words import too_long, word

A, PTR, MX, TXT, AAAA, SRV, OPT = 1, 12, 15, 16, 28, 33, 41
HOSTS = 200
REVERSE_FITS, TEXT_FITS, COOKIE_FITS, NAME_MAX = 75, 99, 60, 240


def query(number: int, name: bytes, kind: int, cookie: bytes = b"") -> bytes:
    header = b"".join(field.to_bytes(2) for field in (number, 0x0100, 1, 0, 0, bool(cookie)))
    labels = b"".join(bytes([len(label)]) + label for label in [*name.split(b"."), b""])
    fields = (OPT, 1232, 0, 0, len(cookie) + 4, 10, len(cookie))
    options = b"\0" + b"".join(field.to_bytes(2) for field in fields) + cookie if cookie else b""
    return header + labels + kind.to_bytes(2) + b"\0\1" + options


def dotted(rng: Random, text: bytes) -> bytes:
    """A name of the same length, with labels that are short enough."""
    name, step = bytearray(text), rng.randint(4, 60)
    for at in range(step, len(name) - 1, step):
        name[at] = ord(".")
    return bytes(name)


def ask(rng: Random, text: bytes, kind: int, cookie: bytes = b"") -> bytes:
    return query(rng.randrange(65536), text if b"." in text else dotted(rng, text), kind, cookie)


def legitimate(rng: Random, sites: int) -> bytes:
    name, kind = rng.choice([
        (b"host%d.example" % rng.randrange(2 * HOSTS), rng.choice([A, AAAA, MX, TXT, SRV])),
        (b"%d.2.0.192.in-addr.arpa" % rng.randrange(256), PTR),
        (word(rng, 1, NAME_MAX), rng.choice([A, AAAA])),
        (word(rng, REVERSE_FITS - 9, REVERSE_FITS), PTR),
        (word(rng, TEXT_FITS - 9, TEXT_FITS), TXT),
    ])
    return ask(rng, name, kind, rng.choice([b"", word(rng, 8, COOKIE_FITS)]))


BUGS = {
    "long-reverse-name": lambda rng, sites: ask(rng, too_long(rng, REVERSE_FITS, NAME_MAX), PTR),
    "long-text-name": lambda rng, sites: ask(rng, too_long(rng, TEXT_FITS, NAME_MAX), TXT),
    "long-options": lambda rng, sites: ask(rng, word(rng, 1, 60), A, too_long(rng, COOKIE_FITS, 900)),
}
