"""Tests the checker: forges one broken promise at a time into a real record, and requires each to be caught."""

import json
import math
from collections.abc import Callable

from check import check, events_from_arguments
from common import Event
from history import SPREAD, History, TeamHistory, is_final
from leaks import leaks

Forgery = Callable[[History, TeamHistory], None]


def last(team: TeamHistory, op: str, device: str) -> Event:
    return [call for call in team.of(op) if call["device"].endswith(device) and call["exit"] == 0][-1]


def saved_key(team: TeamHistory) -> str:
    return next(str(edit["key"]) for edit in team.edits.values() if edit["exit"] == 0 and "-writer" in edit["key"])


def removed_guest(team: TeamHistory) -> Event:
    return next(call for call in team.of("export") if "-guest" in call["device"])


def outage(seats: list[int], start: float, end: float) -> Event:
    return {"op": "fault", "name": "forged", "play": start, "kind": "down", "relays": seats, "start": start, "end": end}


def one_history(_: History, team: TeamHistory) -> None:
    last(team, "status", "reader")["status"]["fingerprint"] = "forked"


def changes_hold(_: History, team: TeamHistory) -> None:
    last(team, "status", "reader")["status"]["members"].append(team.users[removed_guest(team)["device"]])


def saved_is_kept(_: History, team: TeamHistory) -> None:
    last(team, "show", "newcomer-tokyo")["gone"].append(saved_key(team))


def live_viewers_get_it(_: History, team: TeamHistory) -> None:
    key = saved_key(team)
    for call in team.of("watch"):
        call["changed"].pop(key, None)


def one_board(_: History, team: TeamHistory) -> None:
    read = last(team, "show", "sleeper")
    rivals = (value for value, edit in team.edits.items() if edit["key"] == "contested")
    read["changed"]["contested"] = next(value for value in rivals if value != read["changed"].get("contested"))


def removed_read_nothing(history: History, team: TeamHistory) -> None:
    read_last_edit(history, team, removed_guest(team))


def read_last_edit(history: History, team: TeamHistory, read: Event) -> None:
    edit = [edit for edit in team.edits.values() if "guest" not in edit["device"] and not history.is_partitioned(edit)]
    read["changed"][edit[-1]["key"]] = edit[-1]["value"]


def removed_write_nothing(history: History, team: TeamHistory) -> None:
    count_a_late_edit(history, team)


def count_a_late_edit(history: History, team: TeamHistory) -> Event:
    late = (edit for edit in team.edits.values() if edit["start"] > team.visit(edit).removed)
    owed = (edit for edit in late if not history.only_reached_the_unaware(edit, team.visit(edit)))
    edit = next(edit for edit in owed if not history.is_partitioned(edit, SPREAD))
    edit["exit"] = 0
    return edit


def near_miss(first: list[int], second: list[int], lead: float = 0.01, gap: float = 0, lag: float = 0.01) -> Forgery:
    """A late edit counts, after two outages that differ in one way from those that would excuse it."""

    def late_edit_near_the_exception(history: History, team: TeamHistory) -> None:
        edit = count_a_late_edit(history, team)
        asked, switch = team.visit(edit).removal_asked, edit["start"] - 0.1
        # Real faults between the two would hide a checker that excuses too much.
        for fault in history.of("fault"):
            if asked - lead <= fault["start"] <= switch:
                history.events.remove(fault)
        history.events += [outage(first, asked - lead, switch - gap), outage(second, switch, edit["start"] + lag)]

    return late_edit_near_the_exception


NEAR_MISSES = [
    near_miss([0], [1, 2, 3, 4]),
    near_miss([0, 1], [2, 3]),
    near_miss([0, 1], [1, 2, 3]),
    near_miss([0, 1], [2, 3, 4], lead=-0.01),
    near_miss([0, 1], [2, 3, 4], gap=1),
    near_miss([0, 1], [2, 3, 4], lag=-0.01),
]


def no_commit_without_majority(history: History, team: TeamHistory) -> None:
    add = last(team, "add", "admin0")
    history.events.append(outage([0, 1, 2], add["start"] - 0.01, add["end"] + 0.01))


def work_goes_on(history: History, team: TeamHistory) -> None:
    end = team.calls[-1]["end"]
    history.events.append(outage([0, 1, 2], end, end + 30))


