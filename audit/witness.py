"""Records which machines could not hear each other, so that faults from outside need no bookkeeping."""

import argparse
import contextlib
import itertools
import json
import socket
import time
from pathlib import Path

from common import Event
from crew import CLIENT

BEAT = 0.05
# A shorter silence is not recorded.
SILENCE = 1.0
# Seconds taken off each end of a silence, which leaves the span in which the fault certainly held.
MARGIN = 0.2
SEATS = range(5)


def listen(hosts: list[str], index: int, port: int, out: Path, seconds: float) -> None:
    born, beat_due = time.time(), 0.0
    peers = [(socket.gethostbyname(host), port + n) for n, host in enumerate(hosts) if n != index]
    last: dict[int, tuple[float, float]] = {}
    with socket.socket(type=socket.SOCK_DGRAM) as ear, out.open("a", buffering=1) as record:
        ear.bind((hosts[index], port + index))
        ear.settimeout(BEAT / 2)
        while (now := time.time()) < born + seconds:
            if now >= beat_due:
                beat_due = now + BEAT
                for peer in peers:
                    with contextlib.suppress(OSError):
                        ear.sendto(json.dumps([index, born]).encode(), peer)
            with contextlib.suppress(OSError):
                sender, life = json.loads(ear.recv(100))
                now = time.time()
                heard, old_life = last.get(sender, (now, life))
                last[sender] = (now, life)
                if now - heard > SILENCE:
                    silence = {"op": "silence", "from": sender, "to": index, "restarted": life != old_life}
                    print(json.dumps(silence | {"start": heard, "end": now}), file=record)


def faults_from(silences: list[Event]) -> list[Event]:
    """Silences that overlap are one fault."""
    episodes: list[list[Event]] = []
    for silence in sorted(silences, key=lambda silence: silence["start"]):
        if not episodes or silence["start"] > max(other["end"] for other in episodes[-1]):
            episodes.append([])
        episodes[-1].append(silence)
    return [fault for episode in episodes if (fault := as_fault(episode))["relays"]]


def as_fault(episode: list[Event]) -> Event:
    lost = {(silence["from"], silence["to"]) for silence in episode}
    cut = lost | {(to, sender) for sender, to in lost}
    sides = (set(side) for size in SEATS for side in itertools.combinations(SEATS, size + 1))
    largest = max((side for side in sides if cut.isdisjoint(itertools.combinations(side, 2))), key=len)
    down = sorted({seat for seat, other in cut if seat in SEATS and other >= CLIENT})
    kind, relays = ("down", down) if down else ("partition", sorted(set(SEATS) - largest))
    if any(silence["restarted"] for silence in episode):
        name = "power_loss"
    else:
        name = ("" if lost == cut else "one_way_") + ("cut_off" if down else "partition")
    start, end = max(silence["start"] for silence in episode), min(silence["end"] for silence in episode)
    span = {"start": start + MARGIN, "end": max(start + MARGIN, end - MARGIN)}
    return {"op": "fault", "name": name, "play": start, "kind": kind, "relays": relays} | span


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", nargs="+", required=True, help="as for machines.py")
    parser.add_argument("--index", type=int, required=True)
    parser.add_argument("--port", type=int, default=7310, help="the first UDP port, of one for each machine")
    parser.add_argument("--dir", type=Path, required=True, help="for the record, on a disk that keeps it")
    parser.add_argument("--seconds", type=float, default=600)
    args = parser.parse_args()
    listen(args.hosts, args.index, args.port, args.dir / f"silences-{args.index}.jsonl", args.seconds)


if __name__ == "__main__":
    main()
