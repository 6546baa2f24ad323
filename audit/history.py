"""A record, indexed for the checks."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from common import Event
from witness import faults_from

# Seconds without a wide fault that a saved edit gets to reach a majority, after which every read owes it.
SPREAD = 3.0
# Seconds that a watching reader may take to print an edit.
PRINTING = 0.5
# Faults this many seconds apart, or fewer, leave relays no time together between them.
HANDOVER = 0.5
Board = dict[str, str]


@dataclass
class Visit:
    """When a user's add and removal were asked for, and when its admin was told that they had committed."""

    add_asked: float = math.inf
    added: float = math.inf
    removal_asked: float = math.inf
    removed: float = math.inf


class TeamHistory:
    def __init__(self, calls: list[Event], roster: dict[str, str]) -> None:
        self.calls, self.roster = sorted(calls, key=lambda call: call["end"]), roster
        self.users: dict[str, str] = {call["device"]: call["out"] for call in self.of("init")}
        self.edits: dict[str, Event] = {call["value"]: call for call in self.of("set")}
        self.statuses = [call for call in self.of("status") if "status" in call]
        self.visits: dict[str, Visit] = defaultdict(Visit)
        for call in self.of("add"):
            visit = self.visits[call["user"]]
            visit.add_asked, visit.added = call["start"], self._confirmation(call)
        for call in self.of("remove"):
            visit = self.visits[call["user"]]
            visit.removal_asked, visit.removed = call["start"], self._confirmation(call)
        self.revocations = {
            call[device]: Visit(removal_asked=call["start"], removed=self._settlement(call))
            for call in self.of("revoke")
            for device in ("lost", "linked")
            if device in call
        }

    def of(self, *ops: str) -> list[Event]:
        return [call for call in self.calls if call["op"] in ops]

    def visit(self, call: Event) -> Visit:
        return self.revocations.get(call["device"]) or self.visits.get(self.users.get(call["device"], ""), Visit())

    def boards(self) -> Iterator[tuple[Event, Board]]:
        """Each printed board in turn. A board is valid until the next is yielded."""
        boards: dict[str, Board] = defaultdict(dict)
        for call in self.calls:
            if "changed" in call:
                board = boards[call["device"]]
                board.update(call["changed"])
                for key in call["gone"]:
                    board.pop(key, None)
                yield call, board

    def final_boards(self) -> dict[str, Board]:
        return {call["device"]: dict(board) for call, board in self.boards() if is_final(call)}

    def first_answer(self, reader: str, since: float) -> float:
        """When a call of a member, or of this reader, next ended. A member may have handed a removal over by then."""
        calls = (call for call in self.calls if call["device"] in self.roster or call["device"] == reader)
        return min((call["end"] for call in calls if call["end"] > since), default=math.inf)

    def arrival(self, edit: Event) -> float:
        """When its command ended, or a device first printed it."""
        prints = (call for call in self.calls if edit["value"] in call.get("changed", {}).values())
        return float(min(call["end"] for call in (edit, *prints)))

    def asked_for(self, edit: Event, read: Event) -> float:
        """The start of the first call that can have fetched the edit which `read` was first to print."""
        if read["op"] == "watch":
            return float(read["start"] - PRINTING)
        own = [call for call in self.calls if call["device"] == read["device"] and call["end"] <= read["end"]]
        since = max([edit["start"], *(call["end"] for call in own if "changed" in call and call is not read)])
        return min((call["start"] for call in own if call["end"] > since), default=math.inf)

    def author_knew(self, edit: Event, visit: Visit) -> bool:
        """Whether an earlier call of its author can have brought news of the removal."""
        earlier = (call for call in self.calls if call["device"] == edit["device"] and call["end"] <= edit["start"])
        return any(call["end"] > visit.removal_asked for call in earlier)

    def _confirmation(self, change: Event) -> float:
        if change["exit"] == 0:
            return float(change["end"])
        for call in self.statuses:
            is_later = call["device"] == change.get("checker", change["device"]) and call["start"] >= change["end"]
            if is_later and (change["user"] in call["status"]["members"]) == (change["op"] == "add"):
                return float(call["end"])
        return math.inf

    def _settlement(self, change: Event) -> float:
        """When the command, or a later `sync` of its device, exited with 0."""
        syncs = (call for call in self.of("sync") if call["device"] == change["device"])
        done = (call["end"] for call in (change, *syncs) if call["exit"] == 0 and call["end"] >= change["end"])
        return min(done, default=math.inf)


