"""Keeps the machines of one audit in step. Each runs the same script, and they exchange only marks and documents."""

import json
import socket
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TextIO

# Machines 0 to 4 start with one relay each. Those after the client's share the lab's load.
SPARE, CLIENT = 5, 6
# Seconds that a machine waits for the others.
PATIENCE = 180


class Crew:
    """One machine that plays every part."""

    def __init__(self) -> None:
        self.hosts = ["127.0.0.1" for _ in range(CLIENT + 1)]

    def is_at(self, machine: int) -> bool:
        return True

    def meet(self, brought: Any = None) -> list[Any]:
        """Waits for all machines, and returns what each brought."""
        return [brought]

    def at(self, machine: int, act: Callable[[], object]) -> Any:
        """Acts on one machine, and gives all of them the result if it is text."""
        result = act() if self.is_at(machine) else None
        return next((text for text in self.meet(result if isinstance(result, str) else None) if text is not None), None)

    def hand_over(self, machine: int, path: Path, to: int | None = None) -> None:
        """Copies a document from one machine to another, or to all."""
        text = self.at(machine, path.read_text)
        if to is None or self.is_at(to):
            path.write_text(text)


class Apart(Crew):
    """One of several machines. They meet at the client's."""

    def __init__(self, hosts: list[str], index: int, port: int) -> None:
        self.hosts, self.index = hosts, index
        if index == CLIENT:
            with socket.create_server((hosts[CLIENT], port)) as server:
                server.settimeout(PATIENCE)
                self._lines = [as_lines(server.accept()[0]) for _ in hosts[1:]]
        else:
            self._lines = [as_lines(dial(hosts[CLIENT], port))]

    def is_at(self, machine: int) -> bool:
        return machine == self.index

    def meet(self, brought: Any = None) -> list[Any]:
        if self.index != CLIENT:
            self._say(brought)
            return list(self._hear()[0])
        everything = [*self._hear(), brought]
        self._say(everything)
        return everything

    def _say(self, value: Any) -> None:
        for line in self._lines:
            print(json.dumps(value), file=line, flush=True)

    def _hear(self) -> list[Any]:
        heard = [line.readline() for line in self._lines]
        if not all(heard):
            raise SystemExit("another machine has given up")
        return [json.loads(text) for text in heard]


def as_lines(connection: socket.socket) -> TextIO:
    connection.settimeout(PATIENCE)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection.makefile("rw")


def dial(host: str, port: int) -> socket.socket:
    deadline = time.time() + PATIENCE
    while True:
        try:
            return socket.create_connection((host, port), PATIENCE)
        except ConnectionRefusedError:
            if time.time() > deadline:
                raise
            time.sleep(0.1)
