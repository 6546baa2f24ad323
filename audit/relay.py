"""Runs, harms and searches one node on this machine."""

import argparse
import contextlib
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from common import CANARY, Event

TRIM_OFTEN = "snapshot_after_records = 40\ntrim_grace_s = 2\nkeep_trimmed_s = 5\n"
DROP_EPOCHS = "keep_epochs_s = 0\n"


def operator(program: Path, *words: str | Path) -> str:
    command = [str(word) for word in (program, "operator", *words)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def describe(program: Path, keys: Path, name: str, address: str) -> None:
    operator(program, "keygen", "--keys", keys)
    description = keys.with_suffix(".toml")
    description.write_text(operator(program, "describe", "--keys", keys, "--name", name, "--node", address))


def assemble(program: Path, formed: Path, descriptions: list[Path], limits: str) -> None:
    """Writes federation.toml for nodes, and devices.toml, which adds a token."""
    (formed / "limits.toml").write_text(f"[limits]\n{limits}")
    maker, federation = formed / "maker.keys", formed / "federation.toml"
    key = operator(program, "keygen", "--keys", maker).strip()
    operator(program, "assemble", "--federation", federation, "--admission-key", key, *descriptions)
    token = operator(program, "token", "--keys", maker).strip()
    (formed / "devices.toml").write_text(f'token = "{token}"\n{federation.read_text()}')


def certify(pem: Path, hosts: list[str]) -> None:
    """One key and certificate for all nodes' browser listeners, which only the audit's members trust."""
    names = ",".join(f"{'IP' if host[0].isdigit() else 'DNS'}:{host}" for host in set(hosts))
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=audit", "-keyout", "-"]
    made = subprocess.run([*command, "-addext", f"subjectAltName={names}"], capture_output=True, check=True)
    pem.write_bytes(made.stdout)


class Node:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program.resolve(), folder.resolve()
        self.config, self.data = self.folder / "node.toml", self.folder / "data"
        self.federation, self.old_data = self.folder / "federation.toml", self.folder / "old-data"
        self.disk_faults = self.folder / "disk-faults.toml"
        # The start of a command that runs in the node's network, if the caller is in another.
        self.within: list[str] = []
        # A folder of its own for the proof that the store is current, so that a reboot can be played.
        self.memory = Path("/dev/shm") / f"audit-{hashlib.sha256(bytes(self.folder)).hexdigest()[:16]}"

    def create(self, federation: Path, keys: Path, number: int = 0, first_boot: bool = False) -> None:
        self.folder.mkdir(parents=True, exist_ok=True)
        self.memory.mkdir(exist_ok=True)
        self.disk_faults.touch()
        shutil.copy(federation, self.federation)
        keys = Path(shutil.copy(keys, self.folder / "operator.keys"))
        options = ["--number", str(number), "--dir", str(self.folder), *(["--first-boot"] * first_boot)]
        operator(self.program, "init-node", "--federation", self.federation, "--keys", keys, *options)
        written = self.config.read_text()
        with self.config.open("a") as config:
            config.write(f'\n[disk]\nmemory = "{self.memory}"\nfaults_file = "{self.disk_faults}"\n')
            config.write(federation.with_name("limits.toml").read_text())
            if (pem := federation.with_name("browsers.pem")).exists():
                port = int(tomllib.loads(written)["listen"]["devices"].rpartition(":")[2]) + 2
                config.write(f'[browsers]\nlisten = "0.0.0.0:{port}"\ntls = {{ chain = "{pem}", key = "{pem}" }}\n')
        subprocess.run(["sync", "--file-system", self.folder], check=True)

    def start(self) -> None:
        self.memory.mkdir(exist_ok=True)
        with (self.folder / "log").open("a") as log:
            command = [*self.within, str(self.program), "node", "--config", str(self.config)]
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

    def damage(self) -> None:
        """Inverts one byte in every 4 KiB of each file's first 16 MiB."""
        for path in (path for path in self.data.rglob("*") if path.is_file()):
            with path.open("r+b") as file:
                start = bytearray(file.read(16 << 20))
                start[4000::4096] = bytes(byte ^ 0xFF for byte in start[4000::4096])
                file.seek(0)
                file.write(start)

    def afflict_disk(self, setting: str) -> None:
        draft = self.disk_faults.with_suffix(".new")
        draft.write_text(setting)
        draft.rename(self.disk_faults)

    def back_up(self) -> None:
        shutil.rmtree(self.old_data, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.data, self.old_data], check=True)

    def roll_back(self) -> None:
        self.wipe()
        self.old_data.rename(self.data)

    def counter(self, name: str) -> int:
        return int(json.loads(operator(self.program, "status", "--config", self.config, "--json"))["core"][name])

    def has_recovered(self, seconds: int = 60) -> bool:
        command = [str(self.program), "operator", "status", "--config", str(self.config), "--wait", str(seconds)]
        done = subprocess.run([*self.within, *command], capture_output=True, text=True, check=False)
        if done.returncode:
            print(self.folder.name, done.stderr.strip(), file=sys.stderr)
        return done.returncode == 0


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
    parser.add_argument("--dir", type=Path, required=True, help="the node's folder")
    parser.add_argument("command", choices=["boot", "wait", "stop"], help="boot starts a node after a power loss")
    args = parser.parse_args()
    node = Node(args.program, args.dir)
    if args.command == "wait":
        start = time.time()
        stuck = [] if node.has_recovered() else [node.folder.name]
        print(json.dumps({"op": "recovery", "name": "outside", "seconds": time.time() - start, "stuck": stuck}))
        return
    node.stop()
    node.forget_memory()
    if args.command == "boot":
        node.start()


if __name__ == "__main__":
    main()
