"""Draws docs/load.png from the reports beside this file. Needs matplotlib."""

import json
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
STEPS = ["warm_up", "half", "three_quarters", "peak"]

phases = [json.loads((HERE / "combined-32.json").read_text())["phases"][name] for name in STEPS]
load = [phase["edits_per_s"] / 1000 for phase in phases]
figure, (wait, cpu) = plt.subplots(1, 2, figsize=(9, 3), layout="constrained")
for name, colour, target in [("seen", "C0", 30), ("saved", "C1", 40)]:
    excess = [phase[f"{name}_excess_ms"] for phase in phases]
    wait.plot(load, [each["p99"] for each in excess], "o-", color=colour, label=f"{name}, p99")
    wait.plot(load, [each["p50"] for each in excess], ".--", color=colour, label=f"{name}, median")
    wait.axhline(target, color=colour, linestyle=":")
wait.set(xlabel="thousand edits a second", ylabel="ms over the links (dotted: targets)", xlim=0, ylim=(0, 60))
wait.legend(fontsize=8, ncols=2, loc="upper left")
cpu.plot(load, [phase["relay_cores"] for phase in phases], "o-")
cpu.axhline(50, color="black", linestyle=":")
cpu.set(xlabel="thousand edits a second", ylabel="relay cores, 160 nodes", xlim=0, ylim=(0, 100))
figure.savefig(HERE.parent.parent / "docs" / "load.png", dpi=96)
