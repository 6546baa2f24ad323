"""Plays teams of devices against a running federation, and records all that they send and get."""

import argparse
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from common import CANARY, RELAYS, Event, Journal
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
        for device in [*self.admins, *self.writers, self.reader, self.viewer]:
            if not until(partial(device.show, self.group), time.time() + PATIENCE):
                raise SystemExit(f"{device.name} could not join its group")

    def enrol(self, name: str) -> Device:
        return Device(self.setting, f"t{self.number}-{name}", self.number)

    def play(self, end: float) -> None:
        self.end = end
        self.enter("load")
        self.viewer.start_watching(self.group)
        try:
            jobs = [partial(self.manage, admin) for admin in self.admins]
            jobs += [partial(self.write, writer) for writer in self.writers]
            together([*jobs, self.read])
            self.finish()
        finally:
            for device in [self.viewer, *self.guests]:
                device.stop_watching()

    def enter(self, phase: str) -> None:
        for device in [*self.admins, *self.others]:
            device.phase = phase

    def write(self, writer: Device) -> None:
        while time.time() < self.end:
            draw = writer.random.random()
            if draw < 0.05:
                writer.change("rotate", self.group)
            elif draw < 0.10:
                writer.status(self.group)
            elif draw < 0.25:
                writer.edit(self.group, CANARY, writer.random.choice(["contested", f"own-{writer.name}"]))
            else:
                writer.edit(self.group, CANARY)
            time.sleep(writer.random.uniform(0, 2 * self.pause))

    def read(self) -> None:
        while time.time() < self.end:
            self.reader.show(self.group)
            self.reader.status(self.group)
            time.sleep(self.pause)

    def manage(self, admin: Device) -> None:
        visits = 0
        while time.time() < self.end:
            visits += 1
            guest = Device(self.setting, f"{admin.name}-guest{visits}", self.number)
            guest.phase = "guest"
            self.guests.append(guest)
            if guest.is_published or until(partial(guest.call, "sync", ["sync"]), self.end):
                self.host(admin, guest)

    def host(self, admin: Device, guest: Device) -> None:
        """A guest reads from nothing, writes, is removed while watching or away, and then tries again."""
        if not self.commit(admin, "add", guest):
            return
        guest.show(self.group)
        guest.edit(self.group, CANARY)
        if guest.random.random() < 0.5:
            guest.start_watching(self.group)
        time.sleep(1)
        if self.commit(admin, "remove", guest):
            time.sleep(1.5)
            guest.stop_watching()
            if guest.random.random() < 0.5:
                guest.edit(self.group, CANARY)
            guest.show(self.group)
            guest.export(self.group)
        guest.stop_watching()

    def commit(self, admin: Device, op: str, guest: Device) -> bool:
        """Asks once. An unconfirmed change has to go out by itself."""
        code = admin.change(op, self.group, guest.user)["exit"]
        while code == 3 and time.time() < self.end + PATIENCE:
            seen = admin.status(self.group)
            if seen["exit"] == 0 and (guest.user in seen["status"]["members"]) == (op == "add"):
                return True
            time.sleep(self.pause)
        return bool(code == 0)

    def finish(self) -> None:
        self.enter("drain")
        deadline = time.time() + PATIENCE
        for device in [*self.admins, *self.writers]:
            until(partial(device.call, "sync", ["sync"]), deadline)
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
            until(partial(device.show, self.group), deadline)
        for device in members:
            until(partial(device.status, self.group), deadline)
        names = {device.name: device.user for device in members}
        self.setting.journal.write({"op": "roster", "team": self.number, "members": names})


def until(call: Callable[[], Event], deadline: float) -> bool:
    """Repeats a call while it is not confirmed."""
    while (code := call()["exit"]) == 3 and time.time() < deadline:
        time.sleep(0.2)
    return bool(code == 0)


def together(jobs: list[Callable[[], None]]) -> None:
    with ThreadPoolExecutor(len(jobs)) as pool:
        for job in [pool.submit(job) for job in jobs]:
            job.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, required=True, help="the tessellate binary")
    parser.add_argument("--federation", type=Path, required=True, help="a federation file with a token")
    parser.add_argument("--homes", type=Path, required=True, help="a new folder for the devices")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--seconds", type=float, default=60, help="length of the load")
    parser.add_argument("--stop-file", type=Path, help="end the load early once this file exists")
    parser.add_argument("--teams", type=int, default=6)
    parser.add_argument("--writers", type=int, default=4, help="in each team")
    parser.add_argument("--pause", type=float, default=0.2, help="mean seconds between a device's calls")
    parser.add_argument("--timeout", type=int, default=4, help="passed to every command")
    args = parser.parse_args()
    args.homes.mkdir(parents=True)
    journal = Journal(args.out)
    setting = Setting(args.program.resolve(), args.federation.resolve(), args.homes, journal, args.timeout)
    with ThreadPoolExecutor(args.teams) as pool:
        teams = list(pool.map(lambda n: Team(setting, n, args.writers, args.pause), range(args.teams)))
        print(f"load starts at {time.time():.1f}", flush=True)
        plays = [pool.submit(team.play, time.time() + args.seconds) for team in teams]
        while not all(play.done() for play in plays):
            time.sleep(0.2)
            if args.stop_file and args.stop_file.exists():
                for team in teams:
                    team.end = min(team.end, time.time())
        for play in plays:
            play.result()
    print(f"record ends at {time.time():.1f}", flush=True)


if __name__ == "__main__":
    main()
