#!/usr/bin/env python3
"""trial.py LAB SEED: plays most of `workday`, and changes the switches of trial.patch every 3 s.

Each block of eight phases has every switch on in four, in a way that tells their effects apart.
"""

import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SECONDS, BLOCKS, WARM_S = 3, 4, 10
SWITCHES = ["courier", "excused peers", "rides", "urgent frames", "gathering beside the feed"]
COUNTS = ("turns", "wake_ups", "syncs", "signatures", "checks", "trunk_packets", "trunk_bytes")


def workload(phases: int) -> str:
    text = Path("workloads/workday.toml").read_text().split('[[teams]]\nname = "large"')[0]
    text = text.replace("workers = 7", "workers = 6\ndrain_s = 8").replace("idle_groups = 9\n", "")
    text += f'[[phases]]\nname = "warm"\nseconds = {WARM_S}\nload = 1.4\nmeasured = false\n'
    return text + "".join(f'[[phases]]\nname = "p{nth}"\nseconds = {SECONDS}\nload = 1.4\n' for nth in range(phases))


def play(lab: str, seed: str, order: list[int], folder: Path) -> dict:
    (folder / "w.toml").write_text(workload(len(order)))
    command = [lab, "run", folder / "w.toml", "--scale", "0.6", "--seed", seed, "--report", folder / "report.json"]
    environment = {**os.environ, "TRIAL": str(folder / "bits")}
    run = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=(folder / "log").open("w"), env=environment)
    while "playing" not in (folder / "log").read_text():
        assert run.poll() is None, (folder / "log").read_text()
        time.sleep(0.02)
    start = time.time() + 0.9 + WARM_S
    for nth, bits in enumerate(order):
        time.sleep(max(0, start + nth * SECONDS - time.time()))
        (folder / "bits").write_text(str(bits))
    run.wait()
    return json.loads((folder / "report.json").read_text())


def figures(phase: dict) -> dict[str, float]:
    found = {key: phase["per_edit"][key] for key in COUNTS}
    found["µs"] = phase["relay_cpu_us_per_edit"]
    found["main µs"] = 1e6 * sum(node["busiest_thread"] for node in phase["nodes"].values()) / phase["edits_per_s"]
    for wait in ("seen", "saved"):
        found |= {f"{wait} {rank}": phase[f"{wait}_excess_ms"][rank] for rank in ("p50", "p99")}
    return found


def main() -> None:
    order = []
    for _ in range(BLOCKS):
        columns, flipped = random.sample(range(1, 8), len(SWITCHES)), random.getrandbits(len(SWITCHES))
        for row in random.sample(range(8), 8):
            order.append(flipped ^ sum(((row & column).bit_count() % 2) << bit for bit, column in enumerate(columns)))
    with tempfile.TemporaryDirectory() as folder:
        report = play(sys.argv[1], sys.argv[2], order, Path(folder))
    phases = [figures(report["phases"][f"p{nth}"]) for nth in range(len(order))]
    print("void:", report["void"], "violations:", report["violation_count"], report["phases"]["p0"]["edits_per_s"])
    print({key: round(statistics.mean(phase[key] for phase in phases), 3) for key in phases[0]})
    for bit, name in enumerate(SWITCHES):
        print(name)
        for key in phases[0]:
            signed = [phase[key] * (1 if bits >> bit & 1 else -1) for phase, bits in zip(phases, order)]
            changes = [sum(signed[first : first + 8]) / 4 for first in range(0, len(order), 8)]
            print(f"  {key} {statistics.mean(changes):+.3f} ± {statistics.stdev(changes) / BLOCKS**0.5:.3f}", end=";")
        print()


main()
