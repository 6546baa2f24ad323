"""What users do besides editing: devices, invite links, roles and attachments."""

import itertools
import json
import time
from collections.abc import Callable
from functools import partial

from common import CANARY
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
        errands = [self.lose_a_phone, self.come_by_link, self.look_on, self.recover_and_leave, self.replace_key]
        for count in itertools.takewhile(lambda n: n < len(errands) or time.time() < self.end, itertools.count()):
            self.attach(count)
            if user := self.welcome(f"{self.steward.name}-user{count}"):
                errands[(count + self.number) % len(errands)](user)
        self.settle(self.steward, self.steward.call("sync", ["sync"]))

    def lose_a_phone(self, user: Device) -> None:
        if not self.admit(user):
            return
        if phone := self.link(user, "phone"):
            devices = json.loads(phone.call("list", ["device", "list", "--json"])["out"])
            [lost] = (entry["device"] for entry in devices if entry["state"] == "this")
            tablet = self.link(phone, "tablet")
            facts = {"lost": phone.name} | ({"linked": tablet.name} if tablet else {})
            revoke = partial(user.call, "revoke", ["device", "revoke", lost], **facts)
            self.visit(phone, lambda: self.settle(user, revoke()))
            if tablet:
                tablet.edit(self.group, CANARY)
                tablet.show(self.group)
                tablet.export(self.group)
                self.keep_out(user, [phone, tablet])
        self.commit(self.steward, "remove", user)

    def link(self, maker: Device, kind: str) -> Device | None:
        """Another device of the same user. Its code is then tried once more."""
        code = maker.call("link", ["device", "link"])
        join = ["device", "join", code["out"]]
        device = self.welcome(f"{maker.name}-{kind}", join) if self.settle(maker, code) else None
        if device and self.read_board(device):
            self.intrude(f"{device.name}-double", "a link code makes a second device", join)
        return device

    def keep_out(self, user: Device, revoked: list[Device]) -> None:
        created = user.call("create", ["group", "create", "--title", CANARY])
        if self.settle(user, created):
            user.call("aside", ["board", "set", created["out"], "secret", CANARY])
            for device in revoked:
                device.call("forbidden", ["board", "show", created["out"]], what="a revoked device reads a new group")

    def replace_key(self, user: Device) -> None:
        if not self.admit(user):
            return
        old = user.recovery_key.read_text().strip()
        words = ["recovery-key", "replace", old, "--recovery-key-file", f"{user.recovery_key}.new"]
        replaced = user.call("replace", words)
        if self.settle(user, replaced) and replaced["exit"] == 0:
            self.intrude(f"{user.name}-finder", "a replaced recovery key makes a device", ["recover", old])
        self.commit(self.steward, "remove", user)

    def intrude(self, name: str, what: str, birth: list[str]) -> None:
        intruder = Device(self.setting, name, self.number, birth, what)
        intruder.call("forbidden", ["board", "show", self.group], what=what)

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
        self.visit(user, partial(self.remove_with_a_link_out, user))

    def remove_with_a_link_out(self, user: Device) -> bool:
        link = self.steward.call("invite", ["invite", "create", self.group])
        is_out, is_removed = self.settle(self.steward, link), self.commit(self.steward, "remove", user)
        if is_out and is_removed and (friend := self.welcome(f"{user.name}-friend")):
            self.forbid(friend, "a stranger uses a link that a removal ended", ["invite", "join", link["out"]])
        return is_removed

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
