#!/usr/bin/env python3
"""Prints when, and for how many ms, a processor was withheld from a thread that outranks all others on this machine."""

import os
import sys
import time

STEP_S = 0.005
LEAST_S = 0.01


def watch(processor: int, until: float) -> None:
    os.sched_setaffinity(0, {processor})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    while (before := time.time()) < until:
        time.sleep(STEP_S)
        if (late := time.time() - before - STEP_S) > LEAST_S:
            os.write(1, f"{processor} {before:.3f} {round(1000 * late)}\n".encode())


for number in os.sched_getaffinity(0):
    if os.fork() == 0:
        watch(number, float(sys.argv[1]))
        break
