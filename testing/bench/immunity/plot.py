#!/usr/bin/env python3
"""Draws journal/runs/immunity.svg from results.csv, and prints its figures.

Each row of results.csv is one scenario at 40,000 hosts, from journal/runs/benchmark-history.md. Where a scenario was run several times,
each cell holds the worst value of any run. An empty cell was not recorded. Needs matplotlib 3.7 or later.
"""
import csv, pathlib

import matplotlib.pyplot as plt

HERE = pathlib.Path(__file__).resolve().parent
KEPT, BROKEN, MEDIAN, INK = "#74c3b2", "#c8402f", "#0b5c4d", "#1f2430"
# The title, the columns of the worst and the median time, and the promise in ms.
PANELS = [
    ("Signature confirmed", "confirm_worst_ms", None, 1000),
    ("Last healthy host protected", "last_host_worst_ms", "last_host_median_ms", 2000),
]
# An axis ends at this multiple of its promise. A longer bar is cut off there, and its label gives the true time.
AXIS_END = 1.3


def draw(panel, rows, title, worst_column, median_column, promise):
    end = AXIS_END * promise
    for y, row in enumerate(rows):
        worst = int(row[worst_column])
        panel.barh(y, min(worst, end), 0.68, color=BROKEN if worst > promise else KEPT)
        label = f"{worst:,} ms" + " →" * (worst > end)
        if worst > 0.75 * promise:
            colour = "white" if worst > promise else INK
            panel.annotate(label, (min(worst, end), y), (-4, 0), textcoords="offset points", ha="right", va="center", color=colour)
        else:
            panel.annotate(label, (worst, y), (4, 0), textcoords="offset points", va="center")
        if row.get(median_column):
            panel.vlines(int(row[median_column]), y - 0.34, y + 0.34, color=MEDIAN, lw=2)
    panel.axvline(promise, color=INK, ls="--", lw=1, zorder=0)
    panel.set_xticks([0, promise / 2, promise], ["0", f"{promise / 2000:g} s", f"{promise / 1000:g} s: the promise"])
    panel.set_xlim(0, end)
    panel.set_title(title, loc="left", weight="bold", size=10)
    panel.spines[["top", "right"]].set_visible(False)
    panel.tick_params(left=False)


def cell(text, promise):
    if not text:
        return "not recorded"
    return f"**{int(text):,} ms**" if int(text) > promise else f"{int(text):,} ms"


rows = list(csv.DictReader(open(HERE / "results.csv")))

plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "cordon", "font.size": 9, "text.color": INK})
figure, panels = plt.subplots(1, 2, figsize=(10, 3.1), layout="constrained", sharey=True, width_ratios=[2, 3])
for panel, columns in zip(panels, PANELS):
    draw(panel, rows, *columns)
panels[0].set_yticks(range(len(rows)), [row["faults"] for row in rows])
panels[0].invert_yaxis()
figure.supxlabel("Time from the first detection, at 40,000 hosts. A bar is the slowest outbreak, and a dark tick is the median.", size=9)
figure.savefig(HERE.parents[2] / "journal/runs/immunity.svg", metadata={"Date": None})

print("| Faults | Outbreaks | Confirmed: worst | Last healthy host: median | Last healthy host: worst |\n|---|---|---|---|---|")
for row in rows:
    times = cell(row["confirm_worst_ms"], 1000), cell(row["last_host_median_ms"], 2000), cell(row["last_host_worst_ms"], 2000)
    print("|", " | ".join([row["faults"], row["outbreaks"], *times]), "|")