class History:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.calls = [event for event in events if "device" in event]
        self.faults = self.of("fault") + faults_from(self.of("silence"))
        rosters = {event["team"]: event["members"] for event in self.of("roster")}
        self.teams = [
            TeamHistory([call for call in self.calls if call["team"] == team], rosters.get(team, {}))
            for team in sorted({call["team"] for call in self.calls})
        ]
        wide = [fault for fault in self.faults if len(fault["relays"]) > 1 or fault["kind"] == "partition"]
        self._wide = sorted(wide, key=lambda fault: -fault["end"])

    def of(self, op: str) -> list[Event]:
        return [event for event in self.events if event["op"] == op]

    def owed_before(self, read: Event) -> float:
        """A read that exits with 0 must reflect whatever was confirmed before the time returned."""
        calm_until: float = read["start"]
        near = [fault for fault in self.faults if fault["start"] < read["end"] and calm_until - SPREAD < fault["end"]]
        # Four sound relays include a signer of every saved edit, and a voter of every change.
        if len({seat for fault in near for seat in fault["relays"]}) <= 1 and not any(f in self._wide for f in near):
            return calm_until
        for fault in self._wide:
            if fault["end"] <= calm_until - SPREAD:
                break
            calm_until = min(calm_until, fault["start"])
        return calm_until - SPREAD

    def is_partitioned(self, call: Event, grace: float = 0) -> bool:
        cuts = (fault for fault in self.faults if fault["kind"] == "partition")
        return any(cut["start"] <= call["end"] and call["start"] <= cut["end"] + grace for cut in cuts)

    def apart_throughout(self, told: float, until: float) -> set[int]:
        """The relays that a partition has kept from a majority ever since a removal was told."""
        cuts = (fault for fault in self.faults if fault["kind"] == "partition")
        lasting = (cut for cut in cuts if cut["start"] - HANDOVER <= told and max(told, until) <= cut["end"])
        # The record names those outside the largest side. If that is no majority either, all five are apart.
        return {seat for cut in lasting for seat in (cut["relays"] if len(cut["relays"]) < 3 else range(5))}

    def only_reached_the_unaware(self, edit: Event, visit: Visit) -> bool:
        return any(outage["start"] < edit["start"] < outage["end"] for outage in self._left_to_the_unaware(visit))

    def passed_among_the_unaware(self, team: TeamHistory, edit: Event, read: Event) -> bool:
        """The edit and its removed reader met at relays that had missed the removal, before anyone could tell them."""
        visit = team.visit(read)
        for outage in self._left_to_the_unaware(visit):
            told = min(outage["end"], team.first_answer(read["device"], outage["start"]))
            was_sent_there = outage["start"] - HANDOVER < edit["start"] < told and outage["start"] < team.arrival(edit)
            if was_sent_there and team.asked_for(edit, read) < told:
                return not team.author_knew(edit, visit)
        return False

    def _left_to_the_unaware(self, visit: Visit) -> Iterator[Event]:
        """An outage of three relays, if the other two were down from before the removal until it began."""
        outages = sorted((fault for fault in self.faults if fault["kind"] == "down"), key=lambda fault: fault["start"])
        return (
            second
            for first, second in itertools.pairwise(outages)
            if len(first["relays"]) == 2
            and sorted(first["relays"] + second["relays"]) == list(range(5))
            and second["start"] - first["end"] <= HANDOVER
            and first["start"] < visit.removal_asked < second["start"]
            # A rebooted relay counts as down, but it runs and has kept what it knew.
            and second["name"] != "reboot_decides"
        )


def is_final(call: Event) -> bool:
    return bool(call["phase"] == "final" and call["exit"] == 0)


def is_within(call: Event, fault: Event) -> bool:
    return bool(fault["start"] < call["start"] and call["end"] < fault["end"])


def name(call: Event) -> str:
    return f"{call['device']} {call['op']} at {call['start']:.2f} via {call.get('relay') or 'any relay'}"
