"""The longest waits that began during each fault, or before the next."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from common import Event
from history import History, TeamHistory

# A fault is recorded only once it certainly holds, and the lab's waits are dated to the second.
LEAD = 1.5


@dataclass
class Play:
    name: str
    faults: list[Event]
    start: float
    longest: dict[str, float] = field(default_factory=lambda: defaultdict(float))


def command_waits(team: TeamHistory) -> Iterator[tuple[str, float, float]]:
    """From a member's call until one of its kind exits with 0, and from a saved edit until the viewer prints it."""
    for key, ops in (("set", ["set"]), ("read", ["show", "status"])):
        since: dict[str, float] = {}
        for call in team.of(*ops):
            if call["phase"] == "load" and (key == "set" or call["device"].endswith("reader")):
                start = since.setdefault(call["device"], call["start"])
                if call["exit"] == 0:
                    yield key, start, call["end"] - since.pop(call["device"])
    for call in (call for call in team.of("watch") if call["device"] in team.roster):
        for edit in (team.edits[value] for value in call["changed"].values() if value in team.edits):
            if edit["exit"] == 0:
                yield "watch", edit["end"], call["end"] - edit["end"]


def plays(history: History) -> list[Play]:
    found = [Play("before any fault", [], -math.inf)]
    in_order = sorted(history.faults, key=lambda fault: fault["start"])
    for began, group in itertools.groupby(in_order, key=lambda fault: fault["play"]):
        faults = list(group)
        found.append(Play(faults[0]["name"], faults, began - LEAD))
    waits = [wait for team in history.teams for wait in command_waits(team)]
    waits += [(key, second["start"], wait) for second in history.of("waits") for key, wait in second["longest"].items()]
    for key, start, seconds in waits:
        longest = next(play for play in reversed(found) if play.start <= start).longest
        longest[key] = max(longest[key], seconds)
    return found


def print_table(history: History) -> None:
    keys = ("stall", "saved", "seen", "commit", "npm", "set", "read", "watch")
    print(f"{'longest waits, s':28}{'relays':>7}{'held':>7}" + "".join(f"{key:>7}" for key in keys))
    for play in plays(history):
        relays = max((len(fault["relays"]) for fault in play.faults), default=0)
        held = sum(fault["end"] - fault["start"] for fault in play.faults)
        cells = "".join(f"{play.longest[key]:7.1f}" if key in play.longest else f"{'-':>7}" for key in keys)
        print(f"{play.name:28}{relays:7}{held:7.1f}{cells}")
