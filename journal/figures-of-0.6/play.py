"""Plays one case of the comparison with a fresh seed, and prints the figures that the journal quotes.

Usage, in a checkout with a release build: play.py CASE [options of `tessellate-lab run`]
"""

import json
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

FOUR_CORES_A_NODE = [f"--relay-cpus={first}-{first + 3}" for first in range(0, 20, 4)]
# For each case: the workload, the first phase to leave out, and the lab's options.
CASES: dict[str, tuple[str, str | None, list[str]]] = {
    "kill": ("peak-slice", None, ["--time-scale=0.4"]),
    "pause": ("peak-slice", None, ["--time-scale=0.4", "--pause-for-kill"]),
    "day": ("workday-faults", "relay_killed", ["--nodes=1"]),
    "saturate": ("saturate", None, ["--time-scale=0.35", *FOUR_CORES_A_NODE]),
    "steady": ("steady", None, ["--time-scale=0.4", "--relay-cpus=0-11"]),
}
CALM_PHASES = ("peak", "workday", "calm", "all_hands", "lone_changes", "saturate", "steady")
WINDOWS = ("4s_after_start", "10s_after_start", "10s_after_end")


def wait(part: dict, name: str, points: str = "p99") -> str:
    latency = part.get(f"{name}_ms")
    if not latency or not latency["count"]:
        return ""
    return f" {name.replace('_excess', '')} " + "/".join(f"{latency[point]:.5g}" for point in points.split())


def waits(part: dict) -> str:
    line = wait(part, "seen_excess", "p50 p99") + wait(part, "saved_excess") + wait(part, "commit", "p50 p99 max")
    line += f" stall {part['longest_stall_ms']:.0f} moves {part['moves']} dials {part['dials']}"
    line += f" warnings {part['to_devices'].get('unheard', {}).get('messages', 0)}"
    if wired := part["links"].get("wired"):
        line += f" [wired{wait(wired, 'seen_excess')}{wait(wired, 'seen_first_excess')} stall {wired['longest_stall_ms']:.0f}]"
    if bystanders := part["teams"].get("bystanders"):
        line += f" [bystanders{wait(bystanders, 'seen_excess')}]"
        line += "".join(wait(part, name, "p50 max") for name in ("join", "look_around"))
    return line + f" thread {max(node['busiest_thread'] for node in part['nodes'].values())}"


def costs(part: dict) -> str:
    line = "".join(wait(part, name) for name in ("seen_gross_excess", "cursor_age_excess", "generator_lag"))
    line += wait(part, "catch_up", "p50")
    keys = ("edits_per_s", "relay_cpu_us_per_edit", "relay_cores", "relay_rss_mib", "devices_connected", "worker_cores")
    line += "".join(f" {key} {part[key]}" for key in keys)
    keys = ("bytes_to_devices", "trunk_bytes", "disk_bytes", "socket_writes")
    line += "".join(f" {key} {part['per_edit'][key]:.1f}" for key in keys)
    for way in ("to_devices", "to_nodes"):
        kinds = sorted(((kind["bytes_per_edit"], name) for name, kind in part[way].items()), reverse=True)
        line += f" {way}:" + ",".join(f"{name}={size:.0f}" for size, name in kinds[:4])
    return line


def fault_in_brief(fault: dict) -> str:
    during = fault["10s_after_start"]
    wired = during["links"]["wired"]
    line = f"{fault['do']}{fault['relays']}: seen " + "/".join(f"{fault[w]['seen_excess_ms']['p99']:.0f}" for w in WINDOWS)
    line += f" stall {during['longest_stall_ms']:.0f} [wired{wait(wired, 'seen_excess')} stall {wired['longest_stall_ms']:.0f}]"
    return line + f" moves {during['moves']}{wait(during, 'commit', 'max')}"


def show(report: dict) -> None:
    phases, faults = report["phases"], report["faults"]
    print("set-up", report["set_up_s"], "violations", report["violation_count"], "void", str(report["void"])[:120])
    for violation in report["violations"][:2]:
        print(" ".join(violation.values())[:190])
    calm = next(name for name in CALM_PHASES if name in phases)
    print(f"{calm}:{waits(phases[calm])}{costs(phases[calm])}")
    if nats := report.get("nats"):
        figures = "".join(f" {key} {value:.5g}" for key, value in nats.items() if isinstance(value, (int, float)))
        print(f"nats:{figures}{wait(nats, 'seen_excess')}{wait(nats, 'saved_excess')}{wait(nats, 'generator_lag')}")
    if calm == "workday" and len(faults) > 1:
        for fault in faults:
            print(fault_in_brief(fault))
    elif calm in ("peak", "workday"):
        for fault in faults:
            for window in WINDOWS:
                print(f"{window}:{waits(fault[window])}{wait(fault[window], 'generator_lag')}")
    else:
        for name in sorted(phases.keys() - {calm, "warm_up", "leaving", "away", "restart", "storm"}):
            print(f"{name}:{waits(phases[name])}")
    if "storm" in phases:
        print(f"storm:{waits(phases['storm'])}{wait(phases['storm'], 'catch_up', 'p50 max')}")


def play(case: str, more_options: list[str]) -> None:
    name, first_left_out, options = CASES.get(case, (case, None, []))
    text = Path(f"workloads/{name}.toml").read_text()
    if first_left_out:
        text = text[: text.index(f'[[phases]]\nname = "{first_left_out}"')]
    seed, began = random.randrange(89_000_000, 90_000_000), time.monotonic()
    with tempfile.TemporaryDirectory() as folder:
        workload, report = Path(folder, "workload.toml"), Path(folder, "report.json")
        workload.write_text(text)
        lab = ["target/release/tessellate-lab", "run", workload, f"--seed={seed}", f"--report={report}"]
        print(case, "seed", seed, end=" ", flush=True)
        run = subprocess.run(lab + options + more_options, capture_output=True, text=True)
        print("status", run.returncode, f"in {time.monotonic() - began:.0f} s", end=" ")
        if report.exists():
            show(json.loads(report.read_text()))
        else:
            print(run.stderr[-1200:])


if __name__ == "__main__":
    play(sys.argv[1], sys.argv[2:])
