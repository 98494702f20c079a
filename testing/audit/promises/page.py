"""Writes the results of a check, and the open bugs, into the tables of promises. It changes no promise."""

import json
import re
import subprocess
from collections import Counter
from pathlib import Path

from plan import SERVICES

from promises import bugs

PAGES = SERVICES.parent / "docs/promises.md", SERVICES.parent / "testing/audit/rows.md"
ROW = re.compile(r"^\| ([BDS]\d+) \| (.*) \| (.*) \| .* \|$", re.MULTILINE)
SUMMARY, CHECKED_AT = re.compile(r"^Of the \d+ rows, .*", re.MULTILINE), re.compile(r"The check ran at [0-9a-f, ]+\.")
# What a row's check says for each result, from the worst to the best.
WORDS = {"BROKEN": "Breached", "doubtful": "Late", "held": "Held"}
# The rows that promise more than any part checks.
PARTLY_CHECKED = "S6 D12 D13 D19 D38 D51 D54 D56 D60 D62 D64 D66 D80 D81 D82 D83".split()


def commit():
    line = ["git", "rev-parse", "--short=8", "HEAD"]
    return subprocess.run(line, cwd=SERVICES.parent, capture_output=True, text=True).stdout.strip() or "an unknown commit"


def promised() -> list[str]:
    return [row[1] for page in PAGES for row in ROW.finditer(page.read_text())]


def worst(row: str, results: list[str]) -> str:
    """A run that held clears no breach that another saw."""
    word = next((WORDS[word] for word in WORDS if any(it.startswith(word) for it in results)), "Not checked")
    return "Partly checked" if word == "Held" and row in PARTLY_CHECKED else word


def write(folders: list[Path]) -> bool:
    """The runs replace all earlier results. With no runs, only the open bugs are renewed."""
    runs = [json.loads((folder / "rows.json").read_text()) for folder in folders]
    files, seen = bugs.still_open(), {}

    def renewed(match: re.Match[str]) -> str:
        row, promise, check = match.groups()
        named = [bug for bug, rows in bugs.ROWS_OF.items() if bug in files and row in rows.split()]
        seen[row] = worst(row, [run["rows"][row] for run in runs]) if runs else check, named
        return f"| {row} | {promise} | {seen[row][0]} | {', '.join(named) or '-'} |"

    for page in PAGES:
        page.write_text(ROW.sub(renewed, page.read_text()))
    text, commits = PAGES[0].read_text(), ", ".join(sorted({run["commit"] for run in runs}))
    words = summary(seen, f"The check ran at {commits}." if runs else "".join(CHECKED_AT.findall(text)))
    PAGES[0].write_text(SUMMARY.sub(words, text))
    print(f"{PAGES[0]}: {words}")
    if unplaced := sorted(files.keys() - bugs.ROWS_OF.keys()):
        print(f"These open bugs have no rows: {', '.join(unplaced)}. Add them to promises/bugs.py, and run `page`.")
    return not unplaced


def status(check: str, open_bugs: list[str]) -> str:
    return "broken" if check == "Breached" or open_bugs else "holds" if check == "Held" else "unknown"


def summary(seen: dict[str, tuple[str, list[str]]], checked_at: str) -> str:
    count = Counter(status(*each) for each in seen.values())
    breached = [row for row, (check, _) in seen.items() if check == "Breached"]
    unexplained = [row for row in breached if not seen[row][1]]
    words = f"Of the {len(seen)} rows, {count['holds']} hold, {count['unknown']} are unknown, and **{count['broken']} are broken**. "
    words += checked_at + f" It breached {', '.join(breached)}." * bool(breached)
    return words + f" No open bug is known to explain the breach of {', '.join(unexplained)}." * bool(unexplained)
