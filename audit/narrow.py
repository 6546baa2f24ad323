"""A burst of edits fills every relay's line. The overload must end when the burst does. Needs root."""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path

import network
from common import Event
from crew import CLIENT, Crew
from operators import Operators
from rig import APART

# The calm load takes under half of this. A packet that would wait for longer than the latency is dropped.
LINE = ["tbf", "rate", "2500kbit", "burst", "5k", "latency", "200ms"]
LONGEST_STALL_MS = 3000


def narrow(machine: int) -> None:
    """In both directions, for devices and trunks together."""
    for where, interface in ((network.within(machine), "e"), ([], f"p{machine}")):
        subprocess.run([*where, "tc", "qdisc", "add", "dev", interface, "root", *LINE], check=True)


def play(lab: Path, operators: Operators, is_narrow: bool) -> Event:
    """Returns the lab's report. The lines stay wide while it sets its groups up."""
    workload, report = Path(__file__).with_suffix(".toml"), operators.folder / "report.json"
    options: list[str | Path] = ["--federation", operators.formed / "devices.toml", "--report", report]
    command = [*network.within(CLIENT), lab, "run", workload, *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr
        with (operators.folder / "lab.log").open("w") as log:
            for line in process.stderr:
                log.write(line)
                if is_narrow and line.startswith("playing"):
                    for seat in range(5):
                        narrow(seat)
    if not report.exists():
        raise SystemExit(f"the lab made no report; its log is in {operators.folder}")
    return dict(json.loads(report.read_text()))


def judge(report: Event) -> list[str]:
    """The lab's violations include every edit that is never saved, and every device that never catches up."""
    after = report["phases"]["after"]
    wrong = [f"the run is void: {reason}" for reason in report["void"]]
    if after["longest_stall_ms"] > LONGEST_STALL_MS:
        wrong.append(f"editors stall a minute after the burst, and save {after['edits_per_s']:.0f} edits a second")
    if report["violation_count"]:
        wrong.append(f"{report['violation_count']} violations, such as: {report['violations'][0]['detail']}")
    return wrong


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, default=Path("target/release"), help="the folder with both programs")
    parser.add_argument("--dir", type=Path, required=True, help="a new folder, which is kept")
    parser.add_argument("--wide", action="store_true", help="leave the lines wide, to check the case itself")
    args = parser.parse_args()
    if os.getpid() != 1:
        os.execvp(APART[0], [*APART, sys.executable, *sys.orig_argv[1:]])
    programs, crew = args.programs.resolve(), Crew()
    subprocess.run(["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True)
    network.build()
    for machine in network.MACHINES:
        network.ip(network.within(machine), ["link set e mtu 1500"])
    crew.hosts = network.HOSTS
    operators = Operators(programs / "tessellate", args.dir.resolve(), crew)
    for seat, [post] in enumerate(operators.seats):
        post.node.within = network.within(seat)
    operators.form("")
    wrong = judge(play(programs / "tessellate-lab", operators, is_narrow=not args.wide))
    print("\n".join(wrong) or "holds")
    raise SystemExit(1 if wrong else 0)


if __name__ == "__main__":
    main()
