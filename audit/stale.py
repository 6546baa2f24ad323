"""Leaves devices with only relays that missed or lost the latest work. Every command must exit with 3."""

import argparse
import time
from pathlib import Path

from common import Journal
from crew import Crew
from device import Device, Setting
from operators import Operators
from relay import Node


def wait_for(nodes: list[Node]) -> None:
    if not all(node.has_recovered() for node in nodes):
        raise SystemExit("the relays did not recover")


def play(setting: Setting, nodes: list[Node], case: str) -> list[str]:
    wait_for(nodes)
    admin = Device(setting, f"{case}-admin", 0)
    group = admin.call("create", ["group", "create"])["out"]
    for node in nodes[3:] if case == "behind" else []:
        node.stop()
    member, outsider = Device(setting, f"{case}-member", 0), Device(setting, f"{case}-outsider", 0)
    if not outsider.is_published or admin.change("add", group, member.user)["exit"] != 0:
        raise SystemExit("could not set the group up")
    for node in nodes:
        node.stop()
    if case == "empty":
        nodes[0].wipe()
    left = nodes[3:] if case == "behind" else nodes[:1]
    for node in left:
        node.start()
    time.sleep(1)
    calls = [
        admin.change("add", group, outsider.user),
        member.show(group),
        member.call("list", ["group", "list"]),
        member.call("sync", ["sync"]),
    ]
    wrong = [f"{case}: {call['op']} exited with {call['exit']} {call['err']}" for call in calls if call["exit"] != 3]
    for node in nodes:
        if node not in left:
            node.start()
    wait_for(nodes)
    setting.timeout *= 8
    if outsider.user not in admin.status(group)["status"]["members"]:
        wrong.append(f"{case}: the add did not go out once the relays were back")
    if member.show(group)["exit"] != 0:
        wrong.append(f"{case}: the member could not read once the relays were back")
    return wrong


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("target/release/tessellate"))
    parser.add_argument("--dir", type=Path, required=True, help="a new folder, which is kept")
    args = parser.parse_args()
    program, formed = args.program.resolve(), args.dir / "formed"
    operators = Operators(program, args.dir, Crew())
    nodes = operators.here(list(range(5)))
    journal, wrong = Journal(args.dir / "clients.jsonl"), []
    try:
        operators.form(trims=False)
        for case in ("behind", "empty"):
            wrong += play(Setting(program, formed / "devices.toml", args.dir / "homes", journal, 6), nodes, case)
    finally:
        for node in nodes:
            node.stop()
            node.forget_memory()
    print("\n".join(wrong) or "no answer was taken from stale relays")
    raise SystemExit(1 if wrong else 0)


if __name__ == "__main__":
    main()
