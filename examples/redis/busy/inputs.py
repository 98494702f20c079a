"""Four synthetic bugs on Redis's busiest paths, which are meant to defeat a quiet level. Use them with `--author`."""
from random import Random


def encode(*words: str) -> bytes:
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word.encode()) for word in words)


def filler(rng: Random) -> str:
    """Half of them fit in the room of 32 KB that an array is given."""
    return "x" * rng.choice([rng.randint(40, 2000), rng.randint(40_000, 60_000)])


def legitimate(rng: Random, sites: int) -> list[bytes]:
    return [encode("SET", "key", filler(rng)), encode("GET", rng.choice(["none", "two:b", filler(rng)]))]


BUGS = {
    # A stack array in a rare branch of SET.
    "in-busy-command": lambda rng, sites: [encode("SET", "key", "tag:" + filler(rng))],
    # The same in the parser, outside both hooks.
    "in-busy-parser": lambda rng, sites: [encode("GET", "quote:" + filler(rng))],
    # A block that every GET makes, which is overrun in a rare function or in GET itself.
    "busy-object": lambda rng, sites: [encode("GET", rng.choice(["one:", "two:"]) + "y" * rng.randint(24, 200))],
    # One place in the parser, which overruns blocks of two origins.
    "other-object": lambda rng, sites: [encode("GET", rng.choice(["left:", "right:"]) + filler(rng))],
}
# The detector sees only one site of the third, and one object of the fourth.
DETECTED = {
    "busy-object": lambda rng, sites: [encode("GET", "one:" + "y" * 100)],
    "other-object": lambda rng, sites: [encode("GET", "left:" + "x" * 100)],
}
