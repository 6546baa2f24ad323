"""With just enough relays up, one's syncs hang and then fail. Nothing may be confirmed. It needs strace."""

import contextlib
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial

from common import CANARY, Event
from device import Device, Setting
from relay import Node
from scripted import run, wait_for
from team import until

# The hang gives a receipt or a vote that does not wait for its sync the time to get out.
INJECTION = "inject=fsync,fdatasync:error=EIO:delay_enter=6000000"


@contextlib.contextmanager
def failing_syncs(node: Node) -> Iterator[None]:
    trace = node.folder / "syncs"
    command = ["strace", "-f", "-qq", "-o", str(trace), "-p", str(node.pid()), "-e", "trace=fsync,fdatasync"]
    with subprocess.Popen([*command, "-e", INJECTION]):
        time.sleep(0.5)
        try:
            yield
            time.sleep(2)
        finally:
            node.stop()
    if "INJECTED" not in trace.read_text():
        raise SystemExit(f"no sync of {node.folder.name} failed")


def play(nodes: list[Node], needed: int, call: Callable[[], Event]) -> Iterator[str]:
    for victim in nodes[:needed]:
        wait_for(nodes)
        for node in nodes[needed:]:
            node.stop()
        if not until(call, time.time() + 30):
            raise SystemExit(f"{needed} sound relays confirmed nothing")
        with failing_syncs(victim):
            if (event := call())["exit"] != 3:
                yield f"{event['op']} exited with {event['exit']} while {victim.folder.name} could not sync"
        for node in [victim, *nodes[needed:]]:
            node.start()


def play_both(setting: Setting, nodes: list[Node]) -> Iterator[str]:
    device = Device(setting, "writer", 0)
    group = device.call("create", ["group", "create"])["out"]
    yield from play(nodes, 2, partial(device.edit, group, CANARY))
    yield from play(nodes, 3, partial(device.change, "rotate", group))


if __name__ == "__main__":
    run(__doc__, play_both, timeout=5)
