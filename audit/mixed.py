"""Plays an upgrade under load, with relays and devices of two releases. `scripts/mixed-releases` builds those."""

import argparse
import json
import re
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from background import Background, Share
from check import check, describe, report
from common import RELAYS, Event, Journal, read_events
from crew import Crew
from faults import Faults
from history import History, name
from local import clear_away, recording
from operators import Operators
from relay import TRIM_OFTEN, Node, operator
from stalls import plays

# Seconds for which a connected editor may wait with nothing arriving.
LONGEST_STALL = 1
# Seconds that a node stays down, as one with a large store would. Editors must not wait for it to return.
DOWNTIME = 2
# The first has two nodes, so that gateways and owners differ too.
UPGRADED, ROLLED_BACK, LEFT_BEHIND = [0, 1, 2, 3], 1, 4
REFUSAL = re.compile("protocol version|newer release|earlier release|does not know|malformed")


class Upgrade(Faults):
    def __init__(self, operators: Operators, journal: Journal, hold: float, programs: list[Path]) -> None:
        super().__init__(operators, journal, hold, 0)
        self.earlier, self.later = programs

    def upgrade(self) -> None:
        for seat in UPGRADED:
            self.install(seat, self.later)

    def roll_back(self) -> None:
        self.install(ROLLED_BACK, self.earlier)

    def leave_one_behind(self) -> None:
        self.install(ROLLED_BACK, self.later)
        time.sleep(self.hold)

    def install(self, seat: int, program: Path) -> None:
        """As the operator's guide says, so the new program asks the old node whether it is safe."""
        for node in self.operators.here([seat]):
            node.program = program
            self.recover()
            with self.window("down", [seat]):
                node.stop(signal.SIGTERM)
                time.sleep(DOWNTIME)
                node.start()
            self.recover()
            time.sleep(self.hold)

    def has_features_off(self, node: Node) -> bool:
        return "still off" in operator(self.later, "status", "--config", node.config)

    def turn_on_features(self) -> None:
        """Any that only the later release has. That takes the last relay too, and then none can go back."""
        operators, nodes = self.operators, self.operators.here(list(range(5)))
        proposal, federation = operators.formed / "proposal.toml", ("--federation", operators.federation)
        if not self.has_features_off(nodes[0]):
            return
        proposal.write_text(operator(self.later, "propose-features", *federation))
        operators.program = self.later

        def endorse(seat: int) -> None:
            asked = [word for node in operators.here([seat]) for word in ("--ask", str(node.config))]
            operators.sign(seat, "endorse", *asked, proposal)

        try:
            endorse(0)
            raise SystemExit("features were endorsed while a relay lacked them")
        except subprocess.CalledProcessError:
            print("as it should be, until the last relay has upgraded")
        self.install(LEFT_BEHIND, self.later)
        for seat in range(5):
            endorse(seat)
        operator(self.later, "amend", *federation, proposal)
        operators.spread(0)
        deadline = time.time() + 20
        while off := [node.folder.name for node in nodes if self.has_features_off(node)]:
            if time.time() > deadline:
                raise SystemExit(f"the features are still off at {off}")
        nodes[0].stop(signal.SIGTERM)
        command = [str(word) for word in (self.earlier, "node", "--config", nodes[0].config)]
        ended = subprocess.run(command, capture_output=True, text=True, timeout=20, check=False)
        if "has turned on features" not in ended.stderr:
            raise SystemExit("the earlier release does not refuse to start")
        nodes[0].start()
        self.recover()

    def upgrade_a_reader(self) -> None:
        """An earlier device says that it cannot read a later one's edit, and merges it once it is upgraded."""
        formed = self.operators.formed

        def run(program: Path, home: str, *words: str | Path, code: int = 0) -> subprocess.CompletedProcess[str]:
            command = [program, "--home", formed.parent / "readers" / home, *words]
            done = subprocess.run(command, capture_output=True, text=True, check=False)
            if done.returncode != code:
                raise SystemExit(f"{words} exited with {done.returncode}: {done.stderr}")
            return done

        init = ("init", "--federation", formed / "devices.toml")
        run(self.later, "writer", *init)
        reader = run(self.earlier, "reader", *init).stdout.strip()
        group = run(self.later, "writer", "group", "create").stdout.strip()
        run(self.later, "writer", "group", "add", group, reader)
        run(self.later, "writer", "board", "set", group, "key", "later")
        show = ("board", "show", group, "--json")
        unread = run(self.earlier, "reader", *show, "--timeout", "5", code=3)
        if "waiting: a newer release" not in unread.stderr or json.loads(unread.stdout):
            raise SystemExit(f"the earlier device was not told that it lacks an edit: {unread}")
        if json.loads(run(self.later, "reader", *show).stdout) != {"key": "later"}:
            raise SystemExit("the upgraded device lacks the edit")
        print("an upgraded device has merged the edit that it could not read")