def one_relay_carries_edits(history: History, team: TeamHistory) -> None:
    end = team.calls[-1]["end"]
    history.events.append(outage([0, 1, 2, 3], end, end + 30))


def answers_are_complete(history: History, team: TeamHistory) -> None:
    first = next(edit for edit in team.edits.values() if edit["exit"] == 0)
    reads = (call for call in team.of("show") if call["exit"] == 0 and not is_final(call) and "guest" in call["device"])
    next(read for read in reads if history.owed_before(read) > first["end"])["changed"].clear()


def unconfirmed_goes_out(history: History, team: TeamHistory) -> None:
    history.events.append(last(team, "set", "writer0") | {"exit": 3, "key": "dropped", "value": "dropped"})


def faults_cost_only_time(_: History, team: TeamHistory) -> None:
    last(team, "set", "writer0")["exit"] = 1


def rights_are_enforced(_: History, team: TeamHistory) -> None:
    team.of("forbidden")[0]["exit"] = 0


def attachments_are_kept(_: History, team: TeamHistory) -> None:
    last(team, "attach", "steward")["digest"] = "other"


def revoked_reads(history: History, team: TeamHistory) -> None:
    read_last_edit(history, team, next(call for call in team.of("export") if call["device"] in team.revocations))


def no_plaintext(history: History, _: TeamHistory) -> None:
    history.of("scan")[0]["leaks"].append("forged")


def nodes_recover(history: History, _: TeamHistory) -> None:
    history.events.append({"op": "recovery", "name": "forged", "stuck": ["tokyo"]})


def lab_finds_nothing(history: History, _: TeamHistory) -> None:
    """The one violation that a partition would excuse, with no partition."""
    late = {"promise": "removal_holds", "detail": "at 0 µs, made after another device was told of the removal"}
    history.events.append({"op": "lab", "violations": [late], "violation_count": 1, "start": 0, "end": math.inf})


def void_run(history: History, _: TeamHistory) -> None:
    lab = {"op": "lab", "violations": [], "violation_count": 0, "start": 0, "end": math.inf}
    history.events.append(lab | {"void": ["a worker's result is missing"]})


def leak_after_heal(history: History, team: TeamHistory) -> None:
    """A removed device gets an edit that was made in a partition, and then one made a second after it."""
    start = team.calls[0]["start"] - 60
    sent = {"s": [{"made": 2e6}, {"made": 6e6}]}
    arrivals = [{"stream": "s", "sequences": {"end": end}, "epoch": 0, "at": 7e6} for end in (1, 2)]
    seats = [
        {"epochs": [{"epoch": 1, "at": 1e6}], "sent": {}},
        {"epochs": [], "sent": sent},
        {"epochs": [], "sent": {}, "arrivals": arrivals},
    ]
    removal = {"kind": {"Remove": 2}, "outcome": {"Committed": {"epoch": 1}}}
    found = list(leaks({"name": "forged", "seats": seats, "changes": [removal]}))
    cut = outage([0], start, start + 5) | {"kind": "partition"}
    history.events += [cut, {"op": "leaks", "start": start, "violations": found}]


def editors_carry_on(history: History, team: TeamHistory) -> None:
    end = team.calls[-1]["end"]
    history.events += [outage([0], end, end + 1), {"op": "waits", "start": end, "longest": {"stall": 3.1}}]


def main() -> None:
    events = events_from_arguments(__doc__)
    one_team = json.dumps([event for event in events if event.get("team", 0) == 0])
    missed = []
    honest = check(json.loads(one_team))
    # Each rule has a forgery of the same name above.
    forgeries: list[tuple[str, Forgery]] = [(rule, globals()[rule]) for rule in honest]
    forgeries += [(lab_finds_nothing.__name__, forge) for forge in (void_run, leak_after_heal)]
    forgeries += [(removed_read_nothing.__name__, revoked_reads)]
    forgeries += [(removed_write_nothing.__name__, forge) for forge in NEAR_MISSES]
    for rule, forge in forgeries:
        history = History(json.loads(one_team))
        forge(history, history.teams[0])
        if len(check(history.events)[rule]) <= len(honest[rule]):
            missed.append(forge.__name__)
    print(f"the checker caught {len(forgeries) - len(missed)} of {len(forgeries)} forgeries", *missed)
    raise SystemExit(1 if missed else 0)


if __name__ == "__main__":
    main()
