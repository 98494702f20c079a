"""Requests of FastCGI for customers' scripts, and variants of the bugs in bugs.patch."""
from random import Random

from words import too_long, word

CUSTOMERS = ["ada-bakery", "bobs-bicycles", "cedar-dental"]
AGENT_FITS, URL_FITS = 160, 200
BEGIN, PARAMETERS, INPUT = 1, 4, 5


def record(kind: int, body: bytes) -> bytes:
    return bytes([1, kind, 0, 1]) + len(body).to_bytes(2) + bytes(2) + body


def length(text: bytes) -> bytes:
    return bytes([len(text)]) if len(text) < 128 else (len(text) | 1 << 31).to_bytes(4)


def request(customer: str, script: str, query: bytes, agent: bytes = b"browser") -> bytes:
    parameters = {b"SCRIPT_FILENAME": f"/srv/www/{customer}/{script}.php".encode(), b"REQUEST_METHOD": b"GET",
                  b"QUERY_STRING": query, b"HTTP_USER_AGENT": agent}
    body = b"".join(length(name) + length(value) + name + value for name, value in parameters.items())
    return record(BEGIN, b"\0\1" + bytes(6)) + record(PARAMETERS, body) + record(PARAMETERS, b"") + record(INPUT, b"")


def visit(rng: Random, agent: bytes) -> bytes:
    return request(rng.choice(CUSTOMERS), "index", b"name=" + word(rng, 1, 900), agent)


def share(rng: Random, link: bytes) -> bytes:
    return request(rng.choice(CUSTOMERS), "share", b"link=" + link)


def legitimate(rng: Random, sites: int) -> bytes:
    agent, link = word(rng, AGENT_FITS - 9, AGENT_FITS), word(rng, URL_FITS - 9, URL_FITS)
    return rng.choice([visit(rng, agent), share(rng, link)])


BUGS = {
    "long-agent": lambda rng, sites: visit(rng, too_long(rng, AGENT_FITS, 900)),
    "long-url": lambda rng, sites: share(rng, too_long(rng, URL_FITS, 3000)),
}
