"""What the scripted cases share: five relays on this machine, and a verdict."""

import argparse
from collections.abc import Callable, Iterable
from pathlib import Path

from common import Journal
from crew import Crew
from device import Setting
from operators import Operators
from relay import Node


def wait_for(nodes: list[Node]) -> None:
    if not all(node.has_recovered() for node in nodes):
        raise SystemExit("the relays did not recover")


def run(
    description: str | None, play: Callable[[Setting, list[Node]], Iterable[str]], timeout: int, limits: str = ""
) -> None:
    """Exits with 1 if `play` names anything that went wrong."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--program", type=Path, default=Path("target/release/tessellate"))
    parser.add_argument("--dir", type=Path, required=True, help="a new folder, which is kept")
    args = parser.parse_args()
    program = args.program.resolve()
    operators = Operators(program, args.dir, Crew())
    nodes = operators.here(list(range(5)))
    try:
        operators.form(limits)
        journal = Journal(args.dir / "clients.jsonl")
        wrong = [
            *play(Setting(program, operators.formed / "devices.toml", args.dir / "homes", journal, timeout), nodes)
        ]
    finally:
        for node in nodes:
            node.stop()
            node.forget_memory()
    print("\n".join(wrong) or "holds")
    raise SystemExit(1 if wrong else 0)
