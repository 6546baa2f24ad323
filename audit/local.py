"""Runs a whole audit on this machine: five relays, load, faults, the check, and the check's own test."""

import argparse
import subprocess
import sys
import time
from pathlib import Path

from common import RELAYS, Journal
from faults import FULL, QUICK, free_address
from relay import Node, form, scan


def script(name: str, *words: str | Path) -> list[str]:
    return [sys.executable, str(Path(__file__).with_name(f"{name}.py")), *map(str, words)]


def play(program: Path, folder: Path, faults: list[str], seed: int, teams: int, trims: bool) -> bool:
    formed, stop = folder / "formed", folder / "stop"
    form(program, formed, [free_address() for _ in RELAYS], trims)
    nodes = [Node(program, folder / "nodes" / name) for name in RELAYS]
    for node in nodes:
        node.create(formed / "federation.toml", formed / f"{node.folder.name}.keys", first_boot=True)
        node.start()
    if not all(node.has_recovered() for node in nodes):
        raise SystemExit("the relays did not start")
    load = script("record", "--program", program, "--federation", formed / "devices.toml", "--teams", str(teams))
    load += map(str, ["--homes", folder / "homes", "--out", folder / "clients.jsonl"])
    harm = script("faults", "--program", program, "--dir", folder, "--out", folder / "faults.jsonl")
    with subprocess.Popen([*load, "--seconds", "3600", "--stop-file", stop], stdout=subprocess.PIPE) as recorder:
        try:
            assert recorder.stdout
            if not recorder.stdout.readline():
                raise SystemExit("the load did not start")
            time.sleep(3)
            played = subprocess.run([*harm, "--seed", str(seed), *faults], check=False)
        finally:
            stop.touch()
        recorder.communicate()
    return played.returncode == 0 and recorder.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("target/release/tessellate"))
    parser.add_argument("--dir", type=Path, required=True, help="a new folder, which is kept")
    parser.add_argument("--full", action="store_true", help="play every fault, for about five minutes")
    parser.add_argument("--faults", nargs="+", choices=sorted(set(FULL)), help="play just these")
    parser.add_argument("--trim", action="store_true", help="take snapshots and trim boards often")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--teams", type=int, default=6)
    args = parser.parse_args()
    program, folder = args.program.resolve(), args.dir.resolve()
    folder.mkdir(parents=True)
    try:
        is_whole = play(
            program, folder, args.faults or (FULL if args.full else QUICK), args.seed, args.teams, args.trim
        )
    finally:
        scans = Journal(folder / "scans.jsonl")
        for path in folder.glob("nodes/*"):
            node = Node(program, path)
            node.stop()
            node.forget_memory()
            scans.write(scan(path))
    if not scan(folder / "homes")["leaks"]:
        raise SystemExit("the search for plaintext finds none even on the devices")
    records = sorted(folder.glob("*.jsonl"))
    for name in ("check", "doctor"):
        if subprocess.run(script(name, *records), check=False).returncode:
            raise SystemExit(1)
    raise SystemExit(0 if is_whole else "the run was cut short")


if __name__ == "__main__":
    main()
