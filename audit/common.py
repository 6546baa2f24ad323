"""What the audit's commands share: the record's format and the names in it."""

import json
import threading
from pathlib import Path
from typing import Any

Event = dict[str, Any]

RELAYS = ["washington", "frankfurt", "tokyo", "sao-paulo", "sydney"]
# Every title and value holds this, so that a search can tell whether a relay stored plaintext.
CANARY = "PLAINTEXT-CANARY"
# Recorded as the exit code of a call that the audit killed on purpose. No process can give it.
KILLED = 256
# What the command line says once of a set that has met an unseen value, and how each `sync` then ends.
OVERTAKEN = "`set` of `contested` was not made"
KEEPS_REFUSED_WORK = "erases them\nerror: not all of this device's work is saved"


class Journal:
    """A file of JSON lines that many threads append to."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()

    def write(self, event: Event) -> None:
        with self._lock:
            self._file.write(json.dumps(event) + "\n")


def read_events(path: Path) -> list[Event]:
    with path.open() as lines:
        return [json.loads(line) for line in lines]
