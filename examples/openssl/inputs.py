"""ClientHellos for TLS 1.2 and 1.3, and variants of the bugs in bugs.patch."""
import string

P256_POINT = bytes.fromhex("046b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"
                           "4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5")
SUITES = [0x1301, 0x1302, 0x1303, 0xc02b, 0xc02c, 0xcca9, 0xc02f, 0xc009, 0x00ff]


def vector(width, content):
    return len(content).to_bytes(width) + content


def numbers(values):
    return b"".join(value.to_bytes(2) for value in values)


def word(rng, low, high):
    return "".join(rng.choices(string.ascii_letters, k=rng.randint(low, high))).encode()


def hello(rng, name=None, protocols=None):
    protocols = [*(protocols or [word(rng, 1, 50)] * rng.randrange(2)), b"h2", b"http/1.1"]
    rng.shuffle(protocols)
    extensions = {
        0: vector(2, b"\0" + vector(2, name or word(rng, 1, 120) + b".example")),
        10: vector(2, numbers([29, 23, 24])),
        11: vector(1, b"\0"),
        13: vector(2, numbers([0x0403, 0x0804, 0x0401, 0x0503])),
        16: vector(2, b"".join(vector(1, protocol) for protocol in protocols)),
    }
    optional = {5: b"\1\0\0\0\0", 21: bytes(rng.randrange(300)), 23: b"", 35: rng.randbytes(rng.choice([0, 160]))}
    extensions |= {kind: body for kind, body in optional.items() if rng.random() < 0.5}
    if rng.random() < 0.7:
        share = rng.choice([numbers([29]) + vector(2, rng.randbytes(32)), numbers([23]) + vector(2, P256_POINT), b""])
        extensions |= {43: vector(1, numbers([0x0304, 0x0303])), 45: vector(1, b"\1"), 51: vector(2, share)}
    listed = [numbers([kind]) + vector(2, body) for kind, body in extensions.items()]
    rng.shuffle(listed)
    suites = numbers(rng.sample(SUITES, rng.randint(7, len(SUITES))))
    body = (b"\3\3" + rng.randbytes(32) + vector(1, rng.randbytes(rng.choice([0, 32]))) + vector(2, suites)
            + vector(1, b"\0") + vector(2, b"".join(listed)))
    # A handshake message may be spread over several records.
    message = b"\1" + vector(3, body)
    step = rng.choice([16384, 16384, rng.randint(100, 300)])
    return [b"\x16\3\1" + vector(2, message[at:at + step]) for at in range(0, len(message), step)]


def legitimate(rng, sites):
    return hello(rng)


BUGS = {
    "long-name": lambda rng, sites: hello(rng, name=word(rng, 129, 255)),
    "many-protocols": lambda rng, sites: hello(rng, protocols=[word(rng, 26, 60) for _ in range(rng.randint(2, 9))]),
}
