"""Half-aggregated seals, by "Aggregates" in docs/protocol.md, on libsodium's arithmetic.

Run as a program, this prints docs/aggregate-vector.txt.
"""

from collections.abc import Sequence
from functools import reduce
from hashlib import sha512

from codec import H, listed, number
from nacl import bindings, exceptions
from nacl.signing import SigningKey
from vrf import ORDER

# A key, the digest that it has sealed, and the seal's R.
Part = tuple[bytes, bytes, bytes]


def weights(parts: Sequence[Part]) -> list[int]:
    sealed, commitments = [key + digest for key, digest, _ in parts], [r for _, _, r in parts]
    seed = H("cordon aggregate", listed(sealed), listed(commitments))
    return [int.from_bytes(H("cordon weight", seed, number(place))[:16], "little") for place in range(len(parts))]


def scalar(value: int) -> bytes:
    return (value % ORDER).to_bytes(32, "little")


def is_valid(parts: Sequence[Part], total: bytes) -> bool:
    """libsodium also refuses points outside the large subgroup, which no correct member makes."""
    terms = []
    for weight, (key, digest, r) in zip(weights(parts), parts, strict=True):
        challenge = int.from_bytes(sha512(r + key + digest).digest(), "little")
        terms += [(scalar(weight), r), (scalar(weight * challenge), key)]
    try:
        points = [bindings.crypto_scalarmult_ed25519_noclamp(factor, point) for factor, point in terms]
        expected = bindings.crypto_scalarmult_ed25519_base_noclamp(total)
    except exceptions.RuntimeError:
        return False
    is_equal: bool = reduce(bindings.crypto_core_ed25519_add, points) == expected
    return is_equal and int.from_bytes(total, "little") < ORDER


def print_vector() -> None:
    parts: list[Part] = []
    scalars = []
    for seed in range(21):
        key, digest = SigningKey(bytes([seed]) * 32), bytes([seed % 3]) * 32
        seal = key.sign(digest).signature
        parts.append((bytes(key.verify_key), digest, seal[:32]))
        scalars.append(int.from_bytes(seal[32:], "little"))
        print("seal", *(word.hex() for word in (*parts[-1], seal[32:])))
    total = scalar(sum(weight * it for weight, it in zip(weights(parts), scalars, strict=True)))
    assert is_valid(parts, total) and not is_valid(parts[::-1], total)
    print("sum", total.hex())


if __name__ == "__main__":
    print_vector()
