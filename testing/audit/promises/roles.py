"""Tells the hosts of a lab fleet to lie, by writing to its control block (testing/control-block).

The lab's hosts only tell the lies. What the correct hosts then do is recorded and judged here.
"""

import mmap
import struct

from codec import number

MAGIC, ROLES_VERSION, HEADER_WORDS, ROLE_WORDS, COUNTER_WORDS = b"cordonB1", 12, 64, 6, 8
TRAITORS = ["silent", "stall", "slow", "censor", "partial", "equivocate", "fake", "fork"]
JUNK = ["solo", "colluding", "costly", "poison", "mislabel", "forged"]
RELAYS = ["swallow", "false-height", "garbage"]
HONEST = b"\0"


def traitor(kind):
    return bytes([1, TRAITORS.index(kind)])


def straddler(bugs):
    """A traitor that splits each round with this range of the true bugs of `fresh`."""
    return b"\2" + number(bugs.start) + number(bugs.stop)


def junk(kind, rate, pending, flood, bug):
    """`flood` tells one flood from the next, and `bug` is the true one that `mislabel` sends under another name."""
    return bytes([3, JUNK.index(kind)]) + struct.pack("<d", rate) + b"".join(map(number, [pending, flood, bug, 1]))


def bad_relay(kind):
    return bytes([4, RELAYS.index(kind)])


class Roles:
    def __init__(self, lab, hosts):
        with open(lab / "control-block", "r+b") as file:
            self.bytes = memoryview(mmap.mmap(file.fileno(), 0))
        self.words, self.hosts = self.bytes.cast("Q"), hosts
        if self.bytes[:8] != MAGIC or len(self.words) != HEADER_WORDS + hosts * (1 + ROLE_WORDS + COUNTER_WORDS):
            raise RuntimeError("the control block has another layout: update roles.py")

    def give(self, roles):
        """A cell's first word is odd while the rest is being written."""
        for host, role in roles.items():
            cell = HEADER_WORDS + self.hosts + host * ROLE_WORDS
            self.words[cell] += 1
            self.bytes[8 * (cell + 1) : 8 * (cell + ROLE_WORDS)] = role.ljust(8 * (ROLE_WORDS - 1), b"\0")
            self.words[cell] += 1
        self.words[ROLES_VERSION] += 1

    def lies_told(self):
        """The junk reports and the other lies that all hosts have counted."""
        counters = self.words[HEADER_WORDS + self.hosts * (1 + ROLE_WORDS) :]
        return sum(counters[0::COUNTER_WORDS]) + sum(counters[3::COUNTER_WORDS])
