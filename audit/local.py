"""Runs a whole audit on this machine: five relays, load, faults, the check, and the check's own test."""

import argparse
import contextlib
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from common import Journal
from crew import Crew
from faults import FULL, MORE, PLAYS, QUICK, Faults
from operators import Operators
from relay import DROP_EPOCHS, TRIM_OFTEN, Node, scan


def script(name: str, *words: str | Path) -> list[str]:
    return [sys.executable, str(Path(__file__).with_name(f"{name}.py")), *map(str, words)]


@contextlib.contextmanager
def recording(program: Path, folder: Path, out: Path, args: argparse.Namespace, *options: str) -> Iterator[None]:
    """Devices make load throughout the block, and then take their last readings."""
    stop = folder / "stop"
    load = script(
        "record", "--program", program, "--federation", folder / "formed/devices.toml", "--teams", str(args.teams)
    )
    load += map(str, ["--homes", folder / "homes", "--out", out / "clients.jsonl", *["--fragile"] * args.fragile])
    load += ["--web", str(args.web)] if args.web else []
    with subprocess.Popen(
        [*load, *options, "--seconds", "3600", "--stop-file", stop], stdout=subprocess.PIPE
    ) as recorder:
        try:
            assert recorder.stdout
            if not recorder.stdout.readline():
                raise SystemExit("the load did not start")
            print("load starts", flush=True)
            yield
        finally:
            stop.touch()
            recorder.communicate()
    if recorder.returncode:
        raise SystemExit("the record was cut short")


def clear_away(program: Path, folder: Path) -> None:
    """Stops the nodes, and searches what they leave."""
    scans = Journal(folder / "scans.jsonl")
    for path in folder.glob("nodes/*"):
        node = Node(program, path)
        node.stop()
        node.forget_memory()
        scans.write(scan(path))


def require_plaintext(homes: Path) -> None:
    if not scan(homes)["leaks"]:
        raise SystemExit("the search for plaintext finds none even on the devices")


def verdict(out: Path) -> bool:
    """Checks the records and the checker, and says whether both pass."""
    records = sorted(out.glob("*.jsonl"))
    codes = [subprocess.run(script(name, *records), check=False).returncode for name in ("check", "doctor")]
    return not any(codes)


def add_variants(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--trim", action="store_true", help="take snapshots and trim boards often")
    parser.add_argument("--drop-epochs", action="store_true", help="keep no epoch longer than needed")
    parser.add_argument("--fragile", action="store_true", help="kill and copy devices too")
    parser.add_argument("--web", type=Path, help="the built web folder, for members in Chromium and Node.js")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("target/release/tessellate"))
    parser.add_argument("--dir", type=Path, required=True, help="a new folder, which is kept")
    parser.add_argument("--full", action="store_true", help="play the first list, for about five minutes")
    parser.add_argument("--faults", nargs="+", choices=PLAYS, help="play just these")
    parser.add_argument("--more", dest="faults", action="store_const", const=MORE, help="play the second list")
    add_variants(parser)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--teams", type=int, default=6)
    args = parser.parse_args()
    program, folder = args.program.resolve(), args.dir.resolve()
    folder.mkdir(parents=True)
    try:
        operators = Operators(program, folder, Crew(), bool(args.web))
        operators.form(TRIM_OFTEN * args.trim + DROP_EPOCHS * args.drop_epochs)
        with recording(program, folder, folder, args):
            faults = Faults(operators, Journal(folder / "faults.jsonl"), 12, args.seed)
            faults.play_all(args.faults or (FULL if args.full else QUICK))
    finally:
        clear_away(program, folder)
    require_plaintext(folder / "homes")
    raise SystemExit(0 if verdict(folder) else 1)


if __name__ == "__main__":
    main()
