"""Checks records against the promises in promises.md. Exits with 1 if one is broken."""

import argparse
import math
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from common import CANARY, KEEPS_REFUSED_WORK, KILLED, OVERTAKEN, Event, read_events
from history import SPREAD, History, TeamHistory, is_final, is_within, name
from leaks import TOLD
from stalls import plays, print_table

# Seconds that a fault must last before progress during it is required.
LONG_FAULT = 10
# Seconds for which a connected editor may stall when one relay is harmed, or a cut leaves it one or two.
LONGEST_STALL = 3
CHANGES = ("add", "remove", "rotate")
Problems = Iterator[str]


def one_history(_: History, team: TeamHistory) -> Problems:
    epochs: dict[int, tuple[str, list[str]]] = {}
    reached: dict[str, int] = {}
    for call in team.statuses:
        status = call["status"]
        # A device that is still joining prints no epoch.
        epoch = -1 if status["epoch"] is None else status["epoch"]
        view = (status["fingerprint"], sorted(status["members"]))
        if epochs.setdefault(epoch, view) != view:
            yield f"{name(call)} has another epoch {epoch}"
        if epoch < reached.get(call["device"], -1):
            yield f"{name(call)} went back to epoch {epoch}"
        reached[call["device"]] = epoch


def changes_hold(history: History, team: TeamHistory) -> Problems:
    for call in (call for call in team.statuses if call["exit"] == 0):
        owed, members = history.owed_before(call), call["status"]["members"]
        for user, visit in team.visits.items():
            if user in members and (visit.removed < owed or call["end"] < visit.add_asked):
                yield f"{name(call)} lists {user[:8]}, who is not a member"
            if user not in members and visit.added < owed and call["end"] < visit.removal_asked:
                yield f"{name(call)} lacks the member {user[:8]}"
        if is_final(call) and set(members) != set(team.roster.values()):
            yield f"{name(call)} ends with the wrong members"


def saved_is_kept(_: History, team: TeamHistory) -> Problems:
    saved = {edit["key"] for edit in team.edits.values() if edit["exit"] == 0}
    for device, board in team.final_boards().items():
        if lost := saved - board.keys():
            yield f"{device} ends without {len(lost)} saved edits, such as {min(lost)}"


def live_viewers_get_it(_: History, team: TeamHistory) -> Problems:
    saved = {edit["key"] for edit in team.edits.values() if edit["exit"] == 0}
    watched = (call for call in team.of("watch") if call["device"] in team.roster)
    if unseen := saved.difference(*(call["changed"] for call in watched)):
        yield f"the live viewer never printed {len(unseen)} saved edits, such as {min(unseen)}"


def one_board(_: History, team: TeamHistory) -> Problems:
    boards = team.final_boards()
    first = next(iter(boards), "")
    yield from (
        f"{device} and {first} end with different boards" for device in boards if boards[device] != boards[first]
    )
    last = {edit["key"]: edit for edit in team.edits.values() if edit["key"].startswith("own-")}
    for key, edit in last.items():
        if boards and boards[first].get(key) != edit["value"]:
            yield f"{key} does not end with its only writer's last value"
    for call, _board in team.boards():
        for key, value in call["changed"].items():
            made = team.edits.get(value)
            if not made or made["key"] != key or made["start"] > call["end"]:
                yield f"{name(call)} printed {key}={value}, which nobody had written"


def late_reads(team: TeamHistory) -> Iterator[tuple[Event, Event]]:
    """Each edit that a device printed though it was made after that device's removal, and the call that did."""
    for call, _board in team.boards():
        for edit in (team.edits[value] for value in call["changed"].values() if value in team.edits):
            if edit["start"] > team.visit(call).removed and edit["device"] != call["device"]:
                yield edit, call


def removed_read_nothing(history: History, team: TeamHistory) -> Problems:
    for edit, call in late_reads(team):
        is_cut_off = history.apart_throughout(team.visit(call).removed, edit["start"])
        if not (is_cut_off or history.passed_among_the_unaware(team, edit, call)):
            yield f"{name(call)} read {edit['value']}, made after its removal was confirmed"


def late_edits_that_count(history: History, team: TeamHistory) -> Iterator[tuple[Event, bool]]:
    """Each, and whether the guarantees excuse it."""
    kept = {value for board in team.final_boards().values() for value in board.values()}
    for edit in team.edits.values():
        removed = team.visit(edit).removed
        # Its receipts need two relays that have not heard.
        is_late = edit["start"] > removed and len(history.apart_throughout(removed, edit["start"] - SPREAD)) < 2
        if is_late and (edit["exit"] == 0 or edit["value"] in kept):
            yield edit, history.only_reached_the_unaware(edit, team.visit(edit))


