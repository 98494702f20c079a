"""The service `tally`: its requests, the truth about them, and its builds."""

import shutil
from collections import namedtuple
from pathlib import Path

NAME, BUGS, KEYS, SLOTS = "tally", 128, 64, 17
KINDS = "heap", "stack", "global", "freed"
STORE, FILL, GLANCE, SKIM = range(4)
BEFORE, INSIDE, AFTER = "bia"
# A detector is shown only the first of these ways and indexes. The others are the unseen variants.
DETECTED, *VARIANTS = ((way, index) for way in (STORE, FILL) for index in range(SLOTS, SLOTS + 3))


class Request(namedtuple("Request", "order key number way index")):
    def __str__(self):
        return " ".join(map(str, self)) + "\n"


def label(number, way=STORE):
    """FILL misuses the same object at another place. A server that lacks the signature reports that as a new bug."""
    return f"{NAME}/{number}" + "/fill" * (way == FILL)


def kind(number):
    return KINDS[number % len(KINDS)]


def preparing(number):
    """A legitimate request, which leaves the connection with the stale pointer that a `freed` bug needs."""
    return Request(BEFORE, 0, number, STORE, 0)


def zipf(rng, among):
    return rng.choices(among, [1 / rank for rank in range(1, len(among) + 1)])[0]


async def build(fleet, name, optimisation):
    (folder := fleet.out / "services" / name).joinpath("benign").mkdir(parents=True)
    shutil.copy(Path(__file__).with_name("tally.c"), folder)
    (folder / "service.toml").write_text(f'name = "{NAME}"\ncommand = ["./{NAME}", "7000"]\n')
    glances = (Request(BEFORE, number % KEYS, number, GLANCE, SLOTS) for number in range(BUGS))
    (folder / "benign/glances").write_text("".join(map(str, glances)))
    await fleet.run("cc", optimisation, "-pthread", "-o", folder / NAME, folder / "tally.c", must=True)
    await fleet.run("service", "build", folder, must=True)
    return folder


async def names(fleet, numbers):
    requests = (Request(BEFORE, 0, number, way, SLOTS) for number in numbers for way in (STORE, FILL))
    attacks = {label(it.number, it.way): f"{preparing(it.number)}{it}".encode() for it in requests}
    return await fleet.name_bugs(NAME, attacks)
