#!/usr/bin/env python3
"""Draws journal/runs/worm.svg from infected.csv. Needs matplotlib (Debian: python3-matplotlib).

Given the folders of runs of testing/scenarios/worms/, it first makes infected.csv from their histories.
"""
import csv, json, pathlib, sys

import matplotlib.pyplot as plt

HERE = pathlib.Path(__file__).resolve().parent
PANELS = {
    "A worm that doubles every 8 s": {
        "undefended": "no defense",
        "one-in-1000": "0.1% detect",
        "one-in-100": "1% detect",
        "one-in-10": "10% detect",
    },
    "Faster worms, by the doubling that was set; 1% detect": {
        "doubling-10ms": "10 ms",
        "doubling-20ms": "20 ms",
        "doubling-50ms": "50 ms",
        "doubling-250ms": "250 ms",
    },
}


def rows(folder):
    """Yields a row each time that the number of infected hosts has grown by a tenth, and one at the end."""
    lines = [json.loads(line) for line in open(f"{folder}/history.jsonl")]
    run = next(line["run"] for line in lines if "run" in line)
    faults = [line for line in lines if line.get("fault", {}).get("kind") == "infected"]
    first = {}
    for line in sorted(faults, key=lambda line: line["t"]):
        first.update({host: line["t"] for host in line["fault"]["hosts"] if host not in first})
    times, shown = sorted(first.values()), 0
    for count, time in enumerate(times, 1):
        if count >= 1.1 * shown or count == len(times):
            shown = count
            yield run["scenario"], run["seed"], f"{(time - times[0]) / 1e6:.3f}", count


if sys.argv[1:]:
    with open(HERE / "infected.csv", "w") as file:
        table = [("scenario", "seed", "seconds", "infected")] + [row for run in sys.argv[1:] for row in rows(run)]
        csv.writer(file, lineterminator="\n").writerows(table)

curves = {}
for row in csv.DictReader(open(HERE / "infected.csv")):
    curve = curves.setdefault(row["scenario"], {}).setdefault(row["seed"], [])
    curve.append((float(row["seconds"]), int(row["infected"])))

plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "cordon", "font.size": 9})
figure, panels = plt.subplots(1, len(PANELS), figsize=(10, 3.6), layout="constrained", sharey=True)
for panel, (title, labels) in zip(panels, PANELS.items()):
    end = 1.05 * max(curve[-1][0] for name in labels for curve in curves[name].values())
    for number, (name, label) in enumerate(labels.items()):
        for curve in curves[name].values():
            (line,) = panel.plot(*zip(*curve, (end, curve[-1][1])), color=f"C{number}")
        totals = sorted(curve[-1][1] for curve in curves[name].values())
        line.set_label(f"{label}: " + " / ".join(f"{total:,}" for total in totals))
    panel.set(title=title, xlabel="seconds", xlim=(0, end), yscale="log", ylim=(8, 60_000))
    panel.set_yticks([10, 100, 1000, 10_000, 40_000], ["10", "100", "1,000", "10,000", "40,000"])
    panel.spines[["top", "right"]].set_visible(False)
    panel.grid(alpha=0.25)
    panel.legend(frameon=False, loc="upper left" if panel is panels[0] else "lower right")
panels[0].set_ylabel("hosts infected, of 40,000")
figure.savefig(HERE.parents[2] / "journal/runs/worm.svg", metadata={"Date": None})
