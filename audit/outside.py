"""The outages and cuts that the rig plays from outside the machines."""

import random
import time
from collections.abc import Callable

import network
from crew import CLIENT

SEATS = list(range(5))
DEVICES = list(network.MACHINES[CLIENT:])
# Kills these relays' machines, waits that many seconds, and boots them.
Outage = Callable[[list[int], float], None]


def twelve(outage: Outage) -> None:
    outage([1], 13)
    time.sleep(10)
    outage(SEATS, 2)
    time.sleep(10)
    cut([2], others(2))
    cut([3], others(3), is_one_way=True)
    cut([0], [1, 2, 3, 4])
    cut([1, 4], [0, 2, 3])
    cut([0, 3], [1, 2, 4], is_one_way=True)
    cut([0, 1], [2, 3], [4])
    cut([0, 4, *DEVICES], [1, 2, 3])
    cut([2, *DEVICES], [0, 1, 3, 4], rest=12)
    cut(others(4), [4], is_one_way=True)
    outage(SEATS, 2)


def five(outage: Outage) -> None:
    """For 105 s of load, which then ends a few seconds after all relays are back."""
    outage([1], 13)
    time.sleep(7)
    cut([2], others(2))
    cut([0, 1], [2, 3], [4])
    cut([0, 4, *DEVICES], [1, 2, 3])
    outage(SEATS, 2)


def heals(_: Outage) -> None:
    """Twenty short cuts. Each leaves no majority anywhere, or the devices with one relay or two."""
    draw = random.Random(0)
    for _cut in range(20):
        a, b, c, d, e = draw.sample(SEATS, 5)
        sides = draw.choice([[[a, b], [c, d], [e]], [[a, *DEVICES], [b, c, d, e]], [[a, b, *DEVICES], [c, d, e]]])
        cut(*sides, seconds=6, rest=draw.uniform(3, 9))


def cut(*sides: list[int], is_one_way: bool = False, seconds: float = 14, rest: float = 9) -> None:
    """One way, a side's packets are lost only on their way to the sides after it."""
    for index, side in enumerate(sides):
        unreached = sides[index + 1 :] if is_one_way else sides[:index] + sides[index + 1 :]
        network.silence(side, [machine for other in unreached for machine in other])
    time.sleep(seconds)
    network.heal()
    time.sleep(rest)


def others(machine: int) -> list[int]:
    return [other for other in network.MACHINES if other != machine]


PLANS = {"twelve": twelve, "five": five, "heals": heals}
