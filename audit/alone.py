"""A relay reboots alone, on a disk from before a removal. It may pass no edit on until a peer has told it."""

import time

from common import CANARY, RELAYS
from device import Device, Setting
from relay import Node
from scripted import run, wait_for


def play(setting: Setting, nodes: list[Node]) -> list[str]:
    wait_for(nodes)
    admin, writer, viewer, guest = (Device(setting, name, 0) for name in ("admin", "writer", "viewer", "guest"))
    group = admin.call("create", ["group", "create"])["out"]
    for device in (writer, viewer, guest):
        device.relay = RELAYS[0]
        if admin.change("add", group, device.user)["exit"] != 0 or device.show(group)["exit"] != 0:
            raise SystemExit("could not set the group up")
    nodes[0].stop()
    nodes[0].back_up()
    nodes[0].start()
    wait_for(nodes)
    if admin.change("remove", group, guest.user)["exit"] != 0:
        raise SystemExit("could not remove the guest")
    for node in nodes:
        node.stop()
    nodes[0].roll_back()
    nodes[0].forget_memory()
    nodes[0].start()
    guest.start_watching(group)
    viewer.start_watching(group)
    writer.edit(group, CANARY, "alone")
    nodes[1].start()
    time.sleep(3)
    is_saved = writer.edit(group, CANARY, "paired")["exit"] == 0
    time.sleep(1)
    guest.stop_watching()
    viewer.stop_watching()
    overheard, seen = guest.export(group)["out"], viewer.export(group)["out"]
    wrong = [] if is_saved else ["no edit was saved once a peer was back"]
    for key in ('"alone"', '"paired"'):
        wrong += [f"the removed guest got {key}"] if key in overheard else []
        wrong += [] if key in seen else [f"the viewer lacks {key} though a peer is back"]
    return wrong


if __name__ == "__main__":
    run(__doc__, play, timeout=10)
