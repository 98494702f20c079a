"""Random text for the generators of inputs."""
import random
import string


def word(rng: random.Random, shortest: int, longest: int) -> bytes:
    return "".join(rng.choices(string.ascii_lowercase + string.digits, k=rng.randint(shortest, longest))).encode()


def too_long(rng: random.Random, fits: int, longest: int) -> bytes:
    """A word of more than `fits` bytes, and half the time only just."""
    return word(rng, fits + 1, rng.choice([fits + 4, longest]))
