"""Exploits that state their own length, so that Cordon cannot trim them before it sends them."""

from rig.services import bug

# This change makes `toy` ignore a request that does not begin with its length.
CHECKS_LENGTH = ("    sink = 0;", "    if (size < 4 || size != (data[1] << 16 | data[2] << 8 | data[3])) return 0;")


def untrimmable_bug(number, size):
    return size.to_bytes(4, "big") + bug(number).rjust(size - 4, b".")
