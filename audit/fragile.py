"""A team whose writers are killed in the middle of commands, and whose homes are copied."""

import shutil

from common import CANARY, Event
from device import Device, Setting
from errands import TeamWithErrands

# About as many seconds as a command takes, so that kills land on each of its steps.
LONGEST_LIFE = 0.15


class FragileTeam(TeamWithErrands):
    """One writer has a twin that works at the same time. Another has a backup that is first used at the end."""

    def __init__(self, setting: Setting, number: int, writers: int, pause: float) -> None:
        super().__init__(setting, number, writers, pause)
        twin, self.backup = self.duplicate(self.writers[0], "twin"), self.duplicate(self.writers[-1], "backup")
        self.writers.append(twin)
        self.others += [twin, self.backup]

    def duplicate(self, original: Device, suffix: str) -> Device:
        name = f"{original.name}-{suffix}"
        shutil.copytree(self.setting.homes / original.name, self.setting.homes / name)
        return Device(self.setting, name, self.number)

    def write_once(self, writer: Device) -> Event:
        with writer.dying_after(writer.random.uniform(0.001, LONGEST_LIFE)):
            if writer.random.random() < 0.3:
                writer.change("rotate", self.group)
            else:
                writer.edit(self.group, CANARY)
        return super().write_once(writer)

    def finish(self) -> None:
        """A backup from before a key rotation needs a member online, and the live viewer still is."""
        self.read_board(self.backup)
        super().finish()
