#!/usr/bin/env python3
"""Runs the lab, and prints each phase's figures with how busy the nodes' fullest threads were.

    busy.py LABEL LAB run WORKLOAD OPTIONS...
"""
import collections, glob, pathlib, statistics, subprocess, sys, tempfile, time

with tempfile.TemporaryDirectory() as folder:
    log = pathlib.Path(folder, "log")
    options = ["--dir", f"{folder}/lab", "--report", f"{folder}/report.json"]
    lab = subprocess.Popen([*sys.argv[2:], *options], stdout=log.open("w"), stderr=subprocess.STDOUT)
    while "playing" not in log.read_text() and lab.poll() is None:
        time.sleep(0.1)
    ran, seconds, then = {}, collections.defaultdict(list), time.monotonic()
    while lab.poll() is None:
        time.sleep(1)
        fullest, now = collections.Counter(), time.monotonic()
        for file in glob.glob(f"{folder}/lab/nodes/*/pid"):
            try:
                pid = open(file).read().strip()
                for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
                    name = "main" if task.name == pid else (task / "comm").read_text().strip()
                    total = int((task / "schedstat").read_text().split()[0])
                    fullest[name] = max(fullest[name], (total - ran.get(task, total)) / 1e7 / (now - then))
                    ran[task] = total
            except OSError:
                pass
        then = now
        for name, percent in fullest.items():
            seconds[name].append(percent)
    print("==", sys.argv[1], "median/most % busy:", *(
        f"{name} {statistics.median(all):.0f}/{max(all):.0f}" for name, all in seconds.items() if max(all) > 20))
    for line in log.read_text().split("playing")[-1].splitlines()[2:][-8:]:
        if not line.startswith(("warm_up", "all measured")):
            print(*line[:150].split())
