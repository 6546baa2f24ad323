"""Every late edit that a removed device got, from the lab's history of its group.

The lab reports only a group's first. If a partition excuses that one, it must not hide a worse one.
"""

import math
from collections.abc import Iterator

from common import Event

TOLD = "made after another device was told of the removal"


def entered(seat: Event, epoch: int) -> float:
    """When the device first reached this epoch or a later one."""
    return min((entry["at"] for entry in seat["epochs"] if entry["epoch"] >= epoch), default=math.inf)


def removals(group: Event) -> Iterator[tuple[int, int]]:
    for change in group["changes"]:
        if "Remove" in change["kind"] and "Committed" in change["outcome"]:
            yield change["kind"]["Remove"], change["outcome"]["Committed"]["epoch"]


def readmitted(group: Event, removed: int, epoch: int) -> float:
    """When a device, this one included, first reached the epoch that another's add of it committed in."""
    adds = (
        change["outcome"]["Committed"]["epoch"]
        for change in group["changes"]
        if "Add" in change["kind"]
        and "Committed" in change["outcome"]
        and change["kind"]["Add"]["start"] <= removed < change["kind"]["Add"]["end"]
    )
    return min((entered(seat, add) for add in adds if add > epoch for seat in group["seats"]), default=math.inf)


def relays_during(seat: Event, start: float, end: float) -> list[Event]:
    """Where the device was connected in that time, and which relays each of those said it hears."""
    stays = seat.get("stays", [])
    ends = [stay["since"] for stay in stays[1:]] + [math.inf]
    during = (stay for stay, until in zip(stays, ends, strict=False) if stay["since"] <= end and start < until)
    return [stay for stay in during if stay["relay"] is not None]


def late_edits(group: Event, removed: int, epoch: int) -> Iterator[Event]:
    seats = group["seats"]
    authors = {stream: seat for seat in seats for stream in seat["sent"]}
    told, back = min(entered(seat, epoch) for seat in seats), readmitted(group, removed, epoch)
    for arrival in (arrival for arrival in seats[removed]["arrivals"] if arrival["at"] < back):
        author, numbers = authors[arrival["stream"]], arrival["sequences"]
        made = author["sent"][arrival["stream"]][numbers["end"] - 1]["made"]
        got = f"device {removed}, removed in epoch {epoch}, got an edit at {arrival['at']} µs"
        if arrival["epoch"] >= epoch:
            yield {"detail": f"{got}, sealed in epoch {arrival['epoch']}"}
        elif made > entered(author, epoch):
            yield {"detail": f"{got}, made by a device that knew of the removal"}
        elif made > told and author is not seats[removed]:
            places = [relays_during(seat, made, arrival["at"]) for seat in (author, seats[removed])]
            yield {"detail": f"{got}, {TOLD}", "made": made, "told": told, "stays": places}


def leaks(group: Event) -> Iterator[Event]:
    for removed, epoch in removals(group):
        for edit in late_edits(group, removed, epoch):
            yield {"promise": "removal_holds", "group": group["name"]} | edit
