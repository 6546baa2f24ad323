#!/usr/bin/env python3
"""Plays a workload on a release build with trial.patch, and fits what each switch saves of the nodes' CPU.

The arguments are those of `tessellate-lab run`, without --dir and --report.
"""
import json, pathlib, statistics, subprocess, sys, tempfile

SWITCHES = {
    "two streams alone": lambda bits: bits & 3 == 1,
    "sixteen lanes alone": lambda bits: bits & 3 == 2,
    "both": lambda bits: bits & 3 == 3,
    "tables of keys": lambda bits: bits & 4 > 0,
    "nothing": lambda bits: bits & 8 > 0,
}


def busy_slots(log):
    """Each half second's switches, records, and nanoseconds of all threads and of the main one."""
    marks = [json.loads(line[6:]) for line in open(log, errors="replace") if line.startswith("TRIAL")]
    slots = []
    for (bits, records, before), (_, later_records, after) in zip(marks, marks[1:]):
        spent = [after[thread] - before.get(thread, 0) for thread in sorted(after, key=int)]
        slots.append((bits, later_records - records, sum(spent), spent[0]))
    usual = statistics.quantiles([slot[1] for slot in slots], n=10)[-1] if len(slots) > 1 else 0
    return [slot for slot in slots if slot[1] > usual / 4]


def inverse(matrix):
    size = len(matrix)
    rows = [row + [float(at == nth) for at in range(size)] for nth, row in enumerate(matrix)]
    for nth in range(size):
        pivot = [cell / rows[nth][nth] for cell in rows[nth]]
        rows = [pivot if at == nth else [a - row[nth] * b for a, b in zip(row, pivot)] for at, row in enumerate(rows)]
    return [row[size:] for row in rows]


def dot(one, other):
    return sum(a * b for a, b in zip(one, other))


with tempfile.TemporaryDirectory(dir=".") as folder:
    command = ["target/release/tessellate-lab", "run", *sys.argv[1:], "--dir", f"{folder}/run", "--report", f"{folder}/report"]
    run = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    logs = [log for log in pathlib.Path(folder).rglob("*.log") if "data" not in log.parts]
    nodes = [slots for slots in map(busy_slots, logs) if slots]
print(*sys.argv[1:], "exit", run.returncode, "|", *" ".join(run.stdout.splitlines()[-2:]).split())
slots = [(node, *slot) for node, own in enumerate(nodes) for slot in own]
mean_records = statistics.fmean(slot[2] for slot in slots)
rows = [
    [is_on(bits) * records / mean_records for is_on in SWITCHES.values()]
    + [records / mean_records]
    + [float(node == other) for other in range(len(nodes))]
    for node, bits, records, *_ in slots
]
columns = list(zip(*rows))
spread = inverse([[dot(one, other) for other in columns] for one in columns])
print(f"{len(slots)} half seconds on {len(nodes)} nodes, {2 * mean_records:.0f} records a second")
for threads, column in ("all threads", 3), ("main thread", 4):
    used = [slot[column] for slot in slots]
    moments = [dot(one, used) for one in columns]
    fit = [dot(row, moments) for row in spread]
    noise, percent = statistics.stdev(u - dot(row, fit) for u, row in zip(used, rows)), statistics.fmean(used) / 100
    saved = (f"{name} {-fit[n] / percent:.1f} ± {noise * spread[n][n] ** 0.5 / percent:.1f}" for n, name in enumerate(SWITCHES))
    print(f"{threads}, {percent / 5e6:.2f} cores, % saved:", "; ".join(saved))
