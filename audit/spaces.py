"""A team whose group has many boards."""

import itertools
import time
from collections.abc import Callable
from functools import partial

from common import CANARY
from device import Device, Setting
from team import PATIENCE, Team, until


class SpaceTeam(Team):
    """Its busy board is not the group's first. Each guest also leaves a side board behind, which nobody keeps open."""

    def __init__(self, setting: Setting, number: int, writers: int, pause: float) -> None:
        self.side_boards: list[str] = []
        super().__init__(setting, number, writers, pause)

    def busy_board(self) -> str:
        return self.make_board(self.admins[0])

    def make_board(self, maker: Device) -> str:
        title = f"{CANARY} of {maker.name}"
        return str(maker.call("make_board", ["board", "create", self.group, "--title", title], title=title)["out"])

    def jot(self, author: Device, board: str) -> None:
        author.call("jot", ["board", "set", board, author.name, CANARY], board=board)

    def glance(self, reader: Device, board: str) -> bool:
        words = ["board", "show", board, "--json"]
        return until(partial(reader.call, "glance", words, board=board), time.time() + PATIENCE)

    def list_boards(self, reader: Device) -> bool:
        return until(partial(reader.call, "boards", ["board", "list", self.group, "--json"]), time.time() + PATIENCE)

    def visit(self, guest: Device, remove: Callable[[], bool]) -> None:
        if self.list_boards(guest) and self.side_boards:
            self.glance(guest, guest.random.choice(self.side_boards))
        if board := self.make_board(guest):
            self.jot(guest, board)
            self.side_boards.append(board)
        super().visit(guest, remove)
        # The other half stay idle until the end.
        if board and self.side_boards.index(board) % 2 == 0:
            self.jot(next(admin for admin in self.admins if guest.name.startswith(admin.name)), board)
            guest.call("glance", ["board", "show", board, "--json"], board=board)
            guest.call("glance", ["board", "export", board], board=board, copy="own")

    def inspect(self, newcomers: list[Device]) -> None:
        for newcomer in newcomers:
            self.list_boards(newcomer)
        for board, newcomer in zip(self.side_boards, itertools.cycle(newcomers)):
            self.glance(newcomer, board)
