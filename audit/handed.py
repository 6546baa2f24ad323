"""A member hands a removal to the two relays that missed it. From then on, the removed device may get no new edit."""

import itertools
import time
from dataclasses import replace

from common import CANARY, RELAYS
from device import Device, Setting
from relay import Node
from scripted import run
from team import together

KNOWING, UNAWARE = slice(0, 3), slice(3, 5)
# Epochs that the two relays miss: the removal, then another one too, then also two rotations and the guest's add.
MISSED = [1, 2, 5]
# Seconds after the two relays start at which each device connects.
WRITER_AT, ADMIN_AT, GUEST_AT = 0.2, 0.2, 0.6
# With no majority, `board set` reads for half its timeout before it sends.
WRITER_TIMEOUT = 2


class Case:
    def __init__(self, setting: Setting, number: int, missed: int, is_watching: bool, relay: str) -> None:
        self.missed, self.is_watching, self.relay = missed, is_watching, relay
        self.admin, self.writer, self.guest, self.other = (Device(setting, f"{n}{number}", number) for n in "awgo")
        self.group = self.admin.call("create", ["group", "create"])["out"]
        self.change("add", self.writer)
        self.change("add", self.other)
        if missed < MISSED[-1]:
            self.change("add", self.guest)

    def change(self, op: str, user: Device | None = None) -> None:
        if self.admin.change(op, self.group, user.user if user else None)["exit"] != 0:
            raise SystemExit("could not set the group up")

    def remove_guest(self) -> None:
        """The writer knows of every change but the last."""
        self.admin.relay = self.writer.relay = self.guest.relay = RELAYS[0]
        if self.missed == MISSED[-1]:
            self.change("rotate")
            self.change("rotate")
            self.change("add", self.guest)
        self.guest.show(self.group)
        if self.missed > 1:
            self.change("remove", self.other)
        self.writer.show(self.group)
        self.change("remove", self.guest)
        self.admin.relay, self.writer.relay, self.guest.relay = RELAYS[3], self.relay, self.relay

    def write(self) -> None:
        time.sleep(WRITER_AT)
        self.writer.setting = replace(self.writer.setting, timeout=WRITER_TIMEOUT)
        self.writer.edit(self.group, CANARY, "late")

    def hand_over(self) -> None:
        time.sleep(ADMIN_AT)
        self.admin.status(self.group)

    def listen(self) -> None:
        time.sleep(GUEST_AT)
        if self.is_watching:
            self.guest.start_watching(self.group)
            time.sleep(3)
            self.guest.stop_watching()
        else:
            self.guest.edit(self.group, CANARY)

    def has_leaked(self) -> bool:
        return '"late"' in self.guest.export(self.group)["out"]


def play(setting: Setting, nodes: list[Node]) -> list[str]:
    kinds = itertools.product(MISSED, [False, True], RELAYS[UNAWARE])
    cases = [Case(setting, number, *kind) for number, kind in enumerate(kinds)]
    for node in nodes[UNAWARE]:
        node.stop()
    together([case.remove_guest for case in cases])
    for node in nodes[KNOWING]:
        node.stop()
    for node in nodes[UNAWARE]:
        node.start()
    together([step for case in cases for step in (case.write, case.hand_over, case.listen)])
    leaks = (case for case in cases if case.has_leaked())
    return [f"{case.guest.name} got the edit at {case.relay}: {case.missed=}, {case.is_watching=}" for case in leaks]


if __name__ == "__main__":
    run(__doc__, play, timeout=10)
