#!/usr/bin/env python3
"""Draws journal/runs/scale.svg from results.csv. Needs matplotlib 3.7 or later.

Each series is a line, dashed if its name starts with "simulated". Empty cells are left out.
"""
import csv, pathlib, sys

import matplotlib.pyplot as plt

HERE = pathlib.Path(__file__).resolve().parent
PANELS = {
    "delivery_ms": "First certificate to last host, ms\n(median, shaded up to the worst)",
    "packets": "Packets per host\nfor one outbreak",
    "cpu_ms": "CPU per host, ms\nfor one outbreak",
}

series = {}
for row in csv.DictReader(open(HERE / "results.csv")):
    series.setdefault(row["series"], []).append(row)

plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "cordon", "font.size": 9})
figure, panels = plt.subplots(1, len(PANELS), figsize=(10, 3.6), layout="constrained")
for panel, (column, title) in zip(panels, PANELS.items()):
    for number, (name, rows) in enumerate(series.items()):
        rows = [row for row in rows if row[column]]
        values = lambda key: [float(row[key]) for row in rows]
        simulated, colour = name.startswith("simulated"), f"C{number}"
        label = f"{name}, a core for each host" if simulated else f"measured on {name}"
        panel.plot(values("hosts"), values(column), "--" if simulated else "o-", color=colour, label=label)
        if column == "delivery_ms":
            panel.vlines(values("hosts"), values(column), values("delivery_worst_ms"), color=colour, alpha=0.3)
            panel.fill_between(values("hosts"), values(column), values("delivery_worst_ms"), color=colour, alpha=0.15, lw=0)
    panel.set(title=title, xlabel="hosts", xscale="log", xlim=(350, 1.4e6), ylim=(0, 1.05 * panel.get_ylim()[1]))
    panel.set_xticks([1e3, 1e4, 1e5, 1e6], ["1,000", "10,000", "100,000", "1,000,000"])
    panel.spines[["top", "right"]].set_visible(False)
    panel.grid(alpha=0.25)
panels[0].set(ylim=(5, 1500), yscale="log", yticks=[10, 100, 1000], yticklabels=["10", "100", "1,000"])
figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=2, frameon=False)
figure.savefig(sys.argv[1] if sys.argv[1:] else HERE.parents[2] / "journal/runs/scale.svg", metadata={"Date": None})
