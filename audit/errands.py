"""What users do besides editing: devices, invite links, roles and attachments."""

import itertools
import json
import time
from collections.abc import Callable
from functools import partial

from common import CANARY, Event
from device import Device, Setting, digest
from team import PATIENCE, Team, until

# Repeats of a line in an attachment, which makes it a few hundred KiB.
ATTACHMENT_LINES = 5000


class TeamWithErrands(Team):
    """A third admin, the steward, runs one errand after another, each with a new user."""

    def __init__(self, setting: Setting, number: int, writers: int, pause: float) -> None:
        super().__init__(setting, number, writers, pause)
        self.steward = self.enrol("steward")
        self.admins[0].call("found", ["group", "add", self.group, self.steward.user, "--role", "admin"])
        self.others.append(self.steward)
        self.attachments: list[str] = []

    def jobs(self) -> list[Callable[[], None]]:
        return [*super().jobs(), self.run_errands]

    def run_errands(self) -> None:
        errands = [self.lose_a_phone, self.come_by_link, self.look_on, self.recover_and_leave]
        for count in itertools.takewhile(lambda n: n < len(errands) or time.time() < self.end, itertools.count()):
            self.attach(count)
            if user := self.welcome(f"{self.steward.name}-user{count}"):
                errands[(count + self.number) % len(errands)](user)
        self.settle(self.steward, self.steward.call("sync", ["sync"]))

    def lose_a_phone(self, user: Device) -> None:
        if not self.admit(user):
            return
        link = user.call("link", ["device", "link"])
        if self.settle(user, link) and (phone := self.welcome(f"{user.name}-phone", ["device", "join", link["out"]])):
            devices = json.loads(phone.call("list", ["device", "list", "--json"])["out"])
            [lost] = (entry["device"] for entry in devices if entry["state"] == "this")
            self.read_board(phone)
            revoke = partial(user.call, "revoke", ["device", "revoke", lost], lost=phone.name)
            self.visit(phone, lambda: self.settle(user, revoke()))
        self.commit(self.steward, "remove", user)

    def come_by_link(self, user: Device) -> None:
        link = self.steward.call("invite", ["invite", "create", self.group])
        if not self.settle(self.steward, link):
            return
        join = ["invite", "join", link["out"]]
        if not self.confirm(user.call("add", join, user=user.user), user):
            return
        self.forbid(user, "an editor removes a member", ["group", "remove", self.group, self.reader.user])
        if self.revoke_links() and (stranger := self.welcome(f"{user.name}-stranger")):
            self.forbid(stranger, "a stranger uses a revoked link", join)
        self.visit(user, partial(self.commit, self.steward, "remove", user))

    def look_on(self, user: Device) -> None:
        if self.admit(user, "viewer"):
            self.forbid(user, "a viewer writes", ["board", "set", self.group, user.name, CANARY])
            self.forbid(user, "a viewer promotes itself", ["group", "role", self.group, user.user, "admin"])
            self.commit(self.steward, "remove", user)

    def recover_and_leave(self, user: Device) -> None:
        if not self.admit(user):
            return
        if spare := self.welcome(f"{user.name}-spare", ["recover", user.recovery_key.read_text().strip()]):
            self.read_board(spare)
            self.visit(spare, partial(self.leave, user))
        else:
            self.leave(user)

    def admit(self, user: Device, role: str = "editor") -> bool:
        add = self.steward.call("add", ["group", "add", self.group, user.user, "--role", role], user=user.user)
        return self.confirm(add, self.steward) and self.read_board(user)

    def revoke_links(self) -> bool:
        links = json.loads(self.steward.call("list", ["invite", "list", self.group, "--json"])["out"])
        requests = (self.steward.call("uninvite", ["invite", "revoke", self.group, link["invite"]]) for link in links)
        return bool(links) and all(self.settle(self.steward, request) for request in requests)

    def leave(self, user: Device) -> bool:
        request = user.call("remove", ["group", "leave", self.group], user=user.user, checker=self.steward.name)
        return self.settle(user, request) and self.confirm(request, self.steward)

    def attach(self, count: int) -> None:
        file = self.setting.homes / f"{self.steward.name}-attachment"
        contents = f"{CANARY} {self.steward.name} {count} " * ATTACHMENT_LINES + "end"
        file.write_text(contents)
        added = self.steward.call("attach", ["attachment", "add", self.group, str(file)], digest=digest(contents))
        if added["exit"] == 0:
            self.attachments.append(added["out"])

    def inspect(self, newcomers: list[Device]) -> None:
        deadline = time.time() + PATIENCE
        for attachment, newcomer in zip(self.attachments, itertools.cycle(newcomers)):
            words = ["attachment", "get", self.group, attachment]
            until(partial(newcomer.call, "fetch", words, attachment=attachment), deadline)

    def forbid(self, device: Device, what: str, words: list[str]) -> None:
        self.settle(device, device.call("forbidden", words, what=what))

    def read_board(self, device: Device) -> bool:
        return until(partial(device.show, self.group), self.end + PATIENCE)

    def settle(self, device: Device, call: Event) -> bool:
        """After exit code 3, lets the device send what is waiting."""
        if call["exit"] == 3:
            return until(partial(device.call, "sync", ["sync"]), self.end + PATIENCE)
        return bool(call["exit"] == 0)
