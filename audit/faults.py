"""Plays faults and operators' changes on a federation, and records when each held."""

import contextlib
import random
import signal
import time
from collections.abc import Callable, Iterator
from functools import partial

from common import Journal
from crew import SPARE
from operators import Operators
from relay import Node

# Seconds that a node gets to see that a watched file has changed.
NOTICE = 2
QUICK = ["kill_two", "kill_all", "empty_disk_decides", "rolling_restart"]
FULL = [
    *["kill_one", "kill_two", "kill_three", "kill_all", "reboot_all", "pause_one", "pause_two", "pause_three"],
    *["empty_disk", "old_disk", "empty_disk_decides", "old_disk_decides", "rolling_restart", "kill_often"],
    *["grow_relay", "rolling_restart", "move_shards", "replace_operator", "kill_two"],
]
MORE = [
    *["damaged_disk", "damaged_disk_decides", "slow_disk", "full_disk", "four_full_disks", "kill_four"],
    *["reboot_decides", "restart_decides", "rotate_key", "replace_machine", "kill_two"],
]
PLAYS = sorted({*FULL, *MORE})


class Faults:
    def __init__(self, operators: Operators, journal: Journal, hold: float, seed: int) -> None:
        self.operators, self.journal, self.hold, self.random = operators, journal, hold, random.Random(seed)
        self.each = operators.each
        self.playing, self.began = "", 0.0

    def play_all(self, names: list[str]) -> None:
        time.sleep(3)
        for name in names:
            self.operators.crew.meet()
            self.playing, self.began = name, time.time()
            print(f"{self.began:.1f} {name}", flush=True)
            getattr(self, name)()
            self.recover()
            time.sleep(2)

    def kill_one(self) -> None:
        self.kill(self.pick(1), self.hold / 2)

    def kill_two(self) -> None:
        self.kill(self.pick(2), self.hold)

    def kill_three(self) -> None:
        self.kill(self.pick(3), self.hold)

    def kill_four(self) -> None:
        self.kill(self.pick(4), self.hold)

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

    def damaged_disk(self) -> None:
        self.kill(self.pick(1), 1, Node.damage)

    def damaged_disk_decides(self) -> None:
        self.forgetful_majority(self.pick(5), Node.damage)

    def reboot_decides(self) -> None:
        """A node cannot tell a reboot from a disk that went back in time."""
        self.forgetful_majority(self.pick(5), Node.forget_memory)

    def restart_decides(self) -> None:
        """With two relays down, a third is killed and started. It must vote at once."""
        restarted, *absent = self.pick(3)
        self.each(absent, Node.stop)
        self.kill([restarted], 0)
        with self.window("down", absent):
            time.sleep(self.hold)
        self.each(absent, Node.start)

    def slow_disk(self) -> None:
        self.afflict("slow", self.pick(1), "sync_delay_ms = 500")

    def full_disk(self) -> None:
        self.afflict("full", self.pick(1), "full = true")

    def four_full_disks(self) -> None:
        self.afflict("full", self.pick(4), "full = true")

    def rolling_restart(self) -> None:
        crew = self.operators.crew
        for seat in self.pick(5):
            for post in self.operators.seats[seat]:
                self.recover()
                with self.window("down", [seat]):
                    crew.at(post.machine, partial(post.node.stop, signal.SIGTERM))
                crew.at(post.machine, post.node.start)

    def grow_relay(self) -> None:
        """From one node to four, on two machines."""
        [seat] = self.pick(1)
        for machine in (SPARE, seat, SPARE):
            with self.repairing(seat):
                self.operators.add_node(seat, machine)

    def move_shards(self) -> None:
        [seat] = self.pick(1)
        with self.repairing(seat):
            self.operators.add_node(seat, SPARE)
        with self.repairing(seat):
            self.operators.drain_first_node(seat)

    def replace_operator(self) -> None:
        seat, *endorsers = self.pick(4)
        with self.repairing(seat):
            self.operators.replace(seat, endorsers, SPARE)

    def rotate_key(self) -> None:
        seat, *endorsers = self.pick(4)
        with self.repairing(seat):
            self.operators.rotate_key(seat, endorsers)

    def replace_machine(self) -> None:
        [seat] = self.pick(1)
        self.each([seat], Node.stop)
        with self.repairing(seat):
            self.operators.replace_first_node(seat, SPARE)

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

    def afflict(self, kind: str, seats: list[int], setting: str) -> None:
        self.each(seats, lambda node: node.afflict_disk(setting))
        time.sleep(NOTICE)
        with self.window(kind, seats):
            time.sleep(self.hold)
        self.each(seats, lambda node: node.afflict_disk(""))

    def recover(self) -> None:
        start = time.time()
        stuck = self.operators.stuck()
        self.journal.write({"op": "recovery", "name": self.playing, "seconds": time.time() - start, "stuck": stuck})
        if stuck:
            raise SystemExit(f"{stuck} did not recover from {self.playing}")

    def pick(self, count: int) -> list[int]:
        return self.random.sample(range(5), count)

    @contextlib.contextmanager
    def repairing(self, seat: int) -> Iterator[None]:
        with self.window("repair", [seat]):
            yield
            self.recover()
        time.sleep(2)

    @contextlib.contextmanager
    def window(self, kind: str, seats: list[int]) -> Iterator[None]:
        """No machine goes on before the end is recorded, so the fault held throughout."""
        fault = {"op": "fault", "name": self.playing, "play": self.began, "kind": kind, "relays": seats}
        fault["start"] = time.time()
        try:
            yield
        finally:
            self.journal.write(fault | {"end": time.time()})
        self.operators.crew.meet()
