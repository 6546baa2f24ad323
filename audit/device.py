"""One device home, driven through the command line, with every call recorded."""

import contextlib
import hashlib
import json
import random
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from common import KILLED, RELAYS, Event, Journal

# A command that outlives its own --timeout by this many seconds is recorded as hung.
HUNG_AFTER = 60
# An exit code, standard output and standard error.
Outcome = tuple[int, str, str]


def digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()


@dataclass
class Setting:
    program: Path
    federation: Path
    homes: Path
    journal: Journal
    timeout: int
    # Of another release. Every second device of a team runs it.
    other_program: Path | None = None
    born: Counter[int] = field(default_factory=Counter)

    def next_program(self, team: int) -> Path:
        self.born[team] += 1
        return self.other_program if self.other_program and self.born[team] % 2 else self.program


class Device:
    def __init__(self, setting: Setting, name: str, team: int, birth: list[str] | None = None, what: str = "") -> None:
        """A new user, unless its home exists or `birth` is another command that sets one up.

        `what` says why that command must be refused.
        """
        self.setting, self.name, self.team = setting, name, team
        self.program = setting.next_program(team)
        self.random = random.Random(name)
        self.phase = "setup"
        self.relay: str | None = None
        self._board: dict[str, str] = {}
        self._edits = 0
        self._life: float | None = None
        self._watch: tuple[subprocess.Popen[str], threading.Thread] | None = None
        self.recovery_key = setting.homes / f"{name}.key"
        birth = birth or ["init", "--recovery-key-file", str(self.recovery_key)]
        is_copy = (setting.homes / name).exists()
        self.birth = ["whoami"] if is_copy else [*birth, "--federation", str(setting.federation)]
        made = self.call("forbidden", self.birth, what=what) if what else self.call("init", self.birth)
        self.user: str = made["out"]
        self.is_published: bool = made["exit"] == 0

    def call(self, op: str, words: list[str], **facts: str) -> Event:
        relay = self.pick_relay()
        event = self._event(op) | facts | {"relay": relay}
        code, out, err = self.run(words, relay)
        event |= {"end": time.time(), "exit": code, "err": err}
        if out and op in ("show", "export"):
            event |= self._difference(out)
        elif out and op == "status":
            event["status"] = json.loads(out)
        elif out and op in ("glance", "boards"):
            event["printed"] = json.loads(out)
        elif op == "fetch":
            event["digest"] = digest(out)
        elif op not in ("link", "invite"):
            event["out"] = out
        self.setting.journal.write(event)
        return event | {"out": out}

    def run(self, words: list[str], relay: str | None) -> Outcome:
        options = [] if words[:2] in (["board", "export"], ["whoami"]) else self._options(relay)
        try:
            done = subprocess.run(
                self._command(words + options),
                capture_output=True,
                text=True,
                timeout=self._life or self.setting.timeout + HUNG_AFTER,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return (KILLED, "", "killed") if self._life else (-1, "", "hung")
        return done.returncode, done.stdout.strip(), done.stderr.strip()

    @contextlib.contextmanager
    def dying_after(self, seconds: float) -> Iterator[None]:
        """Calls in the block get SIGKILL if they last that long."""
        self._life = seconds
        yield
        self._life = None

    def edit(self, group: str, canary: str, key: str | None = None) -> Event:
        self._edits += 1
        mark = f"{self.name}-{self._edits}"
        key, value = key or mark, f"{canary} {mark}"
        return self.call("set", ["board", "set", group, key, value], key=key, value=value)

    def show(self, group: str) -> Event:
        return self.call("show", ["board", "show", group, "--json"])

    def status(self, group: str) -> Event:
        return self.call("status", ["group", "status", group, "--json"])

    def export(self, group: str) -> Event:
        return self.call("export", ["board", "export", group])

    def change(self, op: str, group: str, user: str | None = None, *options: str) -> Event:
        return self.call(op, ["group", op, group, *([user] if user else []), *options], user=user or "")

    def start_watching(self, group: str) -> None:
        command = self._command(["board", "watch", group, *self._options(self.pick_relay())])
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        reader = threading.Thread(target=self._follow, args=(process,))
        reader.start()
        self._watch = (process, reader)

    def stop_watching(self) -> None:
        if self._watch:
            process, reader = self._watch
            self._watch = None
            process.kill()
            reader.join()

    def record_board(self, printed: str) -> None:
        seen = self._event("watch") | {"end": time.time(), "exit": 0}
        self.setting.journal.write(seen | self._difference(printed))

    def _follow(self, process: subprocess.Popen[str]) -> None:
        assert process.stdout and process.stderr
        for line in process.stdout:
            if line.endswith("\n"):
                self.record_board(line)
        err, code = process.stderr.read().strip(), process.wait()
        if self._watch:
            self.setting.journal.write(self._event("unwatch") | {"end": time.time(), "exit": code, "err": err})

    def _difference(self, printed: str) -> Event:
        """Boards are recorded as changes to the last one that this device printed, which loses nothing."""
        old, self._board = self._board, json.loads(printed)
        changed = {key: value for key, value in self._board.items() if old.get(key) != value}
        return {"changed": changed, "gone": [key for key in old if key not in self._board]}

    def _event(self, op: str) -> Event:
        return {"op": op, "device": self.name, "team": self.team, "phase": self.phase, "start": time.time()}

    def pick_relay(self) -> str | None:
        return self.relay or self.random.choice([None, None, *RELAYS])

    def _options(self, relay: str | None) -> list[str]:
        return ["--timeout", str(self.setting.timeout), *(["--relay", relay] if relay else [])]

    def _command(self, words: list[str]) -> list[str]:
        return [str(self.program), "--home", str(self.setting.homes / self.name), *words]
