"""Checks a proof of ECVRF-EDWARDS25519-SHA512-TAI (RFC 9381), with which operators make a command's randomness."""

from hashlib import sha512

from codec import Invalid

P, ORDER = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
D, IDENTITY = -121665 * pow(121666, -1, P) % P, (0, 1)


def little(data):
    return int.from_bytes(data, "little")


def decode(data):
    """The point that these 32 bytes encode, or None (RFC 8032, section 5.1.3)."""
    sign, y = divmod(little(data), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    root = pow(square, (P + 3) // 8, P)
    roots = (x % P for it in (root, root * pow(2, (P - 1) // 4, P)) for x in (it, -it))
    return next(((x, y) for x in roots if y < P and x * x % P == square and x % 2 == sign), None)


def encode(point):
    return (point[1] | point[0] % 2 << 255).to_bytes(32, "little")


def add(a, b):
    t = D * a[0] * b[0] * a[1] * b[1] % P
    x, y = a[0] * b[1] + b[0] * a[1], a[1] * b[1] + a[0] * b[0]
    return x * pow(1 + t, -1, P) % P, y * pow(1 - t, -1, P) % P


def times(n, point):
    total = IDENTITY
    for bit in bin(n)[2:]:
        total = add(add(total, total), point) if bit == "1" else add(total, total)
    return total


def suite_hash(purpose, *parts):
    return sha512(bytes([3, purpose]) + b"".join(parts) + b"\0").digest()


def output(key, data, proof):
    """The first 32 bytes of the function's output. Raises unless the proof is valid."""
    y, gamma, c, s = decode(key), decode(proof[:32]), little(proof[32:48]), little(proof[48:])
    if y and gamma and s < ORDER and times(8, y) != IDENTITY:
        h = times(8, next(filter(None, (decode(suite_hash(1, key, data, bytes([n]))[:32]) for n in range(256)))))
        base = decode(b"\x58" + b"\x66" * 31)
        u, v = (add(times(s, a), times(c, (-b[0] % P, b[1]))) for a, b in ((base, y), (h, gamma)))
        if suite_hash(2, key, *map(encode, (h, gamma, u, v)))[:16] == proof[32:48]:
            return suite_hash(3, encode(times(8, gamma)))[:32]
    raise Invalid("an approver's randomness is not proved")
