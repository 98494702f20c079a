"""Writes the results of a run, and the open bugs, into the tables of docs/promises.md. It changes no promise."""

import json
import re
import subprocess
from collections import Counter
from functools import partial, reduce

from plan import SERVICES

from promises import bugs

PAGE = SERVICES.parent / "docs/promises.md"
SUMMARY = re.compile(r"^Of the \d+ rows, .*", re.MULTILINE)
SEEN_BROKEN, OPEN_BUG = "**Seen to break**", "**Broken by an open bug**"
# The first words of a row's latest check, for each result.
WORDS = {"BROKEN": "Breached at {}", "doubtful": "Late at {}", "held": "Held at {}"}
# The rows that promise more than any part checks.
PARTLY_CHECKED = "S6 D12 D13 D19 D38 D51 D54 D56 D60 D62 D64 D66 D80 D81 D82 D83".split()


def commit():
    line = ["git", "rev-parse", "--short=8", "HEAD"]
    return subprocess.run(line, cwd=SERVICES.parent, capture_output=True, text=True).stdout.strip() or "an unknown commit"


def latest_check(result, at):
    word, _, parts = result.partition(" in ")
    names = ", ".join(f"`{part.split()[0]}`" for part in parts.split(", ") if part)
    return WORDS[word].format(at) + (f", in {names}" if word != "held" else "")


def renewed(row, before, run):
    """A run of some of the parts cannot clear a breach that another part saw."""
    result, not_repeated = run["rows"][row], set(re.findall("`(.*?)`", before)) - set(run["parts"])
    if result == "not checked" or not_repeated and not result.startswith("BROKEN"):
        return before
    check = latest_check(result, run["commit"])
    return check.replace("Held", "Partly checked") if row in PARTLY_CHECKED else check


def status(check, open_bugs):
    if check.startswith("Breached"):
        return SEEN_BROKEN
    if open_bugs:
        return OPEN_BUG
    return "Holds" if check.startswith("Held") else "Unknown"


def write(folders):
    """A row that these runs did not check keeps its last result. With no runs, only the open bugs are renewed."""
    runs = [json.loads((folder / "rows.json").read_text()) for folder in folders]
    files, lines, seen = bugs.still_open(), PAGE.read_text().split("\n"), {}
    for n, line in enumerate(lines):
        if re.match(r"\| [BDS]\d+ \|", line):
            row, promise, before, _ = line[2:-2].split(" | ")
            named = [bug for bug, rows in bugs.ROWS_OF.items() if bug in files and row in rows.split()]
            check = reduce(partial(renewed, row), runs, before)
            lines[n] = "| " + " | ".join([row, promise, check, ", ".join(named) or "-"]) + " |"
            seen[row] = check, named
    PAGE.write_text(SUMMARY.sub(summary(seen), "\n".join(lines)))
    print(f"{PAGE}: {summary(seen)}")
    if unplaced := sorted(files.keys() - bugs.ROWS_OF.keys()):
        print(f"These open bugs have no rows: {', '.join(unplaced)}. Add them to promises/bugs.py, and run `page`.")
    return not unplaced


def summary(seen):
    count = Counter(status(*each) for each in seen.values())
    breached = [row for row, (check, _) in seen.items() if check.startswith("Breached")]
    unexplained = [row for row in breached if not seen[row][1]]
    words = f"Of the {len(seen)} rows, {count['Holds']} hold, {count['Unknown']} are unknown, and **{len(breached) + count[OPEN_BUG]} are broken**."
    words += " An open bug breaks a row in a case that this page's check may not try."
    words += f" The check itself broke {', '.join(breached)}." * bool(breached)
    return words + f" No open bug is known to explain the breach of {', '.join(unexplained)}." * bool(unexplained)