def status(node: Node) -> Event:
    return dict(json.loads(operator(node.program, "status", "--config", node.config, "--json")))


def start_lab(programs: Path, folder: Path, seconds: int, share: Share) -> Background:
    own = folder / f"lab-{share.number}"
    own.mkdir()
    (own / "formed").symlink_to(folder / "formed")
    return Background(programs / "tessellate-lab", own, own, seconds, share)


def nobody_is_refused(history: History) -> Iterator[str]:
    for team in history.teams:
        for call in team.calls:
            is_members_edit = call["op"] == "set" and call["device"] in team.roster
            if REFUSAL.search(call.get("err", "")) or (is_members_edit and call["exit"] != 0):
                yield f"{name(call)} exited with {call['exit']}: {call['err']}"


def nobody_stalls(history: History) -> Iterator[str]:
    if not history.of("waits"):
        yield "no editor's waits were recorded"
    for play in plays(history):
        if play.longest["stall"] > LONGEST_STALL:
            yield f"an editor stalled for {play.longest['stall']:.1f} s in {play.name}"


def judge(folder: Path) -> bool:
    records = [*folder.glob("*.jsonl"), *folder.glob("lab-*/*.jsonl")]
    events = [event for path in records for event in read_events(path)]
    history = History(events)
    describe(history)
    found = check(events) | {rule.__name__: list(rule(history)) for rule in (nobody_is_refused, nobody_stalls)}
    return report(found)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--earlier", type=Path, required=True, help="the folder with that release's two programs")
    parser.add_argument("--later", type=Path, required=True)
    parser.add_argument("--dir", type=Path, required=True, help="a new folder, which is kept")
    parser.add_argument("--short", action="store_true", help="a light load, and no rest between the steps")
    parser.add_argument(
        "--expect-unknown", action="store_true", help="the later release has further messages and a payload"
    )
    args = parser.parse_args()
    folder, releases = args.dir.resolve(), [args.earlier.resolve(), args.later.resolve()]
    earlier, later = (release / "tessellate" for release in releases)
    teams, hold, seconds, parts = (2, 0.5, 60, 20) if args.short else (6, 10, 180, 2)
    folder.mkdir(parents=True)
    try:
        operators = Operators(earlier, folder, Crew())
        operators.form(TRIM_OFTEN)
        operators.add_node(0, 0)
        upgrade = Upgrade(operators, Journal(folder / "faults.jsonl"), hold, [earlier, later])
        upgrade.recover()
        load = argparse.Namespace(teams=teams, fragile=False, web=None)
        with recording(earlier, folder, folder, load, "--other-program", str(later)):
            labs = [start_lab(path, folder, seconds, Share(number, parts)) for number, path in enumerate(releases)]
            upgrade.play_all(["upgrade", "roll_back", "leave_one_behind"])
            for lab in labs:
                lab.finish()
        unknown = operators.here([LEFT_BEHIND])[0].counter("unknown_messages")
        print(f"{RELAYS[LEFT_BEHIND]}, which was left behind, got {unknown} messages that it does not know")
        if args.expect_unknown and not unknown:
            raise SystemExit("the releases did not differ")
        upgrade.journal, upgrade.hold = Journal(folder / "features.log"), 0
        upgrade.turn_on_features()
        if args.expect_unknown:
            upgrade.upgrade_a_reader()
    finally:
        clear_away(earlier, folder)
    raise SystemExit(0 if judge(folder) else 1)


if __name__ == "__main__":
    main()
