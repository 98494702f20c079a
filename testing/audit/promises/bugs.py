"""Which rows of docs/promises.md the open bugs break. The journal says which bugs are open."""

import re

from plan import SERVICES

# A bug with no id goes by the name of its file in the journal. A line for a bug that is fixed has no effect.
ROWS_OF = {
    "agent-4": "D35",
    "agent-11": "D55",
    "agent-25": "D6",
    "agent-37": "B4",
    "agent-38": "D35",
    "checks-1": "D2",
    "checks-2": "D2",
    "checks-3": "D2 S1",
    "checks-4": "D2",
    "checks-5": "D2",
    "checks-6": "S1",
    "committee-9": "B15 D45",
    "committee-11": "D3 D26",
    "committee-14": "D17",
    "committee-22": "B7 B8 D1 D17 D45",
    "contain-1": "B4 S3 S4",
    "crowded-1": "B8 B9 D28",
    "ledger-3": "B15 D40",
    "ledger-4": "B9",
    "network-5": "B9",
    "network-6": "B7 B8 B12 D45",
    "network-7": "D1 D45",
    "network-9": "B15 D1",
    "network-10": "B7 D1 D17 D45",
    "network-13": "D3 D26",
    "network-21": "B7 B8 D1 D45",
    "network-30": "D1 D45",
    "network-31": "D28 D31",
    "network-42": "D1 D17",
    "operator-4": "D37 D60 D61",
    "operator-9": "D49",
    "operator-20": "D65",
    "operator-21": "D69",
    "operator-24": "D55",
    "operator-29": "D61",
    "operator-40": "D65",
    "outside-5": "B9",
    "outside-6": "B8 D1 D17 D45",
    "outside-7": "B7 B8 B15 D1 D17",
    "outside-8": "B7 B8 D1 D17",
    "outside-9": "B9",
    "outside-11": "D57",
    "outside-12": "D3 D30 D70",
    "outside-13": "B9 D23 D31 D72",
    "outside-20": "B7 B8 D1 D17",
    "outside-23": "B7 B8 B9 B10 D1 D17 D23",
    "outside-26": "D56",
    "outside-27": "B7 B8 B9 D1 D17 D28 D37",
    "outside-28": "D1 D17",
    "network-43": "D30",
    "sandbox-4": "D2 D10 D70",
    "sandbox-7": "D2 D70",
    "sandbox-11": "D2",
    "sandbox-21": "B4",
    "sandbox-22": "D2",
    "sandbox-23": "B2 B4 D2 D10",
    "sandbox-28": "D2",
    "sandbox-25": "D2 D70",
    "servers-2": "D2 D10 D70",
    "servers-4": "D2 D9 D70",
    "servers-9": "D2 D10 D70",
    "servers-10": "B4",
    "sidecar-2": "S1 S5",
    "storage-18": "D19 D52",
}


def still_open():
    """Gives the journal's file for each bug whose `Ids:` line says anything but `Fixed`."""
    found = {}
    for file in sorted((SERVICES.parent / "journal").glob("bug-*.md")):
        lines = " ".join(re.findall(r"^Ids: (.*)", file.read_text(), re.MULTILINE))
        if not (groups := re.findall(r"([a-z][^.]*)\. ([A-Z][^.]*)\.", lines)):
            raise SystemExit(f"{file} needs a line such as `Ids: agent-1. Open.`")
        for ids, state in groups:
            if not state.startswith("Fixed"):
                names = re.findall(r"[a-z]+-\d+", ids) or [file.stem.removeprefix("bug-")]
                found |= dict.fromkeys(names, file.name)
    return found
