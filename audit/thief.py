"""Makes one processor slow, by taking a share of it in short slices at real-time priority."""

import os
import random
import sys
import time

# Mean seconds of a cycle. It varies, so that no timer stays in step with it.
CYCLE = 0.004


def steal(processor: int, share: float) -> None:
    os.sched_setaffinity(0, {processor})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        paused = time.monotonic()
        time.sleep(random.uniform(0.5, 1.5) * CYCLE * (1 - share))
        until = paused + min(time.monotonic() - paused, 2 * CYCLE) / (1 - share)
        while time.monotonic() < until:
            pass


if __name__ == "__main__":
    steal(int(sys.argv[1]), float(sys.argv[2]))
