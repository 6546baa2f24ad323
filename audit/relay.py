"""Forms a federation as docs/operations.md describes, and runs, harms and searches this machine's nodes."""

import argparse
import contextlib
import hashlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from common import CANARY, RELAYS, Event

TRIM_OFTEN = "[limits]\nsnapshot_after_records = 40\ntrim_grace_s = 2\n"


def operator(program: Path, *words: str | Path) -> str:
    command = [str(word) for word in (program, "operator", *words)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def describe(program: Path, keys: Path, name: str, address: str) -> Path:
    operator(program, "keygen", "--keys", keys)
    description = keys.with_suffix(".toml")
    description.write_text(operator(program, "describe", "--keys", keys, "--name", name, "--node", address))
    return description


def form(program: Path, formed: Path, addresses: list[str], trims: bool = False) -> None:
    """Writes every operator's keys, federation.toml for nodes, and devices.toml, which adds a token."""
    formed.mkdir(parents=True)
    (formed / "limits.toml").write_text(TRIM_OFTEN if trims else "")
    seats = zip(RELAYS, addresses, strict=True)
    descriptions = [describe(program, formed / f"{name}.keys", name, address) for name, address in seats]
    maker, federation = formed / "maker.keys", formed / "federation.toml"
    key = operator(program, "keygen", "--keys", maker).strip()
    operator(program, "assemble", "--federation", federation, "--admission-key", key, *descriptions)
    token = operator(program, "token", "--keys", maker).strip()
    (formed / "devices.toml").write_text(f'token = "{token}"\n{federation.read_text()}')


class Node:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program.resolve(), folder.resolve()
        self.config, self.data = self.folder / "node.toml", self.folder / "data"
        self.federation, self.old_data = self.folder / "federation.toml", self.folder / "old-data"
        # A folder of its own for the proof that the store is current, so that a reboot can be played.
        self.memory = Path("/dev/shm") / f"audit-{hashlib.sha256(bytes(self.folder)).hexdigest()[:16]}"

    def create(self, federation: Path, keys: Path, number: int = 0, first_boot: bool = False) -> None:
        self.folder.mkdir(parents=True)
        self.memory.mkdir(exist_ok=True)
        shutil.copy(federation, self.federation)
        keys = Path(shutil.copy(keys, self.folder / "operator.keys"))
        options = ["--number", str(number), "--dir", str(self.folder), *(["--first-boot"] * first_boot)]
        operator(self.program, "init-node", "--federation", self.federation, "--keys", keys, *options)
        with self.config.open("a") as config:
            config.write(f'\n[disk]\nmemory = "{self.memory}"\n')
            config.write(federation.with_name("limits.toml").read_text())
        subprocess.run(["sync", "--file-system", self.folder], check=True)

    def start(self) -> None:
        self.memory.mkdir(exist_ok=True)
        with (self.folder / "log").open("a") as log:
            command = [str(self.program), "node", "--config", str(self.config)]
            node = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (self.folder / "started-pid").write_text(str(node.pid))

    def pid(self) -> int | None:
        """The process that start made, if it still runs."""
        with contextlib.suppress(OSError, ValueError):
            pid = int((self.folder / "started-pid").read_text())
            if bytes(self.config) in Path(f"/proc/{pid}/cmdline").read_bytes():
                return pid
        return None

    def send(self, number: signal.Signals) -> None:
        if pid := self.pid():
            os.kill(pid, number)

    def stop(self, number: signal.Signals = signal.SIGKILL) -> None:
        pid = self.pid()
        self.send(number)
        deadline = time.time() + 30
        with contextlib.suppress(OSError):
            while pid and not is_dead(pid):
                if time.time() > deadline:
                    raise SystemExit(f"{self.folder} did not stop")
                time.sleep(0.01)

    def forget_memory(self) -> None:
        shutil.rmtree(self.memory, ignore_errors=True)

    def wipe(self) -> None:
        shutil.rmtree(self.data)

    def back_up(self) -> None:
        shutil.rmtree(self.old_data, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.data, self.old_data], check=True)

    def roll_back(self) -> None:
        self.wipe()
        self.old_data.rename(self.data)

    def has_recovered(self, seconds: int = 60) -> bool:
        command = [str(self.program), "operator", "status", "--config", str(self.config), "--wait", str(seconds)]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0


def is_dead(pid: int) -> bool:
    """A dying process holds its files' locks until only its zombie is left."""
    status = Path(f"/proc/{pid}/status").read_text()
    return "State:\tZ" in status and "Threads:\t1\n" in status


def scan(folder: Path) -> Event:
    """Searches every file under a folder for what devices wrote, and logs for panics."""
    size, leaks, panics = 0, [], []
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            contents = path.read_bytes()
            size += len(contents)
            if CANARY.encode() in contents:
                leaks.append(str(path))
            if path.name == "log" and b"panicked at" in contents:
                panics.append(str(path))
    return {"op": "scan", "folder": str(folder), "bytes": size, "leaks": leaks, "panics": panics}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, required=True, help="the tessellate binary")
    parser.add_argument("--dir", type=Path, required=True, help="the folder to form in, or the node's")
    commands = parser.add_subparsers(dest="command", required=True)
    forming = commands.add_parser("form", help="make keys and federation files")
    forming.add_argument("addresses", nargs=5, metavar="HOST:PORT")
    forming.add_argument("--trim", action="store_true", help="take snapshots and trim boards often")
    first = commands.add_parser("first-boot", help="set a node up and start it in the background")
    first.add_argument("--formed", type=Path, required=True)
    first.add_argument("--seat", type=int, choices=range(5), required=True)
    restart = commands.add_parser("restart", help="kill the node if it runs, and start it in the background")
    restart.add_argument("--disk", choices=["same", "empty", "old", "backed-up"], default="same")
    restart.add_argument("--rebooted", action="store_true", help="also clear what a reboot would")
    commands.add_parser("wait", help="exit with 0 once the node and its peers have caught up")
    commands.add_parser("scan", help="print a record of the search for plaintext")
    args = parser.parse_args()
    node = Node(args.program, args.dir)
    if args.command == "form":
        form(node.program, args.dir, args.addresses, args.trim)
    elif args.command == "first-boot":
        node.create(args.formed / "federation.toml", args.formed / f"{RELAYS[args.seat]}.keys", first_boot=True)
        node.start()
    elif args.command == "restart":
        node.stop()
        if args.disk != "same":
            {"empty": node.wipe, "old": node.roll_back, "backed-up": node.back_up}[args.disk]()
        if args.rebooted:
            node.forget_memory()
        node.start()
    elif args.command == "wait":
        raise SystemExit(0 if node.has_recovered() else 1)
    else:
        print(json.dumps(scan(args.dir)))


if __name__ == "__main__":
    main()
