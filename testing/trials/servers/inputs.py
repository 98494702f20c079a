"""Draws sessions for the servers. A session is a list of messages, and each message gets one line in reply."""
import string


def word(rng, low=4, high=12, letters=string.ascii_lowercase):
    return "".join(rng.choices(letters, k=rng.randint(low, high)))


def lines(*texts):
    return [text.encode() + b"\n" for text in texts]


def labels(rng, total):
    """A name whose labels, with their lengths, take `total` bytes."""
    name = b""
    while len(name) < total:
        size = min(rng.randint(1, 31), total - len(name) - 1)
        name += bytes([size]) + word(rng, size, size).encode()
    return name


def legitimate_store(rng, key):
    value, other = word(rng, 0, 90), key + "2"
    return lines(f"SET {key} {value}", f"APPEND {key} {word(rng, 0, len(value) + 31)}", f"GET {key}",
                 f"QUOTE x {word(rng, 0, 200, 'ab ' + chr(34))}", f"VOTE {rng.choice([0, 15, 20, -1])} 0",
                 f"SET {other} x", f"SEEK {other}", "CLEAR", "SEEK none", f"MOVE {key} {other}", f"GET {other}",
                 f"DEL {other}", f"COUNT {key}", f"DEL {key}")


def legitimate_board(rng, key):
    size = rng.randint(0, 63)
    return lines(*(f"POST {key} {word(rng, 1, 60)}" for _ in range(3)), f"REPLY {key} 1 {word(rng)}",
                 f"READ {key} {rng.randint(0, 5)}", f"POLL {key} {size}",
                 f"PICK {key} {rng.choice([0, size, size + 2])}",
                 f"UNHEX {word(rng, *rng.choice([(1, 48), (48, 48)])).encode().hex()}", "UNHEX zz", "STYLE on",
                 f"SAY {word(rng, 1, 90)}", f"GREET {word(rng, 1, 90)}", "STYLE off", "STYLE on", "SAY again")


def body(rng, size):
    return [f"DATA {size}\n".encode() + word(rng, size, size).encode()]


def legitimate_post(rng, _key):
    return lines(f"HELO {word(rng, *rng.choice([(1, 39), (39, 39)]))}", f"FROM {rng.randint(0, 999)} {word(rng)}",
                 f"RCPT {word(rng, 59, 59)}", f"RCPT {word(rng, 59, 80)}", f"RCPT {word(rng, 1, 9)}",
                 f"SUBJ {word(rng, 1, 50)}{word(rng, 0, 9, ' !1')}") + body(rng, rng.choice([0, 17, 255, 256]))


def legitimate_names(rng, _key):
    text = word(rng, 0, 200).encode()
    return [b"E" + bytes([rng.choice([len(text), len(text) // 2])]) + text, b"L" + labels(rng, rng.choice([9, 63, 64])),
            b"T" + rng.randbytes(rng.choice([1, 100, 255])),
            b"Z" + bytes([rng.choice([0, 31, 32]), rng.randrange(256)])]


def stale_parent(rng, key):
    posts = rng.choice([1, 2, 4, 8, 16])
    return lines(*(f"POST {key} {word(rng, 1, 60)}" for _ in range(posts)), f"REPLY {key} {rng.randrange(posts)} x")


def last_choice(rng, key):
    size = rng.randint(0, 63)
    return lines(f"POLL {key} {size}", f"PICK {key} {size + 1}")


LEGITIMATE = {"store": legitimate_store, "board": legitimate_board, "post": legitimate_post, "names": legitimate_names}
# The last message of each session trips the bug.
BUGS = {
    "store": {
        "long-suffix": lambda rng, key: lines(f"SET {key} {word(rng, 0, 30)}", f"APPEND {key} {word(rng, 70, 900)}"),
        "stale-cursor": lambda rng, key: lines(f"SET {key} {word(rng)}", f"SEEK {key}", f"DEL {key}",
                                               *[f"SET {key}2 {word(rng)}"] * rng.randint(0, 9), "CLEAR"),
        "pool-escape": lambda rng, key: lines(
            f"QUOTE x {word(rng, 0, 99)}{word(rng, 1, 40, chr(92))}{word(rng, 0, 9)}"),
        "high-vote": lambda rng, key: lines(f"VOTE {rng.randint(16, 19)} {rng.randint(1, 999)}"),
        "move-to-self": lambda rng, key: lines(f"SET {key} {word(rng, 1, 300)}", f"MOVE {key} {key}"),
    },
    "board": {
        "long-hex": lambda rng, key: lines(f"UNHEX {word(rng, 49, 400).encode().hex()}"),
        "last-choice": last_choice,
        "stale-parent": stale_parent,
        "stale-style": lambda rng, key: lines(
            "STYLE on", *["SAY x"] * rng.randint(0, 3), "STYLE off", f"SAY {word(rng)}"),
        "stale-view": lambda rng, key: lines(f"GREET @{word(rng, 1, 300)}"),
    },
    "post": {
        "long-host": lambda rng, key: lines(f"HELO {word(rng, 40, rng.choice([44, 400]))}"),
        "high-priority": lambda rng, key: lines(f"FROM {10 ** rng.randint(3, 17)} {word(rng, 1, 90)}"),
        "many-recipients": lambda rng, key: lines(*(f"RCPT {word(rng, 43, 59)}" for _ in range(3))),
        "long-body": lambda rng, key: body(rng, rng.randint(257, 1023)),
        "empty-subject": lambda rng, key: lines(f"SUBJ {word(rng, 0, 80, ' !1')}"),
    },
    "names": {
        "long-echo": lambda rng, key: [b"E" + bytes([rng.randint(41, 255)]) + word(rng, 0, 40).encode()],
        "long-name": lambda rng, key: [b"L" + labels(rng, rng.randint(65, 400))],
        "wrapped-size": lambda rng, key: [b"T" + rng.randbytes(rng.randint(257, 1400))],
        "signed-zone": lambda rng, key: [
            b"Z" + bytes([rng.randint(256 - rng.choice([4, 128]), 255), rng.randrange(256)])],
    },
}
