"""Runs the lab as background load, and records its verdict and its editors' longest waits in each second."""

import json
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

from common import Journal, read_events
from leaks import leaks

# Seconds between the lab's announcement and its first phase, found by comparing stalls with the faults' times.
COUNTDOWN = 1


class Share(NamedTuple):
    """One of several equal parts of the load."""

    number: int
    parts: int


class Background:
    def __init__(self, lab: Path, folder: Path, out: Path, seconds: int, share: Share) -> None:
        """Returns once the load is about to begin."""
        self.out, self.report, self.seconds = out, out / "lab-report.json", seconds
        self.histories, federation = folder / "lab", folder / "formed/devices.toml"
        teams = Path(__file__).with_name("load.toml").read_text().split("[[phases]]")[0]
        self.journal = Journal(out / f"lab-{share.number}.jsonl")
        workload = out / "lab-workload.toml"
        workload.write_text(teams + "".join(f'[[phases]]\nname = "{n}"\nseconds = 1\n' for n in range(seconds)))
        command: list[str | Path] = [lab, "run", workload, "--federation", federation, "--report", self.report]
        command += [
            "--dir",
            self.histories,
            "--history",
            "--scale",
            str(1 / share.parts),
            "--seed",
            str(1 + share.number),
        ]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        assert self.process.stderr
        for line in self.process.stderr:
            sys.stderr.write(line)
            if line.startswith("playing"):
                self.start = time.time() + COUNTDOWN
                return
        raise SystemExit("the lab did not start")

    def finish(self) -> None:
        sys.stderr.write(self.process.communicate()[1])
        verdict = {"op": "lab", "exit": self.process.returncode, "start": self.start, "end": self.start + self.seconds}
        if not self.report.exists():
            self.journal.write(
                verdict | {"violations": [{"promise": "progress", "detail": "no report"}], "violation_count": 1}
            )
            return
        report = json.loads(self.report.read_text())
        self.journal.write(
            verdict
            | {
                key: report[key]
                for key in ("violations", "violation_count", "void", "edits_per_s", "changes_committed")
            }
        )
        self.keep_evidence({violation["group"] for violation in report["violations"]})
        for second, phase in report["phases"].items():
            waits = {key: phase[f"{key}_ms"]["max"] / 1000 for key in ("saved", "seen", "commit")}
            waits["stall"] = phase["longest_stall_ms"] / 1000
            self.journal.write({"op": "waits", "start": self.start + int(second), "longest": waits})
        found = [leak for group in read_events(self.out / "lab-histories.txt") for leak in leaks(group)]
        self.journal.write({"op": "leaks", "start": self.start, "violations": found})

    def keep_evidence(self, groups: set[str]) -> None:
        """All the histories come to hundreds of megabytes. Each line is one group's."""
        with (self.out / "lab-histories.txt").open("w") as kept:
            for path in self.histories.glob("history-*.jsonl"):
                with path.open() as lines:
                    kept.writelines(line for line in lines if any(group and group in line for group in groups))