def removed_write_nothing(history: History, team: TeamHistory) -> Problems:
    for edit, is_excused in late_edits_that_count(history, team):
        if not is_excused:
            yield f"{name(edit)} counted after its removal was confirmed"


def no_commit_without_majority(history: History, team: TeamHistory) -> Problems:
    for fault in (fault for fault in history.faults if len(fault["relays"]) >= 3):
        needy = [] if fault["kind"] == "full" else [*CHANGES, "revoke", "link", "invite", "uninvite", "show", "status"]
        needy += ["set", "attach"] if len(fault["relays"]) > 3 else []
        for call in team.of(*needy):
            if call["exit"] == 0 and is_within(call, fault):
                yield f"{name(call)} exited with 0 during {fault['name']}"


def work_goes_on(history: History, team: TeamHistory) -> Problems:
    for fault in (fault for fault in history.faults if fault["end"] - fault["start"] >= LONG_FAULT):
        done = {call["op"] for call in team.calls if call["exit"] == 0 and is_within(call, fault)}
        if len(fault["relays"]) <= 3 and "set" not in done:
            yield f"team {team.calls[0]['team']} saved no edit during {fault['name']}"
        if len(fault["relays"]) <= 2 and not done.intersection(CHANGES):
            yield f"team {team.calls[0]['team']} committed no change during {fault['name']}"


def one_relay_carries_edits(history: History, team: TeamHistory) -> Problems:
    watched = [call for call in team.of("watch") if call["device"] in team.roster]
    for fault in (fault for fault in history.faults if fault["end"] - fault["start"] >= LONG_FAULT):
        seen = {value for call in watched if is_within(call, fault) for value in call["changed"].values()}
        made = {value for value, edit in team.edits.items() if edit["start"] > fault["start"]}
        if len(fault["relays"]) <= 4 and not seen & made:
            yield f"team {team.calls[0]['team']}'s live viewer printed no new edit during {fault['name']}"


def answers_are_complete(history: History, team: TeamHistory) -> Problems:
    saved = [edit for edit in team.edits.values() if edit["exit"] == 0]
    saved_keys = {edit["key"] for edit in saved}
    for call, board in team.boards():
        if lost := saved_keys.intersection(call["gone"]):
            yield f"{name(call)} no longer has {min(lost)}"
        if call["op"] == "show" and call["exit"] == 0:
            owed = history.owed_before(call)
            if missing := [edit for edit in saved if edit["end"] < owed and edit["key"] not in board]:
                age = call["start"] - missing[0]["end"]
                yield f"{name(call)} lacks {len(missing)} edits, such as {missing[0]['key']}, saved {age:.1f} s before"


def unconfirmed_goes_out(_: History, team: TeamHistory) -> Problems:
    board = next(iter(team.final_boards().values()), {})
    for edit in team.edits.values():
        if edit["exit"] == 3 and edit["device"] in team.roster and edit["key"] not in board:
            yield f"{name(edit)} exited with 3 and never went out"
    for user, visit in team.visits.items():
        if visit.added == math.inf or visit.removal_asked < visit.removed == math.inf:
            yield f"a change to {user[:8]} never committed"
    for device, visit in team.revocations.items():
        if visit.removed == math.inf:
            yield f"the revocation of {device} never ended"


def keeps_an_overtaken_edit(team: TeamHistory, call: Event) -> bool:
    """An unconfirmed edit of the one key that several write has met a value that it had not seen.

    That fails one `sync`, after which the team discards the edit.
    """
    if call["op"] != "sync" or not call["err"].endswith(KEEPS_REFUSED_WORK):
        return False
    own = [other for other in team.calls if other["device"] == call["device"] and other["start"] <= call["start"]]
    was_left = any(other["op"] == "set" and other["key"] == "contested" and other["exit"] != 0 for other in own)
    told = max((other["start"] for other in own if OVERTAKEN in other.get("err", "")), default=math.inf)
    failed_since = [other for other in own if other["op"] == "sync" and other["exit"] == 1 and other["start"] >= told]
    return was_left and failed_since == [call]


def faults_cost_only_time(_: History, team: TeamHistory) -> Problems:
    for call in team.calls:
        is_outsider = call["end"] > team.visit(call).removal_asked and call["op"] != "export"
        may_be_refused = is_outsider or call["op"] == "forbidden" or keeps_an_overtaken_edit(team, call)
        if call["exit"] not in (0, 3, KILLED) and not (call["exit"] == 1 and may_be_refused):
            yield f"{name(call)} exited with {call['exit']}: {call['err']}"
    for op in ("show", "status"):
        answered = {call["device"] for call in team.of(op) if is_final(call)}
        yield from (f"{device} got no final {op}" for device in team.roster.keys() - answered)
    if not team.roster:
        yield "a team's record is cut short"


