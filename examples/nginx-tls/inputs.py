"""The plain example's requests, logins and uploads, and variants of the bugs in bugs.patch."""
from random import Random

import prepare
from words import too_long, word

plain = prepare.load(prepare.HERE / "nginx/inputs.py")
QUERY_FITS, NAME_FITS = 493, 86


def login(rng: Random, sites: int, query: bytes) -> bytes:
    return b"GET /api/login?%s HTTP/1.1\r\nHost: site%d.example\r\n\r\n" % (query, rng.randrange(sites))


def upload(rng: Random, sites: int, name: bytes) -> bytes:
    body = word(rng, 1, 3000)
    head = b"PUT /uploads/%s HTTP/1.1\r\nHost: site%d.example\r\n" % (name, rng.randrange(sites))
    return head + b"Content-Length: %d\r\n\r\n%s" % (len(body), body)


def legitimate(rng: Random, sites: int) -> bytes:
    usual: bytes = plain.legitimate(rng, sites)
    return rng.choice([usual, usual, login(rng, sites, word(rng, 1, QUERY_FITS)),
                       upload(rng, sites, word(rng, 1, NAME_FITS))])


BUGS = {
    "long-location": lambda rng, sites: login(rng, sites, too_long(rng, QUERY_FITS, 3000)),
    "long-upload-name": lambda rng, sites: upload(rng, sites, too_long(rng, NAME_FITS, 250)),
}
