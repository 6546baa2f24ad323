"""One machine's part in an audit on several. Start the same step on all of them; README.md gives the order."""

import argparse
import contextlib
import time
from pathlib import Path

from background import COUNTDOWN, Background, Share
from common import Journal
from crew import CLIENT, Apart
from faults import FULL, MORE, PLAYS, Faults
from local import add_variants, recording, require_plaintext, verdict
from operators import Operators
from relay import DROP_EPOCHS, TRIM_OFTEN, scan


def load(args: argparse.Namespace, operators: Operators) -> None:
    """Plays the faults while the client's machine and the lab's make load. With none, it leaves time for faults from outside."""
    crew = operators.crew
    crew.hand_over(CLIENT, operators.formed / "devices.toml")
    with contextlib.ExitStack() as loads:
        if args.index > CLIENT:
            share = Share(args.index - CLIENT - 1, len(args.hosts) - CLIENT - 1)
            loads.callback(Background(args.lab, args.dir, args.out, args.seconds, share).finish)
        crew.meet()
        end = time.time() + COUNTDOWN + args.seconds
        if crew.is_at(CLIENT):
            loads.enter_context(recording(args.program, args.dir, args.out, args))
        crew.meet()
        journal = Journal((args.out if crew.is_at(CLIENT) else args.dir) / "faults.jsonl")
        Faults(operators, journal, args.hold, args.seed).play_all(args.faults)
        if crew.is_at(CLIENT):
            time.sleep(max(0, end - time.time()))


def gather(args: argparse.Namespace, operators: Operators) -> None:
    """Brings every machine's records to the client's."""
    crew, out = operators.crew, args.out
    if not crew.is_at(CLIENT):
        scans = Journal(out / f"scans-{args.index}.jsonl")
        for folder in args.dir.glob("nodes/*"):
            scans.write(scan(folder))
    records = {} if crew.is_at(CLIENT) else {path.name: path.read_text() for path in out.glob("*.jsonl")}
    gathered = crew.meet(records)
    if crew.is_at(CLIENT):
        for name, text in (record for records in gathered for record in records.items()):
            (out / name).write_text(text)
        require_plaintext(args.dir / "homes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["run", "gather", "judge"], help="judge gathers, and then checks")
    parser.add_argument("--hosts", nargs="+", required=True, help="five relays, the spare, the client, and the lab's")
    parser.add_argument("--index", type=int, required=True, help="this machine's place among them")
    parser.add_argument("--port", type=int, default=7300, help="where they meet, on the client's machine")
    parser.add_argument("--program", type=Path, required=True, help="the tessellate binary")
    parser.add_argument("--lab", type=Path, required=True, help="the tessellate-lab binary")
    parser.add_argument("--dir", type=Path, required=True, help="a new folder for nodes or devices")
    parser.add_argument("--out", type=Path, required=True, help="a folder for records, which a power loss spares")
    parser.add_argument("--faults", nargs="*", choices=PLAYS, default=FULL)
    parser.add_argument("--more", dest="faults", action="store_const", const=MORE, help="play the second list")
    parser.add_argument("--seconds", type=int, default=280, help="length of the load, which must outlast the faults")
    parser.add_argument("--hold", type=float, default=12, help="seconds that a fault lasts")
    parser.add_argument("--seed", type=int, default=0, help="chooses the relays")
    parser.add_argument("--teams", type=int, default=4)
    add_variants(parser)
    args = parser.parse_args()
    args.program, args.lab, args.dir = args.program.resolve(), args.lab.resolve(), args.dir.resolve()
    operators = Operators(args.program, args.dir, Apart(args.hosts, args.index, args.port), bool(args.web))
    if args.step == "run":
        operators.form(TRIM_OFTEN * args.trim + DROP_EPOCHS * args.drop_epochs)
        load(args, operators)
    else:
        gather(args, operators)
    if args.step == "judge" and args.index == CLIENT:
        raise SystemExit(0 if verdict(args.out) else 1)


if __name__ == "__main__":
    main()
