"""Devices and relays come back after the epochs that they missed have been dropped."""

import json
import time
from collections.abc import Iterator
from functools import partial

from common import CANARY
from device import Device, Setting
from history import SPREAD
from relay import DROP_EPOCHS, TRIM_OFTEN, Node
from scripted import run, wait_for
from team import until

# Enough for three checkpoints.
EPOCHS = 200
# Seconds that a device gets to come back.
PATIENCE = 30


class Group:
    """One admin works on, while everyone else is away."""

    def __init__(self, setting: Setting) -> None:
        names = ("admin", "first", "second", "writer", "removed")
        self.admin, self.first, self.second, self.writer, self.removed = (Device(setting, name, 0) for name in names)
        self.id = self.admin.call("create", ["group", "create"])["out"]
        self.saved: set[str] = set()
        for member in (self.first, self.second, self.writer, self.removed):
            self.require(self.admin.change("add", self.id, member.user)["exit"])
            self.edit(member)

    def age(self) -> None:
        for epoch in range(EPOCHS):
            self.require(self.admin.change("rotate", self.id)["exit"])
            if epoch % 2:
                self.edit(self.admin)

    def edit(self, author: Device) -> None:
        edit = author.edit(self.id, CANARY)
        self.require(edit["exit"])
        self.saved.add(edit["key"])

    def keys_at(self, device: Device) -> set[str]:
        return set(json.loads(device.export(self.id)["out"] or "{}"))

    def is_read_by(self, device: Device) -> bool:
        """The first answer with exit code 0 has to be whole."""
        return until(partial(device.show, self.id), time.time() + PATIENCE) and self.keys_at(device) == self.saved

    def require(self, code: int) -> None:
        if code != 0:
            raise SystemExit(f"a command exited with {code} while a majority was up")


def play(setting: Setting, nodes: list[Node]) -> Iterator[str]:
    group = Group(setting)
    for node in nodes:
        node.stop()
    unsent = group.writer.edit(group.id, CANARY)["key"]
    for node in nodes[:4]:
        node.start()
    known_to_removed = set(group.saved)
    group.require(group.admin.change("remove", group.id, group.removed.user)["exit"])
    group.age()
    # Until then the last edit may be only at the two relays that stop next.
    time.sleep(SPREAD)
    if not all(node.counter("epochs_dropped") for node in nodes[:4]):
        yield "a relay has dropped no epoch, so this shows nothing"

    for node in nodes[2:4]:
        node.stop()
    group.first.show(group.id)
    # A removed writer's edits need a third.
    owed = {key for key in group.saved if not key.startswith(group.removed.name)}
    if missing := owed - group.keys_at(group.first):
        yield f"with two relays in reach, a member lacks {len(missing)} edits, such as {min(missing)}"

    # One at a time, three relays come to know the group only from a checkpoint. Then the others go.
    for node in nodes[2:]:
        node.start()
    wait_for(nodes)
    for node in nodes[2:4]:
        node.stop()
        node.wipe()
        node.start()
        wait_for(nodes)
    for node in nodes[:2]:
        node.stop()
    yield from return_to(group, setting, unsent, known_to_removed)


def return_to(group: Group, setting: Setting, unsent: str, known_to_removed: set[str]) -> Iterator[str]:
    if not group.is_read_by(group.second):
        yield "a member did not get the board from relays that had themselves skipped"
    if group.removed.edit(group.id, CANARY)["exit"] == 0 or group.removed.show(group.id)["exit"] != 1:
        yield "the removed device was not refused"
    if any(key.startswith(group.admin.name) for key in group.keys_at(group.removed) - known_to_removed):
        yield "the removed device read a later edit"
    until(partial(group.writer.call, "sync", ["sync"]), time.time() + PATIENCE)
    group.saved.add(unsent)
    group.edit(group.second)
    newcomer = Device(setting, "newcomer", 0)
    if group.admin.change("add", group.id, newcomer.user)["exit"] != 0:
        yield "no change commits"
    members = [group.admin, group.first, group.second, group.writer, newcomer]
    yield from (f"{member.name} ends with another board" for member in members if not group.is_read_by(member))
    if len({member.status(group.id)["status"]["fingerprint"] for member in members}) > 1:
        yield "members end in different epochs"


if __name__ == "__main__":
    run(__doc__, play, timeout=10, limits=TRIM_OFTEN + DROP_EPOCHS)
