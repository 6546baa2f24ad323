#!/usr/bin/env python3
"""Plays a workload while each node draws its switches anew every second, and fits what each does to its threads' time.

    switches.py LAB NODE_LAB WORKLOAD SCALE SECONDS NAME...     # the switches' names by bit; `-` is unused, and `+NAME` goes on only once

THEN lists settings in binary that all nodes take afterwards, a phase for each, which shows the waits.
Nodes and seconds have terms of their own in the fit, so a busy machine disturbs it little.
"""
import json, os, random, subprocess, sys, tempfile, time

import numpy

lab, node, workload, scale, seconds, *names = sys.argv[1:]
uniform = os.environ.get("THEN", "").split()
folder, seconds = tempfile.mkdtemp(), int(seconds)
text = open(workload).read().split("[[phases]]")[0]
open(f"{folder}/w.toml", "w").write(text + f'[[phases]]\nname = "trial"\nseconds = {seconds + 14}\n' + "".join(f'[[phases]]\nname = "p{nth}_{bits}"\nseconds = 5\n' for nth, bits in enumerate(uniform)))
command = [lab, "run", f"{folder}/w.toml", "--scale", scale, "--report", "trial.json", "--node-lab", node]
run = subprocess.Popen(command, stderr=open(f"{folder}/err", "w"), env={**os.environ, "TRIAL": folder})
while "playing" not in open(f"{folder}/err").read():
    assert run.poll() is None
    time.sleep(0.1)
children = [pid for task in os.listdir(f"/proc/{run.pid}/task") for pid in open(f"/proc/{run.pid}/task/{task}/children").read().split()]
nodes = [pid for pid in children if b"\0node\0" in open(f"/proc/{pid}/cmdline", "rb").read()]


def used(pid: str) -> numpy.ndarray:
    """Nanoseconds of the main thread, and of it together with the sockets' and the log's."""
    tasks = [task for task in os.listdir(f"/proc/{pid}/task") if open(f"/proc/{pid}/task/{task}/comm").read().startswith(("sockets", "store-log"))]
    times = [int(open(f"/proc/{pid}/task/{task}/schedstat").read().split()[0]) for task in [pid, *tasks]]
    return numpy.array([times[0], sum(times)])


began = time.time() + 1
time.sleep(11)
rows, costs = [], []
for second in range(seconds):
    turn = lambda nth, bit: second >= (nth * (bit + 1) % len(nodes) + 1) * seconds / (len(nodes) + 1)
    drawn = [[turn(nth, bit) if name[0] == "+" else name != "-" and random.random() < 0.5 for bit, name in enumerate(names)] for nth in range(len(nodes))]
    for pid, switches in zip(nodes, drawn):
        open(f"{folder}/{pid}", "w").write(str(sum(is_on << bit for bit, is_on in enumerate(switches))))
    time.sleep(0.2)
    before = [used(pid) for pid in nodes]
    time.sleep(0.8)
    for nth, pid in enumerate(nodes):
        rows.append([*drawn[nth], *numpy.eye(len(nodes))[nth], *numpy.eye(seconds)[second][1:]])
        costs.append(used(pid) - before[nth])
print([[line.split()[1] for line in open(f"/proc/{pid}/smaps_rollup") if line.startswith(("Rss", "AnonHuge"))] for pid in nodes])
for nth, bits in enumerate(uniform):
    time.sleep(max(0, began + seconds + 14 + 5 * nth - time.time()))
    for pid in nodes:
        open(f"{folder}/{pid}", "w").write(str(int(bits, 2)))
json.dump([numpy.array(rows, float).tolist(), numpy.array(costs).tolist()], open("trial-rows.json", "w"))
rows, costs = numpy.array(rows, float), numpy.array(costs)
print("cores:", costs.mean(0) / 0.8e9)
fit = numpy.linalg.lstsq(rows, numpy.log(costs), rcond=None)[0]
variance = ((numpy.log(costs) - rows @ fit) ** 2).sum(0) / (len(rows) - numpy.linalg.matrix_rank(rows))
errors = numpy.sqrt(numpy.outer(numpy.diag(numpy.linalg.pinv(rows.T @ rows)), variance))
for name, (main, together), error in zip(names, numpy.expm1(fit) * 100, errors * 100):
    print(f"{name:12} main {main:+.1f} ± {error[0]:.1f}%   together {together:+.1f} ± {error[1]:.1f}%")
run.wait()
