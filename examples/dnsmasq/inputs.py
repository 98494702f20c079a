"""DNS queries, and variants of the bugs in bugs.patch."""
from random import Random

from dns_queries import AAAA, HOSTS, MX, NAME_MAX, PTR, SRV, TXT, A, ask
from words import too_long, word

REVERSE_FITS, TEXT_FITS, COOKIE_FITS = 75, 99, 60


def legitimate(rng: Random, sites: int) -> bytes:
    name, kind = rng.choice([
        (b"host%d.example" % rng.randrange(2 * HOSTS), rng.choice([A, AAAA, MX, TXT, SRV])),
        (b"%d.2.0.192.in-addr.arpa" % rng.randrange(256), PTR),
        (word(rng, 1, NAME_MAX), rng.choice([A, AAAA])),
        (word(rng, REVERSE_FITS - 9, REVERSE_FITS), PTR),
        (word(rng, TEXT_FITS - 9, TEXT_FITS), TXT),
    ])
    return bytes(ask(rng, name, kind, rng.choice([b"", word(rng, 8, COOKIE_FITS)])))


BUGS = {
    "long-reverse-name": lambda rng, sites: ask(rng, too_long(rng, REVERSE_FITS, NAME_MAX), PTR),
    "long-text-name": lambda rng, sites: ask(rng, too_long(rng, TEXT_FITS, NAME_MAX), TXT),
    "long-options": lambda rng, sites: ask(rng, word(rng, 1, 60), A, too_long(rng, COOKIE_FITS, 900)),
}
