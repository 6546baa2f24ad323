"""Teams whose members use the npm package, in Chromium or in Node.js. Their admins use the command line."""

import base64
import hashlib
import json
import os
import queue
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from device import HUNG_AFTER, Device, Outcome, Setting
from team import PATIENCE, Team, until

PLATFORMS = ["chromium", "node"]
SCRIPTS = Path(__file__).with_name("package")


class Host:
    """The process that runs one team's members."""

    def __init__(self, setting: Setting, web: Path, platform: str) -> None:
        folder = setting.homes / platform
        shutil.copytree(SCRIPTS, folder)
        (folder / "package.json").write_text('{"type": "module"}')
        (folder / "node_modules").symlink_to(web.resolve() / "node_modules")
        chain = setting.federation.with_name("browsers.pem")
        trust = {"NODE_EXTRA_CA_CERTS": str(chain), "RELAYS_KEY_DIGEST": key_digest(chain)}
        self.members: dict[str, Member] = {}
        self._lock = threading.Lock()
        self._process = subprocess.Popen(
            ["node", "host.js", platform, str(setting.federation), str(setting.timeout)],
            cwd=folder,
            env=os.environ | trust,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        threading.Thread(target=self._listen, daemon=True).start()

    def ask(self, device: str, words: list[str]) -> None:
        with self._lock:
            print(json.dumps({"device": device, "words": words}), file=self._process.stdin, flush=True)

    def _listen(self) -> None:
        assert self._process.stdout
        for line in map(json.loads, self._process.stdout):
            member = self.members[line["device"]]
            if "board" in line:
                member.record_board(line["board"])
            else:
                member.answers.put((line["answer"]["exit"], line["answer"]["out"], line["answer"]["err"]))


def key_digest(chain: Path) -> str:
    """Chromium can be told to trust one key by this."""
    pem = subprocess.check_output(["openssl", "x509", "-in", chain, "-pubkey", "-noout"], text=True)
    return base64.b64encode(hashlib.sha256(base64.b64decode("".join(pem.splitlines()[1:-1]))).digest()).decode()


class Member(Device):
    """It takes the command line's words, and stays connected between calls."""

    def __init__(self, host: Host, setting: Setting, name: str, team: int, birth: list[str] | None = None) -> None:
        self.host = host
        self.answers: queue.Queue[Outcome] = queue.Queue()
        host.members[name] = self
        super().__init__(setting, name, team, birth)

    def run(self, words: list[str], relay: str | None = None) -> Outcome:
        match words:
            case ["init", *_]:
                words = ["init"]
            case ["device", "join", code, *_]:
                words = ["init", code]
            case ["group", "status", group, *_]:
                is_connected = "writer" in self.name and self.phase == "load"
                words = ["status", group, "" if is_connected else "fresh"]
            case ["group" | "board", *rest]:
                words = rest
        self.host.ask(self.name, words)
        try:
            return self.answers.get(timeout=self.setting.timeout + HUNG_AFTER)
        except queue.Empty:
            return -1, "", "hung"

    def start_watching(self, group: str) -> None:
        self.run(["watch", group])

    def stop_watching(self) -> None:
        self.run(["unwatch"])

    def pick_relay(self) -> str | None:
        return None


class PackageTeam(Team):
    """Writers, the reader, the live viewer and guests use the package. So does a phone, which is then revoked."""

    def __init__(self, setting: Setting, number: int, writers: int, pause: float, host: Host) -> None:
        self.host_process = host
        super().__init__(setting, number, writers, pause)

    def make(self, name: str, birth: list[str] | None = None) -> Device:
        if any(part in name for part in ("writer", "reader", "viewer", "guest", "phone")):
            return Member(self.host_process, self.setting, name, self.number, birth)
        return super().make(name, birth)

    def write(self, writer: Device) -> None:
        """A connected writer's wait is a stall, like those of the lab's editors."""
        since = None
        while time.time() < self.end:
            if (call := self.write_once(writer))["op"] == "set":
                since = since or call["start"]
                if call["exit"] == 0:
                    self.setting.journal.write({"op": "waits", "start": since, "longest": {"npm": call["end"] - since}})
                    since = None
            time.sleep(writer.random.uniform(0, 2 * self.pause))

    def visit(self, guest: Device, remove: Callable[[], bool]) -> None:
        if until(partial(guest.show, self.group), self.end + PATIENCE):
            super().visit(guest, remove)
        self.guests.remove(guest)
        assert isinstance(guest, Member)
        guest.run(["close"])

    def manage(self, admin: Device) -> None:
        """The second admin loses one phone after another."""
        if admin is self.admins[0]:
            return super().manage(admin)
        count = 0
        while time.time() < self.end:
            count += 1
            code = admin.call("link", ["device", "link"])
            join = ["device", "join", code["out"]]
            if self.settle(admin, code) and (phone := self.welcome(f"{admin.name}-phone{count}", join)):
                self.visit(phone, partial(self.revoke, admin, phone))

    def revoke(self, user: Device, phone: Device) -> bool:
        lost = phone.run(["whoami"], None)[1]
        return self.settle(user, user.call("revoke", ["device", "revoke", lost], lost=phone.name))
