"""Plays the audit of ten machines on one, in network namespaces, with slow processors for the relays. Needs root."""

import argparse
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

import network
from crew import CLIENT, SPARE
from local import script, verdict
from outside import PLANS
from relay import Node

# Everything that the rig starts or sets up ends with it.
APART = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


class Machine:
    def __init__(self, index: int, processors: str, args: argparse.Namespace) -> None:
        self.index, self.processors, self.programs = index, processors, args.programs
        self.state, self.records = args.dir / f"m{index}/state", args.dir / f"m{index}/records"
        self.records.mkdir(parents=True)
        self.place = ["--hosts", *network.HOSTS, "--index", str(index)]
        self.witness: subprocess.Popen[bytes] | None = None

    def start(self, command: list[str], log: str) -> subprocess.Popen[bytes]:
        command = [*network.within(self.index), "taskset", "-c", self.processors, *command]
        with (self.records / log).open("a") as out:
            return subprocess.Popen(command, stdout=out, stderr=out, start_new_session=True)

    def play(self, step: str, options: list[str]) -> subprocess.Popen[bytes]:
        programs = ["--program", self.programs / "tessellate", "--lab", self.programs / "tessellate-lab"]
        folders = ["--dir", self.state, "--out", self.records]
        return self.start(script("machines", step, *self.place, *programs, *folders, *options), f"{step}.log")

    def start_witness(self) -> None:
        self.witness = self.start(script("witness", *self.place, "--dir", self.records), "witness.log")

    def halt(self) -> None:
        if self.witness:
            self.witness.kill()
        for folder in self.state.glob("nodes/*"):
            Node(self.programs / "tessellate", folder).stop()

    def boot(self) -> None:
        self.start_witness()
        for folder in self.state.glob("nodes/*"):
            node = script("relay", "--program", self.programs / "tessellate", "--dir", folder)
            self.start([*node, "boot"], "boot.log").wait()
            self.start([*node, "wait"], f"recoveries-{self.index}.jsonl")


def all_succeed(processes: list[subprocess.Popen[bytes]]) -> bool:
    return {process.wait() for process in processes} == {0}


def slow_down(processors: list[int], speeds: list[float]) -> None:
    """Leaves each processor only its machines' shares."""
    for processor in set(processors):
        stolen = 1 - sum(speed for own, speed in zip(processors, speeds, strict=True) if own == processor)
        if stolen > 0:
            subprocess.Popen(script("thief", str(processor), str(stolen)))


def play_outside(plan: str, machines: list[Machine], client: subprocess.Popen[bytes]) -> None:
    def outage(seats: list[int], seconds: float) -> None:
        for seat in seats:
            machines[seat].halt()
        time.sleep(seconds)
        for seat in seats:
            machines[seat].boot()

    for machine in machines:
        if machine.index != SPARE:
            machine.start_witness()
    while "load starts" not in (machines[CLIENT].records / "run.log").read_text():
        if client.poll() is not None:
            raise SystemExit("the load did not start")
        time.sleep(0.1)
    time.sleep(5)
    PLANS[plan](outage)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to machines.py.", allow_abbrev=False)
    parser.add_argument("--programs", type=Path, default=Path("target/release"), help="the folder with both programs")
    parser.add_argument("--dir", type=Path, required=True, help="a new folder, which is kept")
    parser.add_argument("--relays-on", type=int, nargs=6, required=True, help="each relay's processor, and the spare's")
    parser.add_argument("--devices-on", required=True, help="ten other processors, such as 6-15")
    parser.add_argument("--speed", type=float, default=0.45, help="the share of a processor that each relay gets")
    parser.add_argument("--spare-speed", type=float, default=0.22, help="the same for the spare")
    parser.add_argument("--outside", choices=PLANS, help="play these outages and cuts in place of a list")
    args, options = parser.parse_known_args()
    if os.getpid() != 1:
        os.execvp(APART[0], [*APART, sys.executable, *sys.orig_argv[1:]])
    args.programs, args.dir = args.programs.resolve(), args.dir.resolve()
    files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    subprocess.run(["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True)
    network.build()
    slow_down(args.relays_on, [args.speed] * SPARE + [args.spare_speed])
    machines = [Machine(n, str(args.relays_on[n]) if n < CLIENT else args.devices_on, args) for n in network.MACHINES]
    runs = [machine.play("run", options + ["--faults"] * bool(args.outside)) for machine in machines]
    if args.outside:
        play_outside(args.outside, machines, runs[CLIENT])
    has_failed = not all_succeed(runs)
    print((machines[CLIENT].records / "run.log").read_text(), end="", flush=True)
    for machine in machines:
        machine.halt()
        # Searching the disks is no part of the test, and is slow on a slow processor.
        machine.processors = args.devices_on
    has_failed |= not all_succeed([machine.play("gather", []) for machine in machines])
    if not verdict(machines[CLIENT].records) or has_failed:
        raise SystemExit(f"the audit failed; each machine's logs are in {args.dir}")


if __name__ == "__main__":
    main()
