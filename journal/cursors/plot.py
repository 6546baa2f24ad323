"""Draws tick.png from the table in ../cursors.md. Needs matplotlib."""

from pathlib import Path

import matplotlib.pyplot as plt

# Tick in ms, socket writes an edit, and a wired cursor's median and p99 age in ms.
RUNS = {
    "15 machines": [(50, 7.92, 50, 109), (100, 6.38, 71, 157)],
    "15 quieter machines": [(100, 6.44, 68, 126)],
    # Void runs have no tail.
    "a quarter, one busy machine": [(50, 8.44, 53, None), (100, 6.73, 68, None), (150, 6.25, 83, 169), (200, 5.64, 100, 215)],
}

figure, (cost, age) = plt.subplots(1, 2, figsize=(9, 3), layout="constrained")
for colour, (name, runs) in enumerate(RUNS.items()):
    ticks, writes, medians, tails = zip(*runs)
    cost.plot(ticks, writes, "o-", color=f"C{colour}", label=name)
    age.plot(ticks, medians, ".--", ticks, tails, "o-", color=f"C{colour}")
cost.set(xlabel="tick, ms", ylabel="socket writes an edit", xlim=0, ylim=(0, 10))
cost.legend(fontsize=8)
age.axhline(120, color="grey", linestyle=":")
age.set(xlabel="tick, ms", ylabel="age, ms: p99 and median (dashed)", xlim=0, ylim=0)
figure.savefig(Path(__file__).parent / "tick.png", dpi=90)
