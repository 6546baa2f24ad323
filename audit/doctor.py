"""Tests the checker: forges one broken promise at a time into a real record, and requires each to be caught."""

import json
import math
from collections.abc import Callable, Iterator

from check import check, events_from_arguments
from common import CANARY, Event
from history import SPREAD, History, TeamHistory, is_final
from leaks import leaks
from scene import Scene

Forgery = Callable[[Scene], None]


def one_history(scene: Scene) -> None:
    scene.status["status"]["fingerprint"] = "forked"


def changes_hold(scene: Scene) -> None:
    scene.status["status"]["members"].append(scene.add["user"])


def final_members_are_wrong(scene: Scene) -> None:
    scene.status["phase"] = "final"
    scene.status["status"]["members"].append("stranger")


def value_nobody_wrote(scene: Scene) -> None:
    scene.guest_read["changed"][scene.saved_key] = "invented"


def saved_is_kept(scene: Scene) -> None:
    scene.member_read["gone"].append(scene.saved_key)


def live_viewers_get_it(scene: Scene) -> None:
    for call in (call for call in scene.events if call["op"] == "watch"):
        call["changed"].pop(scene.saved_key, None)


def one_board(scene: Scene) -> None:
    print_edit(scene.member_read, scene.rival)


def removed_read_nothing(scene: Scene) -> None:
    print_edit(scene.guest_export, scene.secret)


def boards_are_listed(scene: Scene) -> None:
    scene.listing["printed"][0]["title"] = ""


def side_boards_are_kept(scene: Scene) -> None:
    scene.member_glance["printed"].clear()


def removed_read_no_side_board(scene: Scene) -> None:
    scene.guest_glance["printed"][scene.jot["device"]] = CANARY


def revoked_reads(scene: Scene) -> None:
    print_edit(scene.phone_export, scene.secret)


def print_edit(read: Event, edit: Event) -> None:
    read["changed"][edit["key"]] = edit["value"]


def removed_write_nothing(scene: Scene) -> None:
    scene.late_edit["exit"] = 0


def near_miss(first: list[int], second: list[int], lead: float = 0.01, gap: float = 0, lag: float = 0.01) -> Forgery:
    """A late edit counts, after two outages that differ in one way from those that would excuse it."""

    def late_edit_near_the_exception(scene: Scene) -> None:
        removed_write_nothing(scene)
        asked, made = scene.removal["start"], scene.late_edit["start"]
        scene.outage(first, asked - lead, made - 0.1 - gap)
        scene.outage(second, made - 0.1, made + lag)

    return late_edit_near_the_exception


EXCUSED = near_miss([0, 1], [2, 3, 4])
NEAR_MISSES = [
    near_miss([0], [1, 2, 3, 4]),
    near_miss([0, 1], [2, 3]),
    near_miss([0, 1], [1, 2, 3]),
    near_miss([0, 1], [2, 3, 4], lead=-0.01),
    near_miss([0, 1], [2, 3, 4], gap=1),
    near_miss([0, 1], [2, 3, 4], lag=-0.01),
]


def overheard(**changes: Event) -> Forgery:
    """A removed guest reads an edit at two relays that missed its removal. `changes` take away one excuse for it."""

    def late_read_near_the_exception(scene: Scene) -> None:
        removed_read_nothing(scene)
        scene.outage([], 0, 0)
        scene.outage([], 0, 0)
        # Times are in seconds after the removal was confirmed.
        parts: dict[str, tuple[Event, Event]] = {
            "absence": (scene.events[-2], {"relays": [0, 1], "start": -5, "end": 0.1}),
            "outage": (scene.events[-1], {"relays": [2, 3, 4], "start": 0.2, "end": 8}),
            "edit": (scene.secret, {"device": "writer", "start": 0.05, "end": 2.7}),
            "answer": (scene.rival, {"start": 0.4, "end": 2.4}),
            "fetch": (scene.late_edit, {"start": 1.5, "end": 4.7}),
            "read": (scene.guest_export, {"start": 4.8, "end": 4.9}),
            "other": (scene.phone_export, {"device": "writer", "op": "show", "exit": 3, "start": -1, "end": -0.9}),
        }
        for part, (event, facts) in parts.items():
            event |= facts | changes.get(part, {})
            for moment in ("start", "end"):
                event[moment] += scene.removal["end"]
        if scene.phone_export.pop("prints_it", False):
            print_edit(scene.phone_export, scene.secret)
        if scene.secret["device"] == "remover":
            scene.secret["device"] = scene.removal["device"]

    return late_read_near_the_exception


