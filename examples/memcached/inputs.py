"""Sessions in memcached's text protocol, and variants of the bugs in bugs.patch."""
from random import Random

from clients import From
from words import too_long, word

KEY_MAX, TOUCH_FITS, COUNTER_FITS, PENDING_FITS = 250, 100, 120, 79


def store(key: bytes, value: bytes, verb: bytes = b"set") -> bytes:
    return b"%s %s 0 0 %d\r\n%s\r\n" % (verb, key, len(value), value)


def touch(rng: Random, key: bytes) -> list[bytes]:
    return [store(key, word(rng, 1, 50))] * rng.randrange(2) + [b"touch %s %d\r\n" % (key, rng.randrange(999))]


def count(rng: Random, key: bytes) -> list[bytes]:
    return [store(key, b"7"), b"%s %s %d\r\n" % (rng.choice([b"incr", b"decr"]), key, rng.randrange(10**9))]


def delete(rng: Random, key: bytes) -> list[bytes]:
    return [store(key, word(rng, 1, 500)), b"delete %s%s\r\n" % (key, rng.choice([b"", b" noreply"]))]


def commands(rng: Random) -> list[bytes]:
    key, value = word(rng, 1, PENDING_FITS), word(rng, 0, rng.choice([100, 30_000]))
    return rng.choice([
        [store(key, value), store(key, value, rng.choice([b"add", b"replace", b"append", b"prepend"]))],
        [store(key, value), b"%s %s %s\r\n" % (rng.choice([b"get", b"gets", b"gat 60"]), key, word(rng, 1, KEY_MAX))],
        [b"ms %s %d T60\r\n%s\r\n" % (key, len(value), value), b"mg %s s v t k\r\n" % key, b"md %s\r\n" % key],
        [b"stats%s\r\n" % rng.choice([b"", b" items", b" slabs", b" settings", b" conns"])],
        [word(rng, 1, 20) + b"?\r\n"],
        touch(rng, word(rng, TOUCH_FITS - 9, TOUCH_FITS)),
        count(rng, word(rng, COUNTER_FITS - 9, COUNTER_FITS)),
        delete(rng, key),
    ])


def legitimate(rng: Random, sites: int) -> list[bytes]:
    return [message for _ in range(rng.randint(1, 5)) for message in commands(rng)]


def pending_key(rng: Random, sites: int) -> list[bytes]:
    """No single connection can trip this, since the first is in the middle of a command."""
    unfinished = store(too_long(rng, PENDING_FITS, KEY_MAX), word(rng, 10, 500))[:-rng.randint(1, 10)]
    return [unfinished, From(1, b"stats conns\r\n")]


BUGS = {
    "long-touch": lambda rng, sites: touch(rng, too_long(rng, TOUCH_FITS, KEY_MAX)),
    "long-counter": lambda rng, sites: count(rng, too_long(rng, COUNTER_FITS, KEY_MAX)),
    "stale-delete": lambda rng, sites: delete(rng, b"tmp:" + word(rng, 1, 70)),
    "pending-key": pending_key,
}
