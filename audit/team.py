"""One group's devices, and what each does during and after the load."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from common import CANARY, KEEPS_REFUSED_WORK, RELAYS, Event
from device import Device, Setting

# Seconds that the system gets to come to rest once the load has ended.
PATIENCE = 60
# Seconds that a live viewer gets to print the last edit.
VIEWER_PATIENCE = 8


class Team:
    """One group: two admins who add and remove guests, writers, a reader, a live viewer and a sleeper."""

    def __init__(self, setting: Setting, number: int, writers: int, pause: float) -> None:
        self.setting, self.number, self.pause = setting, number, pause
        self.admins = [self.enrol(f"admin{n}") for n in range(2)]
        self.writers = [self.enrol(f"writer{n}") for n in range(writers)]
        self.reader, self.viewer, self.sleeper = (self.enrol(name) for name in ("reader", "viewer", "sleeper"))
        self.others = [*self.writers, self.reader, self.viewer, self.sleeper]
        self.guests: list[Device] = []
        self.end = 0.0
        founder = self.admins[0]
        self.group: str = founder.call("create", ["group", "create", "--title", CANARY])["out"]
        founder.call("found", ["group", "add", self.group, self.admins[1].user, "--role", "admin"])
        founder.call("found", ["group", "add", self.group, *(device.user for device in self.others)])
        self.board = self.busy_board()
        for device in [*self.admins, *self.writers, self.reader, self.viewer]:
            if not until(partial(device.show, self.board), time.time() + PATIENCE):
                raise SystemExit(f"{device.name} could not join its group")

    def busy_board(self) -> str:
        """The board that the team edits and watches."""
        return self.group

    def enrol(self, name: str) -> Device:
        return self.make(f"t{self.number}-{name}")

    def make(self, name: str, birth: list[str] | None = None) -> Device:
        return Device(self.setting, name, self.number, birth)

    def play(self, end: float) -> None:
        self.end = end
        self.enter("load")
        self.viewer.start_watching(self.board)
        try:
            together(self.jobs())
            self.finish()
        finally:
            for device in [self.viewer, *self.guests]:
                device.stop_watching()

    def jobs(self) -> list[Callable[[], None]]:
        managing = [partial(self.manage, admin) for admin in self.admins]
        return [*managing, *(partial(self.write, writer) for writer in self.writers), self.read]

    def enter(self, phase: str) -> None:
        for device in [*self.admins, *self.others]:
            device.phase = phase

    def write(self, writer: Device) -> None:
        while time.time() < self.end:
            self.write_once(writer)
            time.sleep(writer.random.uniform(0, 2 * self.pause))

    def write_once(self, writer: Device) -> Event:
        draw = writer.random.random()
        if draw < 0.05:
            return writer.change("rotate", self.group)
        if draw < 0.10:
            return writer.status(self.group)
        if draw < 0.25:
            return writer.edit(self.board, CANARY, writer.random.choice(["contested", f"own-{writer.name}"]))
        return writer.edit(self.board, CANARY)

    def read(self) -> None:
        while time.time() < self.end:
            self.reader.show(self.board)
            self.reader.status(self.group)
            time.sleep(self.pause)

    def manage(self, admin: Device) -> None:
        visits = 0
        while time.time() < self.end:
            visits += 1
            if guest := self.welcome(f"{admin.name}-guest{visits}"):
                self.host(admin, guest)

    def welcome(self, name: str, birth: list[str] | None = None) -> Device | None:
        """A device that will not stay to the end, once relays know of it."""
        guest = self.make(name, birth)
        guest.phase = "guest"
        self.guests.append(guest)
        # A recovery key is never stored, so only the same command can go on.
        again = guest.birth if guest.birth[0] == "recover" else ["sync"]
        return guest if guest.is_published or until(partial(guest.call, "sync", again), self.end) else None

    def host(self, admin: Device, guest: Device) -> None:
        """These removals keep the invite links, so that a link which another job has out must work."""
        if self.commit(admin, "add", guest):
            self.visit(guest, partial(self.commit, admin, "remove", guest, "--keep-invites"))

    def visit(self, guest: Device, remove: Callable[[], bool]) -> None:
        """A guest reads from nothing, writes, is removed while watching or away, and then tries again."""
        guest.show(self.board)
        guest.edit(self.board, CANARY)
        if guest.random.random() < 0.5:
            guest.start_watching(self.board)
        time.sleep(1)
        if remove():
            time.sleep(1.5)
            guest.stop_watching()
            if guest.random.random() < 0.5:
                guest.edit(self.board, CANARY)
            guest.show(self.board)
            guest.export(self.board)
        guest.stop_watching()

    def commit(self, admin: Device, op: str, guest: Device, *options: str) -> bool:
        """Asks once. An unconfirmed change has to go out by itself."""
        return self.confirm(admin.change(op, self.group, guest.user, *options), admin)

    def confirm(self, change: Event, member: Device) -> bool:
        code = change["exit"]
        while code == 3 and time.time() < self.end + PATIENCE:
            seen = member.status(self.group)
            if seen["exit"] == 0 and (change["user"] in seen["status"]["members"]) == (change["op"] == "add"):
                return True
            time.sleep(self.pause)
        return bool(code == 0)

    def settle(self, device: Device, call: Event) -> bool:
        """After exit code 3, lets the device send what is waiting."""
        if call["exit"] == 3:
            return until(partial(device.call, "sync", ["sync"]), self.end + PATIENCE)
        return bool(call["exit"] == 0)

    def drain(self, device: Device) -> Event:
        """The checker excuses one failure after an overtaken set, so the next `sync` must succeed."""
        call = device.call("sync", ["sync"])
        if not call["err"].endswith(KEEPS_REFUSED_WORK):
            return call
        device.call("discard", ["board", "discard", self.board])
        return device.call("sync", ["sync"])

    def finish(self) -> None:
        self.enter("drain")
        deadline = time.time() + PATIENCE
        for device in [*self.admins, *self.writers]:
            until(partial(self.drain, device), deadline)
        newcomers = [self.enrol(f"newcomer-{relay}") for relay in RELAYS]
        for newcomer, relay in zip(newcomers, RELAYS, strict=True):
            newcomer.relay, newcomer.phase = relay, "final"
            until(partial(newcomer.call, "sync", ["sync"]), deadline)
            self.commit(self.admins[0], "add", newcomer)
        time.sleep(VIEWER_PATIENCE)
        self.viewer.stop_watching()
        self.enter("final")
        members = [*newcomers, *self.admins, *self.others]
        deadline = time.time() + PATIENCE
        for device in members:
            until(partial(device.show, self.board), deadline)
        for device in members:
            until(partial(device.status, self.group), deadline)
        self.inspect(newcomers)
        names = {device.name: device.user for device in members}
        self.setting.journal.write({"op": "roster", "team": self.number, "members": names})

    def inspect(self, newcomers: list[Device]) -> None:
        """Any further last readings."""


def until(call: Callable[[], Event], deadline: float) -> bool:
    """Repeats a call while it is not confirmed."""
    while (code := call()["exit"]) == 3 and time.time() < deadline:
        time.sleep(0.2)
    return bool(code == 0)


def together(jobs: list[Callable[[], None]]) -> None:
    with ThreadPoolExecutor(len(jobs)) as pool:
        for job in [pool.submit(job) for job in jobs]:
            job.result()
