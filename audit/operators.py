"""The five operators and their nodes. Each step follows docs/operations.md, on the machine of whoever takes it."""

import contextlib
import random
import shutil
import socket
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from common import RELAYS
from crew import CLIENT, Crew
from relay import Node, assemble, certify, describe, operator


@dataclass
class Post:
    """A node and the machine that it is on."""

    machine: int
    node: Node
    number: int = 0


# Below those that the kernel hands out. Each is tried once, since a node that is not running does not hold its port.
UNTRIED_PORTS = random.SystemRandom().sample(range(10_000, 16_000, 3), 2000)


def free_address(host: str, has_browsers: bool) -> str:
    """A port that is free with the next two, which are for the operator and for browsers."""
    while True:
        port = UNTRIED_PORTS.pop()
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for kind, offset in [(socket.SOCK_DGRAM, 0), *((socket.SOCK_STREAM, offset) for offset in range(3))]:
                stack.enter_context(socket.socket(type=kind)).bind(("", port + offset))
            return f"{host}:{port}" + f",wss://{host}:{port + 2}" * has_browsers


class Operators:
    def __init__(self, program: Path, folder: Path, crew: Crew, has_browsers: bool = False) -> None:
        self.program, self.folder, self.crew, self.has_browsers = program, folder, crew, has_browsers
        self.formed = folder / "formed"
        self.federation = self.formed / "federation.toml"
        self.keys = [self.formed / f"{name}.keys" for name in RELAYS]
        # The machine on which each operator signs.
        self.desks = list(range(5))
        self.seats = [[Post(seat, Node(program, folder / "nodes" / name))] for seat, name in enumerate(RELAYS)]

    def form(self, limits: str) -> None:
        """No secret key leaves the machine that made it. The client's machine stands in for the app's maker."""
        self.formed.mkdir(parents=True)
        descriptions = [self.introduce(seat) for seat in range(5)]
        self.crew.at(CLIENT, partial(assemble, self.program, self.formed, descriptions, limits))
        self.crew.hand_over(CLIENT, self.federation)
        self.crew.hand_over(CLIENT, self.formed / "limits.toml")
        if self.has_browsers:
            self.crew.at(CLIENT, partial(certify, self.formed / "browsers.pem", self.crew.hosts))
            self.crew.hand_over(CLIENT, self.formed / "browsers.pem")
        for seat, [post] in enumerate(self.seats):
            self.crew.at(post.machine, partial(post.node.create, self.federation, self.keys[seat], first_boot=True))
        self.each(list(range(5)), Node.start)
        if stuck := self.stuck():
            raise SystemExit(f"{stuck} did not start")

    def add_node(self, seat: int, machine: int) -> None:
        number = max(post.number for post in self.seats[seat]) + 1
        self.change_map(seat, self.seats[seat], "add-node", "--node", self.address(machine))
        self.settle_in(seat, machine, number)

    def drain_first_node(self, seat: int) -> None:
        self.change_map(seat, self.seats[seat][:1], "drain-node", "--number", str(self.seats[seat][0].number))
        self.expect_exit(self.seats[seat].pop(0))

    def replace_first_node(self, seat: int, machine: int) -> None:
        """Its machine is gone."""
        number = max(post.number for post in self.seats[seat]) + 1
        gone = self.seats[seat].pop(0)
        self.change_map(seat, [], "replace-node", "--number", str(gone.number), "--node", self.address(machine))
        self.settle_in(seat, machine, number)

    def settle_in(self, seat: int, machine: int, number: int) -> None:
        self.crew.hand_over(self.desks[seat], self.keys[seat], to=machine)
        self.seats[seat].append(self.launch(f"{self.keys[seat].stem}-{number}", seat, machine, number))

    def replace(self, seat: int, endorsers: list[int], machine: int) -> None:
        self.keys[seat], self.desks[seat] = self.formed / f"after-{self.keys[seat].name}", machine
        self.amend(seat, endorsers, "propose-operator", "--replace", RELAYS[seat], self.introduce(seat))
        retired, self.seats[seat] = self.seats[seat], [self.launch(self.keys[seat].stem, seat, machine, 0)]
        for post in retired:
            self.expect_exit(post)

    def rotate_key(self, seat: int, endorsers: list[int]) -> None:
        desk, keys = self.desks[seat], self.keys[seat]
        self.crew.at(desk, partial(operator, self.program, "keygen", "--add", "--keys", keys))
        for post in self.seats[seat]:
            self.crew.hand_over(desk, keys, to=post.machine)
            self.crew.at(post.machine, partial(shutil.copy, keys, post.node.folder / "operator.keys"))
        self.amend(seat, endorsers, "propose-key", "--keys", keys)
        # The nodes restart themselves, and until then they report that all is well.
        time.sleep(5)

    def amend(self, seat: int, endorsers: list[int], command: str, *words: str | Path) -> None:
        desk, proposal, federation = self.desks[seat], self.formed / "proposal.toml", ("--federation", self.federation)
        proposal.write_text(self.crew.at(desk, partial(operator, self.program, command, *federation, *words)))
        for endorser in endorsers:
            self.sign(endorser, "endorse", proposal)
            self.crew.hand_over(self.desks[endorser], proposal)
        self.crew.at(desk, partial(operator, self.program, "amend", *federation, proposal))
        self.spread(seat)

    def introduce(self, seat: int) -> Path:
        desk, keys = self.desks[seat], self.keys[seat]
        self.crew.at(desk, partial(describe, self.program, keys, RELAYS[seat], self.address(desk)))
        self.crew.hand_over(desk, keys.with_suffix(".toml"))
        return keys.with_suffix(".toml")

    def change_map(self, seat: int, givers: list[Post], *words: str) -> None:
        """Nodes on other machines cannot be asked. The caller has just seen every node report that it is safe."""
        can_ask = [post.machine for post in givers] == [self.desks[seat]]
        self.sign(seat, *words, *(["--ask", str(givers[0].node.config)] if can_ask else ["--unchecked"]))
        self.spread(seat)

    def sign(self, seat: int, command: str, *words: str | Path) -> None:
        files = ("--federation", self.federation, "--keys", self.keys[seat])
        self.crew.at(self.desks[seat], partial(operator, self.program, command, *files, *words))

    def spread(self, seat: int) -> None:
        """Every operator gets the new file, but only one node of another relay. The rest have to learn it."""
        self.crew.hand_over(self.desks[seat], self.federation)
        post = self.seats[(seat + 1) % 5][0]
        target = post.node.federation
        self.crew.at(
            post.machine, lambda: Path(shutil.copy(self.federation, target.with_suffix(".new"))).rename(target)
        )

    def launch(self, name: str, seat: int, machine: int, number: int) -> Post:
        node = Node(self.program, self.folder / "nodes" / name)
        self.crew.at(machine, partial(node.create, self.federation, self.keys[seat], number))
        self.crew.at(machine, node.start)
        return Post(machine, node, number)

    def expect_exit(self, post: Post) -> None:
        deadline = time.time() + 60
        while self.crew.is_at(post.machine) and post.node.pid():
            if time.time() > deadline:
                raise SystemExit(f"{post.node.folder.name} was retired and did not stop")
            time.sleep(0.1)
        self.crew.meet()

    def address(self, machine: int) -> str:
        return str(self.crew.at(machine, partial(free_address, self.crew.hosts[machine], self.has_browsers)))

    def here(self, seats: list[int]) -> list[Node]:
        return [post.node for seat in seats for post in self.seats[seat] if self.crew.is_at(post.machine)]

    def each(self, seats: list[int], act: Callable[[Node], None]) -> None:
        for node in self.here(seats):
            act(node)
        self.crew.meet()

    def stuck(self) -> list[str]:
        """Waits for every node to catch up, and names those that do not."""
        late = [node.folder.name for node in self.here(list(range(5))) if not node.has_recovered()]
        return [name for names in self.crew.meet(late) for name in names]