EXCUSED_READS = [overheard(), overheard(read={"op": "watch", "start": 2.5, "end": 2.5})]
NEARLY_EXCUSED_READS = [
    # A relay that knew of the removal was in reach.
    overheard(absence={"relays": [0]}, outage={"relays": [1, 2, 3, 4]}),
    overheard(outage={"relays": [2, 3]}),
    overheard(outage={"relays": [1, 2, 3]}),
    overheard(outage={"name": "reboot_decides"}),
    overheard(absence={"start": -0.05}),
    overheard(absence={"end": -0.4}),
    overheard(outage={"end": 1.4}),
    # The edit can have gone to a relay that knew.
    overheard(edit={"end": 0.15}),
    overheard(other={"start": 0.1, "end": 0.15, "prints_it": True}),
    overheard(absence={"end": 0.5}, outage={"start": 0.6}),
    # Its author knew.
    overheard(edit={"device": "remover"}),
    overheard(other={"start": 0.01, "end": 0.04}),
    overheard(other={"start": -0.5, "end": -0.05}),
    # A member had reached the two relays before the edit was made, or before the guest asked for it.
    overheard(edit={"start": 2.5}),
    overheard(fetch={"start": 2.5}),
    overheard(read={"op": "watch", "start": 3, "end": 3}),
    overheard(other={"device": "guest", "start": 4.72, "end": 4.75}),
    # The guest had been refused before the edit was made.
    overheard(other={"device": "guest", "exit": 1, "start": 0.3, "end": 0.5}, fetch={"start": 0.4}, edit={"start": 1}),
]


def no_commit_without_majority(scene: Scene) -> None:
    scene.outage([0, 1, 2], scene.add["start"] - 0.01, scene.add["end"] + 0.01)


def work_goes_on(scene: Scene) -> None:
    start = scene.later()
    scene.outage([0, 1, 2], start, start + 30)


def one_relay_carries_edits(scene: Scene) -> None:
    start = scene.later()
    scene.outage([0, 1, 2, 3], start, start + 30)


def answers_are_complete(scene: Scene) -> None:
    scene.guest_read["changed"].clear()


def stale_read(seats: list[int], age: float) -> Forgery:
    """A read lacks one edit, which was saved `age` seconds earlier. These relays went down just before it."""

    def read_lacks_one_edit(scene: Scene) -> None:
        read = scene.guest_read
        scene.unsaved_edit |= {"exit": 0, "end": read["start"] - age}
        if seats:
            scene.outage(seats, read["start"] - 0.01, read["end"] + 0.01)

    return read_lacks_one_edit


STALE_READS = [stale_read([], 0.01), stale_read([0], 0.01), stale_read([0, 1], 3.1)]


def unconfirmed_goes_out(scene: Scene) -> None:
    scene.unsaved_edit["exit"] = 3


def faults_cost_only_time(scene: Scene) -> None:
    scene.unsaved_edit["exit"] = 1


def one_sync_fails(scene: Scene) -> None:
    scene.overtake_a_set(failing_syncs=1)


def a_second_sync_fails(scene: Scene) -> None:
    scene.overtake_a_set(failing_syncs=2)


def rights_are_enforced(scene: Scene) -> None:
    scene.forbidden["exit"] = 0


