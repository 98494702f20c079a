"""DNS queries, and variants of the bugs in bugs.patch."""
from random import Random

from dns_queries import AAAA, HOSTS, KEY_TAGS, MX, NAME_MAX, SRV, TXT, A, ask
from words import too_long, word

# On the wire, a name under `example` is ten bytes longer than its own labels.
TEXT_FITS, TAGS_FIT = 90, 32


def in_zone(text: bytes) -> bytes:
    labels = bytearray(text)
    labels[40:-1:40] = b"." * len(labels[40:-1:40])
    return bytes(labels) + b".example"


def with_tags(rng: Random, count: int) -> bytes:
    return bytes(ask(rng, in_zone(word(rng, 1, 30)), A, rng.randbytes(2 * count), KEY_TAGS))


def legitimate(rng: Random, sites: int) -> bytes:
    return rng.choice([
        ask(rng, b"host%d.example" % rng.randrange(2 * HOSTS), rng.choice([A, AAAA, MX, TXT, SRV])),
        ask(rng, in_zone(word(rng, 1, NAME_MAX)), A, word(rng, 8, 8)),
        ask(rng, in_zone(word(rng, TEXT_FITS - 9, TEXT_FITS)), TXT),
        with_tags(rng, rng.randint(TAGS_FIT - 4, TAGS_FIT)),
    ])


BUGS = {
    "long-text-name": lambda rng, sites: ask(rng, in_zone(too_long(rng, TEXT_FITS, NAME_MAX)), TXT),
    "many-key-tags": lambda rng, sites: with_tags(rng, rng.randint(TAGS_FIT + 1, 200)),
}
