#!/usr/bin/env python3
"""trial.py LAB SEED: plays a tenth of `workday`, and changes the switches of trial.patch every 2 s.

Each block of four phases has every switch on in two, in a way that tells their effects apart.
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

SECONDS, BLOCKS, WARM_S = 2, 10, 8
SWITCHES = {1: "turns of 2 ms", 2: "slower ticks", 4: "prefetching"}
COUNTS = ("turns", "wake_ups", "socket_writes", "trunk_packets", "bytes_to_devices")


def workload(phases: int) -> str:
    text = Path("workloads/workday.toml").read_text().split("[[phases]]")[0]
    text = text.replace("workers = 7", "workers = 3\ndrain_s = 8").replace("idle_groups = 9\n", "")
    text = text.replace("habits = {}", "habits = { pointing_share = 0.03 }")
    text += f'[[phases]]\nname = "warm"\nseconds = {WARM_S}\nload = 1.5\nmeasured = false\n'
    return text + "".join(f'[[phases]]\nname = "p{nth}"\nseconds = {SECONDS}\nload = 1.5\n' for nth in range(phases))


def play(lab: str, seed: str, order: list[int], folder: Path) -> dict:
    (folder / "w.toml").write_text(workload(len(order)))
    command = [lab, "run", folder / "w.toml", "--scale", "0.1", "--seed", seed, "--report", folder / "report.json"]
    environment = {**os.environ, "TRIAL": str(folder / "bits")}
    run = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=(folder / "log").open("w"), env=environment)
    while "playing" not in (folder / "log").read_text():
        assert run.poll() is None, (folder / "log").read_text()
        time.sleep(0.02)
    start = time.time() + 1 + WARM_S
    for nth, bits in enumerate(order):
        time.sleep(max(0, start + nth * SECONDS - time.time()))
        (folder / "bits").write_text(str(bits))
    run.wait()
    return json.loads((folder / "report.json").read_text())


def main() -> None:
    order = [bits ^ 7 * (block % 2) for block in range(BLOCKS) for bits in random.sample([0, 3, 5, 6], 4)]
    with tempfile.TemporaryDirectory() as folder:
        report = play(sys.argv[1], sys.argv[2], order, Path(folder))
    print("void:", report["void"], "violations:", report["violation_count"])
    phases = [report["phases"][f"p{nth}"] for nth in range(len(order))]
    print("edits a second:", statistics.mean(phase["edits_per_s"] for phase in phases))
    for bit, name in SWITCHES.items():
        changes = []
        for first in range(0, len(order), 4):
            sums = [0.0, 0.0]
            for nth in range(first, first + 4):
                sums[order[nth] & bit > 0] += phases[nth]["relay_cpu_us_per_edit"]
            changes.append(100 * sums[1] / sums[0] - 100)
        print(f"{name}: {statistics.mean(changes):+.1f} ± {statistics.stdev(changes) / BLOCKS**0.5:.1f}%")
        for is_on in (False, True):
            own = [phase for phase, bits in zip(phases, order) if (bits & bit > 0) == is_on]
            figures = {key: statistics.mean(phase["per_edit"][key] for phase in own) for key in COUNTS}
            figures["µs"] = statistics.mean(phase["relay_cpu_us_per_edit"] for phase in own)
            for wait in ("seen", "saved"):
                waits = [phase["links"]["wired"][f"{wait}_first_excess_ms"] for phase in own]
                for rank in ("p50", "p99"):
                    figures[f"{wait} {rank}"] = statistics.median(one.get(rank) or 0 for one in waits)
            print("  on: " if is_on else "  off:", {key: round(figure, 2) for key, figure in figures.items()})


main()
