"""Plays a workload once, with the switches of trial.patch changing from phase to phase, and prints each setting's costs.

Usage: trial.py LAB WORKLOAD SEED ROUNDS SECONDS NAME=SWITCH,SWITCH,... ...
A setting named `kill` kills a relay. It and those after it are played last, in the order given.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from itertools import takewhile
from pathlib import Path
from statistics import mean

# Standbys have been dialled by then.
WARM_UP_S = 28
START_DELAY_S = 1
COUNTS = ("socket_writes", "wake_ups", "turns", "trunk_packets", "trunk_bytes")
WAITS = ("seen_first_excess_ms", "saved_first_excess_ms", "cursor_age_excess_ms")


def thread_seconds(lab: int) -> Counter[str]:
    children = subprocess.check_output(["ps", "--ppid", str(lab), "-o", "pid=,args="], text=True)
    seconds: Counter[str] = Counter()
    for pid in (line.split()[0] for line in children.splitlines() if line.split()[2:3] == ["node"]):
        for task in Path("/proc", pid, "task").iterdir():
            try:
                name, fields = (task / "stat").read_text().split("(")[1].split(")")
            except OSError:
                continue
            seconds["main" if task.name == pid else name] += sum(map(int, fields.split()[11:13])) / 100
    return seconds


def play(lab: str, workload: str, seed: str, seconds: int, settings: list[str]) -> tuple[dict, list[Counter[str]]]:
    text = Path(workload).read_text().split("[[phases]]")[0]
    text += f'[[phases]]\nname = "warm_up"\nseconds = {WARM_UP_S - 13}\nmeasured = false\n'
    text += '[[phases]]\nname = "early"\nseconds = 13\n'
    for index, setting in enumerate(settings):
        text += f'[[phases]]\nname = "p{index}"\nseconds = {seconds}\n'
        if setting.startswith("kill="):
            text += f'faults = [{{ at_s = 0.5, for_s = {(len(settings) - index) * seconds}, do = "kill", relays = [0] }}]\n'
    text += '[[phases]]\nname = "back"\nseconds = 3\nmeasured = false\n'
    with tempfile.TemporaryDirectory() as folder:
        phased, report, switches = (Path(folder, name) for name in ("workload.toml", "report.json", "switches"))
        phased.write_text(text)
        command = [lab, "run", phased, f"--seed={seed}", f"--report={report}", *os.environ.get("OPTIONS", "").split()]
        run = subprocess.Popen(command, env={**os.environ, "TRIAL": switches}, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        said = [next(run.stderr)]
        while not said[-1].startswith("playing"):
            said.append(next(run.stderr, None) or sys.exit("".join(said[-5:])))
        start, samples = time.monotonic() + START_DELAY_S + WARM_UP_S, []
        for index, setting in enumerate([*settings, settings[-1]]):
            time.sleep(max(0, start + index * seconds - time.monotonic()))
            switches.write_text(" ".join((setting.split("=")[1].split(",") + ["0"] * 10)[:10]))
            samples.append(thread_seconds(run.pid))
        run.communicate()
        return json.loads(report.read_text()), [later - earlier for earlier, later in zip(samples, samples[1:], strict=False)]


def show(name: str, phases: list[dict]) -> str:
    line = f"{name} us " + ",".join(f"{phase['relay_cpu_us_per_edit']:.0f}" for phase in phases)
    line += " |" + "".join(f" {mean(phase['per_edit'][count] for phase in phases):.4g}" for count in COUNTS) + " |"
    for wait in WAITS:
        waits = [phase["links"]["wired"].get(wait) or phase[wait] for phase in phases]
        line += f" {mean(it['p50'] for it in waits):.1f}/" + ",".join(f"{it['p99']:.3g}" for it in waits)
    return line + f" | {mean(max(node.get('busiest_thread', 0) for node in phase['nodes'].values()) for phase in phases):.2f}"


def main(lab: str, workload: str, seed: str, rounds: str, seconds: str, *settings: str) -> None:
    shuffler = random.Random(seed)
    calm = list(takewhile(lambda setting: not setting.startswith("kill="), settings))
    order = [setting for _ in range(int(rounds)) for setting in shuffler.sample(calm, len(calm))] + list(settings[len(calm) :])
    report, threads = play(lab, workload, seed, int(seconds), order)
    print("seed", seed, "violations", report["violation_count"], str(report["violations"])[:200], "void", str(report["void"])[:80])
    print(show("early", [report["phases"]["early"]]))
    for setting in dict.fromkeys(settings):
        places = [index for index, played in enumerate(order) if played == setting]
        phases = [report["phases"][f"p{index}"] for index in places]
        edits = sum(phase["edits_per_s"] * int(seconds) for phase in phases)
        used = sum((threads[index] for index in places), Counter())
        by_thread = " ".join(f"{1e6 * used[name] / edits:.0f}" for name in ("main", "sockets", "store-log", "handshake", "store-flush"))
        print(show(setting.split("=")[0], phases), "|", by_thread)


if __name__ == "__main__":
    main(*sys.argv[1:])
