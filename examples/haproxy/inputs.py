"""Requests for HAProxy's back end, and variants of the bugs in bugs.patch."""
from random import Random

from words import too_long, word

TARGET_FITS, LOCATION_FITS = 126, 255


def request(rng: Random, target: bytes, body: bytes = b"") -> bytes:
    headers = [b"Host: %s.example" % word(rng, 1, 20), b"Accept: */*"]
    headers += [b"Cookie: session=" + word(rng, 8, 900)] * rng.randrange(2)
    headers += [b"Content-Length: %d" % len(body)] * bool(body)
    rng.shuffle(headers)
    return b"\r\n".join([b"%s %s HTTP/1.1" % (b"POST" if body else b"GET", target), *headers, b"", body])


def legitimate(rng: Random, sites: int) -> bytes:
    return rng.choice([
        request(rng, b"/" + word(rng, 0, TARGET_FITS)),
        request(rng, b"/" + word(rng, TARGET_FITS - 9, TARGET_FITS), word(rng, 1, rng.choice([100, 20_000]))),
        request(rng, b"/api/leave", word(rng, 1, LOCATION_FITS - 1)),
        request(rng, b"/health"),
    ])


BUGS = {
    "long-target": lambda rng, sites: request(rng, b"/" + too_long(rng, TARGET_FITS, 3000)),
    "long-location": lambda rng, sites: request(rng, b"/api/leave", too_long(rng, LOCATION_FITS, 3000)),
}
