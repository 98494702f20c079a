"""Each input is one option for the real client, which then logs in. These are variants of the bugs in bugs.patch."""
from random import Random

from words import too_long, word

USER_FITS, VALUE_FITS = 63, 127


def variable(rng: Random, value: bytes) -> bytes:
    return b"SetEnv %s=%s" % (rng.choice([b"LANG", b"LC_TIME", b"TEAM"]), value)


def legitimate(rng: Random, sites: int) -> bytes:
    return rng.choice([
        variable(rng, word(rng, VALUE_FITS - 9, VALUE_FITS)),
        b"User " + word(rng, USER_FITS - 9, USER_FITS),
        b"Ciphers " + rng.choice([b"aes128-ctr", b"aes256-gcm@openssh.com"]),
    ])


BUGS = {
    "long-user": lambda rng, sites: b"User " + too_long(rng, USER_FITS, 900),
    "long-variable": lambda rng, sites: variable(rng, too_long(rng, VALUE_FITS, 900)),
}
