"""Leaves devices with only relays that missed or lost the latest work. Every command must exit with 3."""

import time
from collections.abc import Iterator
from dataclasses import replace

from common import CANARY
from device import Device, Setting
from relay import Node
from scripted import run, wait_for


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
        member.edit(group, CANARY, "early"),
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
    member.call("sync", ["sync"])
    if '"early"' not in admin.show(group)["out"]:
        wrong.append(f"{case}: the newcomer's edit did not go out once the relays were back")
    return wrong


def play_both(setting: Setting, nodes: list[Node]) -> Iterator[str]:
    for case in ("behind", "empty"):
        yield from play(replace(setting), nodes, case)


if __name__ == "__main__":
    run(__doc__, play_both, timeout=6)