def rights_are_enforced(_: History, team: TeamHistory) -> Problems:
    """Other rules would see the effect, as a value that nobody wrote or as a wrong member."""
    for call in team.of("forbidden"):
        if call["exit"] == 0 or CANARY in call["out"]:
            yield f"{name(call)} was allowed: {call['what']}"


def attachments_are_kept(_: History, team: TeamHistory) -> Problems:
    fetched = {call["attachment"]: call["digest"] for call in team.of("fetch") if call["exit"] == 0}
    for call in team.of("attach"):
        if call["exit"] == 0 and fetched.get(call["out"]) != call["digest"]:
            yield f"{name(call)} was saved, and a newcomer did not get the same bytes"


def boards_are_listed(history: History, team: TeamHistory) -> Problems:
    made = {call["out"]: call for call in team.of("make_board", "create")}
    saved = [call for call in team.of("make_board") if call["exit"] == 0]
    for call in (call for call in team.of("boards") if call["exit"] == 0):
        titles, owed = {entry["id"]: entry["title"] for entry in call["printed"]}, history.owed_before(call)
        yield from (f"{name(call)} lists {board}, which nobody made" for board in titles.keys() - made.keys())
        for making in saved:
            if making["end"] < owed and titles.get(making["out"]) != making["title"]:
                yield f"{name(call)} lacks the board of {making['device']}, or its title"


def side_boards_are_kept(history: History, team: TeamHistory) -> Problems:
    glances = [call for call in team.of("glance") if call["exit"] == 0 and "copy" not in call]
    for jot in (jot for jot in team.of("jot") if jot["exit"] == 0):
        later = [call for call in glances if call["board"] == jot["board"]]
        later = [call for call in later if is_final(call) or jot["end"] < history.owed_before(call)]
        yield from (f"{name(call)} lacks {name(jot)}" for call in later if jot["device"] not in call["printed"])
        if not any(map(is_final, later)):
            yield f"no newcomer could read the board of {name(jot)}"


def removed_read_no_side_board(_: History, team: TeamHistory) -> Problems:
    """Only the admin who has removed a guest writes on its board, so no exception applies."""
    jots = {(jot["board"], jot["device"]): jot for jot in team.of("jot")}
    for call in team.of("glance"):
        for author in call.get("printed", {}):
            jot = jots.get((call["board"], author))
            if not jot or (author != call["device"] and jot["start"] > team.visit(call).removed):
                yield f"{name(call)} read an edit of {author} that it had no right to, or of another board"


def no_plaintext(history: History) -> Problems:
    scans = history.of("scan")
    yield from (f"{path} holds plaintext" for scan in scans for path in scan["leaks"])
    if sum(scan["bytes"] > 0 for scan in scans) < 5:
        yield "fewer than five nodes were searched"


def nodes_recover(history: History) -> Problems:
    yield from (f"{path} shows a panic" for scan in history.of("scan") for path in scan["panics"])
    for event in history.of("recovery"):
        yield from (f"{node} did not recover from {event['name']}" for node in event["stuck"])


def lab_violations(history: History) -> Iterator[tuple[Event, bool]]:
    """Each, and whether both devices were at relays that could not know. The lab knows only of its own partitions."""
    restated = set()
    for found in history.of("leaks"):
        for leak in found["violations"]:
            restated.add(leak["group"])
            told, made = (found["start"] + leak.get(key, math.inf) / 1e6 for key in ("told", "made"))
            unaware = history.apart_throughout(told, made)
            yield leak, all(any(stay["relay"] in unaware for stay in stays) for stays in leak.get("stays", [[]]))
    for violation in (violation for lab in history.of("lab") for violation in lab["violations"]):
        if not (violation["detail"].endswith(TOLD) and violation.get("group") in restated):
            yield violation, False


def lab_finds_nothing(history: History) -> Problems:
    yield from (str(violation) for violation, is_excused in lab_violations(history) if not is_excused)
    for lab in history.of("lab"):
        yield from (f"the lab's run is void: {void}" for void in lab.get("void", []))
        if lab["violation_count"] > len(lab["violations"]):
            yield "the lab's report does not list all its violations"
        yield from (f"{fault['name']} outlasted the load" for fault in history.faults if fault["end"] > lab["end"])


