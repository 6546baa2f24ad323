"""Plays faults on a federation whose nodes all run on this machine, and records when each held."""

import argparse
import contextlib
import random
import shutil
import signal
import socket
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from common import RELAYS, Journal
from relay import Node, describe, operator

QUICK = ["kill_two", "kill_all", "empty_disk_decides", "rolling_restart"]
FULL = [
    *["kill_one", "kill_two", "kill_three", "kill_all", "reboot_all", "pause_one", "pause_two", "pause_three"],
    *["empty_disk", "old_disk", "empty_disk_decides", "old_disk_decides", "rolling_restart", "kill_often"],
    *["move_shards", "replace_operator", "kill_two"],
]


def free_address() -> str:
    """A loopback port that is free with the next one, below those that the kernel hands out."""
    while True:
        port = random.SystemRandom().randrange(10_000, 30_000, 2)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for kind, offset in [(socket.SOCK_STREAM, 0), (socket.SOCK_DGRAM, 0), (socket.SOCK_STREAM, 1)]:
                stack.enter_context(socket.socket(type=kind)).bind(("127.0.0.1", port + offset))
            return f"127.0.0.1:{port}"


class Faults:
    def __init__(self, program: Path, folder: Path, journal: Journal, hold: float, seed: int) -> None:
        self.program, self.folder, self.journal, self.hold = program, folder, journal, hold
        self.formed, self.random = folder / "formed", random.Random(seed)
        self.federation = self.formed / "federation.toml"
        self.keys = [self.formed / f"{name}.keys" for name in RELAYS]
        self.seats = [[Node(program, folder / "nodes" / name)] for name in RELAYS]
        self.playing = ""

    def play(self, name: str) -> None:
        self.playing = name
        print(f"{time.time():.1f} {name}", flush=True)
        getattr(self, name)()
        self.recover()
        time.sleep(2)

    def kill_one(self) -> None:
        self.kill(self.pick(1), self.hold / 2)

    def kill_two(self) -> None:
        self.kill(self.pick(2), self.hold)

    def kill_three(self) -> None:
        self.kill(self.pick(3), self.hold)

    def kill_all(self) -> None:
        self.kill(self.pick(5), 2)

    def reboot_all(self) -> None:
        self.kill(self.pick(5), 2, Node.forget_memory)

    def kill_often(self) -> None:
        for _ in range(10):
            self.kill(self.pick(self.random.randint(1, 5)), self.random.uniform(0, 0.3))
            time.sleep(self.random.uniform(0.2, 1.2))

    def pause_one(self) -> None:
        self.pause(self.pick(1))

    def pause_two(self) -> None:
        self.pause(self.pick(2))

    def pause_three(self) -> None:
        self.pause(self.pick(3))

    def empty_disk(self) -> None:
        self.kill(self.pick(1), 1, Node.wipe)

    def old_disk(self) -> None:
        seat = self.pick(1)
        self.kill(seat, 0, Node.back_up)
        time.sleep(self.hold / 2)
        self.kill(seat, 0, Node.roll_back)

    def empty_disk_decides(self) -> None:
        self.forgetful_majority(self.pick(5), Node.wipe)

    def old_disk_decides(self) -> None:
        seats = self.pick(5)
        self.kill(seats[:1], 0, Node.back_up)
        self.recover()
        self.forgetful_majority(seats, Node.roll_back)

    def rolling_restart(self) -> None:
        for seat in self.pick(5):
            for node in self.seats[seat]:
                self.recover()
                with self.window("down", [seat]):
                    node.stop(signal.SIGTERM)
                node.start()

    def move_shards(self) -> None:
        [seat] = self.pick(1)
        ask = ("--ask", str(self.seats[seat][0].config))
        with self.window("repair", [seat]):
            self.sign(seat, "add-node", "--node", free_address(), *ask)
            self.spread(seat)
            self.seats[seat].append(self.launch(f"{RELAYS[seat]}-1", seat, 1))
            self.recover()
        time.sleep(2)
        with self.window("repair", [seat]):
            self.sign(seat, "drain-node", "--number", "0", *ask)
            self.spread(seat)
            self.expect_exit(self.seats[seat].pop(0))
            self.recover()

    def replace_operator(self) -> None:
        seat, *endorsers = self.pick(4)
        self.keys[seat], proposal = self.formed / "successor.keys", self.formed / "proposal.toml"
        successor = describe(self.program, self.keys[seat], RELAYS[seat], free_address())
        federation = ("--federation", str(self.federation))
        proposal.write_text(
            operator(self.program, "propose-operator", *federation, "--replace", RELAYS[seat], successor)
        )
        for endorser in endorsers:
            self.sign(endorser, "endorse", str(proposal))
        with self.window("repair", [seat]):
            operator(self.program, "amend", *federation, proposal)
            self.spread(seat)
            retired, self.seats[seat] = self.seats[seat], [self.launch("successor", seat, 0)]
            for node in retired:
                self.expect_exit(node)
            self.recover()

    def forgetful_majority(self, seats: list[int], forget: Callable[[Node], None]) -> None:
        """Three relays work alone. Then one of them forgets, and is left with the two that missed it all."""
        forgetful, knowing, absent = seats[:1], seats[1:3], seats[3:]
        self.each(absent, Node.stop)
        with self.window("down", absent):
            time.sleep(self.hold / 2)
        self.each(forgetful + knowing, Node.stop)
        # The forgetful relay runs, but must count for as little as one that is down.
        with self.window("down", forgetful + knowing):
            self.each(forgetful, forget)
            self.each(forgetful + absent, Node.start)
            time.sleep(self.hold)
        self.each(knowing, Node.start)

    def kill(self, seats: list[int], seconds: float, meanwhile: Callable[[Node], None] | None = None) -> None:
        self.each(seats, Node.stop)
        with self.window("down", seats):
            if meanwhile:
                self.each(seats, meanwhile)
            time.sleep(seconds)
        self.each(seats, Node.start)

    def pause(self, seats: list[int]) -> None:
        self.each(seats, lambda node: node.send(signal.SIGSTOP))
        with self.window("down", seats):
            time.sleep(self.hold)
        self.each(seats, lambda node: node.send(signal.SIGCONT))

    def recover(self) -> None:
        start = time.time()
        stuck = [node.folder.name for nodes in self.seats for node in nodes if not node.has_recovered()]
        self.journal.write({"op": "recovery", "name": self.playing, "seconds": time.time() - start, "stuck": stuck})
        if stuck:
            raise SystemExit(f"{stuck} did not recover from {self.playing}")

    def expect_exit(self, node: Node) -> None:
        deadline = time.time() + 60
        while node.pid():
            if time.time() > deadline:
                raise SystemExit(f"{node.folder.name} was retired and did not stop")
            time.sleep(0.1)

    def sign(self, seat: int, command: str, *words: str) -> None:
        operator(self.program, command, "--federation", self.federation, "--keys", self.keys[seat], *words)

    def spread(self, seat: int) -> None:
        """Hands the new file to one node of another relay. The rest have to learn it."""
        target = self.seats[(seat + 1) % 5][0].federation
        Path(shutil.copy(self.federation, target.with_suffix(".new"))).rename(target)

    def launch(self, name: str, seat: int, number: int) -> Node:
        node = Node(self.program, self.folder / "nodes" / name)
        node.create(self.federation, self.keys[seat], number)
        node.start()
        return node

    def pick(self, count: int) -> list[int]:
        return self.random.sample(range(5), count)

    def each(self, seats: list[int], act: Callable[[Node], None]) -> None:
        for seat in seats:
            for node in self.seats[seat]:
                act(node)

    @contextlib.contextmanager
    def window(self, kind: str, seats: list[int]) -> Iterator[None]:
        fault = {"op": "fault", "name": self.playing, "kind": kind, "relays": seats, "start": time.time()}
        try:
            yield
        finally:
            self.journal.write(fault | {"end": time.time()})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, required=True, help="the tessellate binary")
    parser.add_argument("--dir", type=Path, required=True, help="holds formed/ and nodes/RELAY/")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--hold", type=float, default=12, help="seconds that a fault lasts")
    parser.add_argument("--seed", type=int, default=0, help="chooses the relays")
    parser.add_argument("faults", nargs="+", choices=sorted(set(FULL)))
    args = parser.parse_args()
    faults = Faults(args.program.resolve(), args.dir, Journal(args.out), args.hold, args.seed)
    for name in args.faults:
        faults.play(name)


if __name__ == "__main__":
    main()