def intruder_reads(scene: Scene) -> None:
    scene.forbidden |= {"exit": 3, "out": CANARY}


def attachments_are_kept(scene: Scene) -> None:
    scene.attach["digest"] = "other"


def no_plaintext(scene: Scene) -> None:
    scene.events.append({"op": "scan", "bytes": 1, "leaks": ["forged"], "panics": []})


def nodes_recover(scene: Scene) -> None:
    scene.events.append({"op": "recovery", "name": "forged", "stuck": ["tokyo"]})


def lab_finds_nothing(scene: Scene) -> None:
    """The one violation that a partition would excuse, with no partition."""
    late = {"promise": "removal_holds", "detail": "at 0 µs, made after another device was told of the removal"}
    scene.events.append({"op": "lab", "violations": [late], "violation_count": 1, "start": 0, "end": math.inf})


def void_run(scene: Scene) -> None:
    lab = {"op": "lab", "violations": [], "violation_count": 0, "start": 0, "end": math.inf}
    scene.events.append(lab | {"void": ["a worker's result is missing"]})


def leak_beside_a_cut(relays: tuple[int, int] = (0, 0), made: float = 2, cut_at: float = 0) -> Forgery:
    """Relay 0 is apart for 5 s. A removal is told at 1 s. As it stands, the sender and the reader are excused."""

    def leak_in_the_lab(scene: Scene) -> None:
        # Before the load, since a fault after it would break this rule in another way.
        start = min(event["start"] for event in scene.events if "start" in event) - 60
        arrivals = [{"stream": "s", "sequences": {"end": 1}, "epoch": 0, "at": (made + 0.1) * 1e6}]
        senders, readers = ([{"since": 0, "relay": relay}] for relay in relays)
        seats = [
            {"epochs": [{"epoch": 1, "at": 1e6}], "sent": {}},
            {"epochs": [], "sent": {"s": [{"made": made * 1e6}]}, "stays": senders},
            {"epochs": [], "sent": {}, "arrivals": arrivals, "stays": readers},
        ]
        removal = {"kind": {"Remove": 2}, "outcome": {"Committed": {"epoch": 1}}}
        found = list(leaks({"name": "forged", "seats": seats, "changes": [removal]}))
        scene.outage([0], start + cut_at, start + cut_at + 5, "partition")
        scene.events.append({"op": "leaks", "start": start, "violations": found})

    return leak_in_the_lab


NEARLY_EXCUSED_LEAKS = [
    leak_beside_a_cut(made=6),
    leak_beside_a_cut(relays=(1, 0)),
    leak_beside_a_cut(relays=(0, 1)),
    leak_beside_a_cut(made=3, cut_at=2),
]


def editors_carry_on(scene: Scene) -> None:
    start = scene.later()
    scene.outage([0], start, start + 1)
    scene.events.append({"op": "waits", "start": start, "longest": {"stall": 3.1}})


def slow_when_cut_off(seats: list[int], wait: str) -> Forgery:
    def stall_in_a_cut(scene: Scene) -> None:
        start = scene.later()
        scene.outage(seats, start, start + 1)
        scene.events[-1]["name"] = "cut_off"
        scene.events.append({"op": "waits", "start": start, "longest": {wait: 3.1}})

    return stall_in_a_cut


SLOW_CUTS = [
    slow_when_cut_off([0], "npm"),
    slow_when_cut_off([0, 1, 2], "stall"),
    slow_when_cut_off([0, 1, 2, 3], "seen"),
]


