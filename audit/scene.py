"""An honest ending for one team's record, so that a forgery never has to hope for a suitable call."""

import copy
from typing import Any

from common import CANARY, KEEPS_REFUSED_WORK, KILLED, OVERTAKEN, Event
from history import History, is_final

# Seconds between the scene's calls, which is longer than any grace that a rule gives.
PAUSE = 10
# A run of mixed releases has none of these to take as models.
SIDE_BOARD_CALLS = ("make_board", "boards", "jot", "glance")


class Scene:
    """A guest visits and a phone is revoked, long after the last fault. Each call has a real one's shape."""

    def __init__(self, events: list[Event], models: dict[str, Event]) -> None:
        self.events, self._models = events, models
        team = History(events).teams[0]
        self._team, self._now = team.calls[0]["team"], max(event["end"] for event in events if "end" in event)
        self.board = next(iter(team.final_boards().values()))
        saved = (edit["key"] for edit in team.edits.values() if edit["exit"] == 0)
        self.saved_key: str = next(key for key in saved if not key.startswith("own-"))
        member, last_status = next((call["device"], call["status"]) for call in team.statuses if is_final(call))

        self._call("init", "guest", out="guest")
        self.add = self._call("add", member, user="guest")
        self.unsaved_edit = self._edit(member, "unsaved", KILLED)
        self.guest_read = self._call("show", "guest", changed=dict(self.board), gone=[])
        self.removal = self._call("remove", member, user="guest", checker=member)
        self.late_edit = self._edit("guest", "late", 1)
        self._call("init", "phone", out="phone")
        self._call("revoke", member, lost="phone", linked="phone")
        self.secret = self._edit(member, "secret", KILLED)
        self.rival = self._edit(member, self.saved_key, KILLED)
        self.guest_export = self._call("export", "guest", changed={}, gone=[])
        self.phone_export = self._call("export", "phone", changed={}, gone=[])
        self.status = self._call("status", member, status=copy.deepcopy(last_status))
        self.member_read = self._call("show", member, changed={}, gone=[], phase="final")
        self.forbidden = self._call("forbidden", member, exit=1, out="")
        self.attach = self._call("attach", member, out="file", digest="same")
        self._call("fetch", member, attachment="file", digest="same")
        self._call("make_board", member, out="side", title="Side")
        self.listing = self._call("boards", member, printed=[{"id": "side", "title": "Side"}])
        self.jot = self._call("jot", member, board="side")
        self.member_glance = self._call("glance", member, board="side", printed={member: CANARY}, phase="final")
        self.guest_glance = self._call("glance", "guest", board="side", printed={}, copy="own")

    def outage(self, seats: list[int], start: float, end: float, kind: str = "down") -> None:
        fault = {"op": "fault", "name": "forged", "play": start, "kind": kind, "relays": seats}
        self.events.append(fault | {"start": start, "end": end})

    def overtake_a_set(self, failing_syncs: int) -> None:
        device = self.unsaved_edit["device"]
        self._edit(device, "contested", 3)
        self._call("sync", device, exit=3, err=OVERTAKEN)
        for _ in range(failing_syncs):
            self._call("sync", device, exit=1, err=KEEPS_REFUSED_WORK)

    def later(self) -> float:
        self._now += PAUSE
        return float(self._now)

    def _edit(self, device: str, key: str, code: int) -> Event:
        return self._call("set", device, key=key, value=f"{CANARY} scene {key}", exit=code)

    def _call(self, op: str, device: str, **facts: Any) -> Event:
        start = self.later()
        usual = {"device": device, "team": self._team, "phase": "scene", "start": start, "end": start + 0.1, "exit": 0}
        self.events.append(({"op": op} if op in SIDE_BOARD_CALLS else self._models[op]) | usual | facts)
        return self.events[-1]