def editors_carry_on(history: History) -> Problems:
    for play in plays(history):
        is_mild = all(len(fault["relays"]) == 1 and fault["kind"] != "partition" for fault in play.faults)
        in_reach = {5 - len(fault["relays"]) if fault["name"] == "cut_off" else None for fault in play.faults}
        for key, who in (("stall", "an editor"), ("npm", "an editor with the npm package")):
            if (is_mild or in_reach == {2}) and play.longest[key] > LONGEST_STALL:
                yield f"{who} stalled for {play.longest[key]:.1f} s in {play.name}"
        if in_reach == {1} and play.longest["seen"] > LONGEST_STALL:
            yield f"an edit took {play.longest['seen']:.1f} s to be seen with one relay in reach"


RUN_CHECKS: list[Callable[[History], Problems]] = [no_plaintext, nodes_recover, lab_finds_nothing, editors_carry_on]
TEAM_CHECKS: list[Callable[[History, TeamHistory], Problems]] = [
    one_history,
    changes_hold,
    saved_is_kept,
    live_viewers_get_it,
    one_board,
    removed_read_nothing,
    removed_write_nothing,
    no_commit_without_majority,
    work_goes_on,
    one_relay_carries_edits,
    answers_are_complete,
    unconfirmed_goes_out,
    faults_cost_only_time,
    rights_are_enforced,
    attachments_are_kept,
    boards_are_listed,
    side_boards_are_kept,
    removed_read_no_side_board,
]


def check(events: list[Event]) -> dict[str, list[str]]:
    history = History(events)
    found = {rule.__name__: [text for team in history.teams for text in rule(history, team)] for rule in TEAM_CHECKS}
    if not history.teams:
        found[faults_cost_only_time.__name__].append("the record has no calls")
    return found | {rule.__name__: list(rule(history)) for rule in RUN_CHECKS}


def describe(history: History) -> None:
    """Prints how much was tested, and what the documented exceptions excused."""
    print("calls:", tally(history.calls))
    for fault in (fault for fault in history.faults if fault["end"] - fault["start"] >= 2):
        inside = [call for call in history.calls if is_within(call, fault) and call["op"] in (*CHANGES, "set", "show")]
        print(f"  {fault['name']} {fault['relays']} {fault['end'] - fault['start']:.0f} s:", tally(inside))
    for lab in history.of("lab"):
        print("background load:", {key: lab.get(key) for key in ("edits_per_s", "changes_committed", "void")})
        excused = [is_excused for _, is_excused in lab_violations(history)]
        print(f"the lab's violations that a partition excuses: {sum(excused)} of {len(excused)}")
    print(f"slowest recovery: {max((event['seconds'] for event in history.of('recovery')), default=0):.1f} s")
    print_table(history)
    ages = []
    for team in history.teams:
        saved = [edit for edit in team.edits.values() if edit["exit"] == 0]
        for call, board in team.boards():
            if call["op"] == "show" and call["exit"] == 0:
                missed = [e["end"] for e in saved if e["end"] < call["start"] and e["key"] not in board]
                ages += [call["start"] - min(missed)] if missed else []
    print(f"reads that exited with 0 without an edit saved earlier: {len(ages)}, by up to {max(ages, default=0):.1f} s")
    overheard = [history.passed_among_the_unaware(team, *late) for team in history.teams for late in late_reads(team)]
    print(f"edits that a removed device read, partitions included: {len(overheard)}")
    print(f"of those, at two relays that had missed the removal: {sum(overheard)}")
    unheard = sum(is_excused for team in history.teams for _, is_excused in late_edits_that_count(history, team))
    print(f"edits of a removed device that counted, at two relays that had missed the removal: {unheard}")


def tally(calls: list[Event]) -> str:
    counts = Counter(f"{call['op']}={call['exit']}" for call in calls)
    return ", ".join(f"{outcome} x{count}" for outcome, count in sorted(counts.items()))


def report(found: dict[str, list[str]]) -> bool:
    """Prints each rule's verdict, and says whether all hold."""
    for rule, problems in found.items():
        print(f"{rule}: {f'BROKEN {len(problems)} times' if problems else 'holds'}")
        for problem in problems[:8]:
            print(f"    {problem}")
    return not any(found.values())


def events_from_arguments(description: str | None) -> list[Event]:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("records", nargs="+", type=Path, help="the clients' record, scans and recorded faults")
    args = parser.parse_args()
    return [event for path in args.records for event in read_events(path)]


def main() -> None:
    events = events_from_arguments(__doc__)
    history = History(events)
    describe(history)
    found = check(events)
    if not history.of("lab"):
        del found[lab_finds_nothing.__name__], found[editors_carry_on.__name__]
    raise SystemExit(0 if report(found) else 1)


if __name__ == "__main__":
    main()