def untested(history: History) -> Iterator[str]:
    """What no team's real calls gave the rules a chance to judge."""

    def owed_an_edit(team: TeamHistory, read: Event) -> bool:
        saved = (edit["end"] for edit in team.edits.values() if edit["exit"] == 0)
        return read["exit"] == 0 and not is_final(read) and any(end < history.owed_before(read) for end in saved)

    def is_late(team: TeamHistory, call: Event) -> bool:
        return bool(call["start"] > team.visit(call).removed)

    def must_not_count(team: TeamHistory, edit: Event) -> bool:
        is_excused = history.is_partitioned(edit, SPREAD) or history.only_reached_the_unaware(edit, team.visit(edit))
        return is_late(team, edit) and not is_excused

    cases: list[tuple[str, str, Callable[[TeamHistory, Event], bool]]] = [
        ("a read under load that owed an edit", "show", owed_an_edit),
        ("a removed guest's export", "export", lambda team, call: is_late(team, call) and "guest" in call["device"]),
        ("a revoked device's export", "export", lambda team, call: call["device"] in team.revocations),
        ("a removed device's edit", "set", must_not_count),
        ("rival edits", "set", lambda _, call: call["key"] == "contested"),
        ("a confirmed add", "add", lambda _, call: call["exit"] == 0),
        ("a saved attachment", "attach", lambda _, call: call["exit"] == 0),
        ("a forbidden call", "forbidden", lambda _, call: True),
    ]
    if history.of("make_board"):
        cases += [
            ("a removed guest's side board", "jot", lambda _, call: call["exit"] == 0 and "guest" in call["device"]),
            ("a removed guest's copy of a side board", "glance", lambda _, call: "copy" in call and "printed" in call),
        ]
    for what, op, fits in cases:
        if not any(fits(team, call) for team in history.teams for call in team.of(op)):
            yield what


def main() -> None:
    events = events_from_arguments(__doc__)
    if gaps := list(untested(History(events))):
        raise SystemExit(f"the whole record lacks {', '.join(gaps)}")
    models = {event["op"]: event for event in events}
    one_team = json.dumps([event for event in events if event.get("team", 0) == 0])

    def problems(forge: Forgery) -> dict[str, int]:
        scene = Scene(json.loads(one_team), models)
        forge(scene)
        return {rule: len(found) for rule, found in check(scene.events).items()}

    honest = problems(lambda _: None)
    if any(honest[rule] > len(found) for rule, found in check(json.loads(one_team)).items()):
        raise SystemExit("the scene breaks a rule before anything is forged")
    excused = [(removed_write_nothing.__name__, EXCUSED), (lab_finds_nothing.__name__, leak_beside_a_cut())]
    excused += [(removed_read_nothing.__name__, forge) for forge in EXCUSED_READS]
    excused += [(faults_cost_only_time.__name__, one_sync_fails)]
    if any(problems(forge)[rule] > honest[rule] for rule, forge in excused):
        raise SystemExit("the near misses are not near the exception")
    # Each rule has a forgery of the same name above.
    forgeries: list[tuple[str, Forgery]] = [(rule, globals()[rule]) for rule in honest]
    forgeries += [(lab_finds_nothing.__name__, forge) for forge in (void_run, *NEARLY_EXCUSED_LEAKS)]
    forgeries += [(changes_hold.__name__, final_members_are_wrong), (one_board.__name__, value_nobody_wrote)]
    forgeries += [(removed_read_nothing.__name__, revoked_reads), (rights_are_enforced.__name__, intruder_reads)]
    forgeries += [(removed_write_nothing.__name__, forge) for forge in NEAR_MISSES]
    forgeries += [(removed_read_nothing.__name__, forge) for forge in NEARLY_EXCUSED_READS]
    forgeries += [(answers_are_complete.__name__, forge) for forge in STALE_READS]
    forgeries += [(editors_carry_on.__name__, forge) for forge in SLOW_CUTS]
    forgeries += [(faults_cost_only_time.__name__, a_second_sync_fails)]
    missed = [forge.__name__ for rule, forge in forgeries if problems(forge)[rule] <= honest[rule]]
    print(f"the checker caught {len(forgeries) - len(missed)} of {len(forgeries)} forgeries", *missed)
    raise SystemExit(1 if missed else 0)


if __name__ == "__main__":
    main()
