"""Which rows of docs/promises.md the open bugs break. The journal says which bugs are open."""

import re

from plan import SERVICES

# A bug with no id goes by the name of its file in the journal. A line for a bug that is fixed has no effect.
ROWS_OF = {
    "agent-37": "B4",
    "checks-6": "S1",
    "checks-20": "S1",
    "checks-21": "B4 S3",
    "committee-14": "D17",
    "contain-1": "B4 S3 S4",
    "contain-6": "S3 S4",
    "crowded-1": "B8 B9 D28",
    "network-5": "B9",
    "network-6": "B7 B8 B12 D45",
    "network-7": "D1 D45",
    "network-31": "D28 D31",
    "network-42": "D1 D17",
    "network-44": "D66",
    "outside-7": "B7 B8 B15 D1 D17",
    "outside-13": "B9 D23 D31",
    "outside-20": "B7 B8 D1 D17",
    "outside-23": "B7 B8 B9 B10 D1 D17 D23",
    "outside-27": "B7 B8 B9 B13 B15 D1 D17 D28 D37",
    "outside-28": "D1 D17",
    "replay-11": "S11",
    "sandbox-7": "D2",
    "sandbox-23": "B2 B4 D2 D10",
    "sandbox-25": "D2",
    "sandbox-28": "D2",
    "sandbox-41": "D2 S1",
    "sandbox-43": "B4 D2",
    "sandbox-44": "S1",
    "sidecar-2": "S1 S5 S12",
}


def still_open():
    """Gives the journal's file for each bug whose `Ids:` line says anything but `Fixed`."""
    found = {}
    for file in sorted((SERVICES.parent / "journal/bugs").glob("[a-z]*.md")):
        lines = " ".join(re.findall(r"^Ids: (.*)", file.read_text(), re.MULTILINE))
        if not (groups := re.findall(r"(none|(?:[a-z]+-\d+(?:, )?)+)\. ([A-Z][^.]*)\.", lines)):
            raise SystemExit(f"{file} needs a line such as `Ids: agent-1. Open.`")
        for ids, state in groups:
            if not state.startswith("Fixed"):
                names = re.findall(r"[a-z]+-\d+", ids) or [file.stem]
                found |= dict.fromkeys(names, file.name)
    return found
