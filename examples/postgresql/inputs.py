"""Sessions of PostgreSQL's protocol, and variants of the bugs in bugs.patch."""
from random import Random

from words import too_long, word

USER, PASSWORD = b"shopkeeper", b"a-real-password-7f3k"
APPLICATION_FITS, TEXT_FITS = 95, 200


def message(kind: bytes, body: bytes) -> bytes:
    return kind + (len(body) + 4).to_bytes(4) + body


def login(user: bytes, password: bytes, application: bytes) -> list[bytes]:
    fields = [b"user", user, b"database", b"postgres", b"application_name", application, b"", b""]
    return [message(b"", b"\0\3\0\0" + b"\0".join(fields)), message(b"p", password + b"\0")]


def query(text: bytes) -> bytes:
    return message(b"Q", text + b"\0")


def session(application: bytes, *queries: bytes) -> list[bytes]:
    return [*login(USER, PASSWORD, application), *map(query, queries), message(b"X", b"")]


def reversal(rng: Random, text: bytes) -> list[bytes]:
    form = rng.choice([b"select reverse('%s')", b"select upper(reverse('%s')), 1", b"values (reverse('%s'))"])
    return session(word(rng, 1, 20), *[b"set timezone = 'UTC'"] * rng.randrange(2), form % text)


def legitimate(rng: Random, sites: int) -> list[bytes]:
    return rng.choice([
        session(word(rng, APPLICATION_FITS - 9, APPLICATION_FITS), b"select count(*) from pg_class"),
        session(word(rng, 1, 20), b"select md5('%s') from generate_series(1, 9)" % word(rng, 1, 900)),
        reversal(rng, word(rng, TEXT_FITS - 9, TEXT_FITS)),
    ])


BUGS = {
    "long-application": lambda rng, sites: session(too_long(rng, APPLICATION_FITS, 900), b"select 1"),
    "long-reversal": lambda rng, sites: reversal(rng, too_long(rng, TEXT_FITS, 3000)),
}
