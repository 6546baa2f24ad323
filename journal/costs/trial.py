#!/usr/bin/env python3
"""Fits the logs of nodes that ran with trial.patch: what each switch adds, in thousandths of a core a node."""
import json, os, sys
import numpy as np

names, logs = dict(pair.split("=") for pair in sys.argv[1].split(",")), sys.argv[2:]
rows, used = [], []
for node, path in enumerate(logs):
    slots = [json.loads(line[6:]) for line in open(path) if line.startswith("TRIAL")]
    for (at, bits, before), (until, _, after) in zip(slots, slots[1:]):
        if until <= int(os.environ.get("SECONDS_USED", 200)):
            spent = sum(after[name] - before[name] for name in ("main", "sockets", "store-log"))
            rows.append([bits >> int(bit) & 1 for bit in names] + [node == other for other in range(len(logs))])
            used.append(spent / 500)
rows, used = np.array(rows, float), np.array(used)
fit = np.linalg.lstsq(rows, used, rcond=None)[0]
errors = np.sqrt(np.diag(np.linalg.inv(rows.T @ rows))) * np.std(used - rows @ fit)
print(f"{len(used)} half seconds; with every switch off {fit[len(names):].mean():.0f}")
for name, effect, error in zip(names.values(), fit, errors):
    print(f"{name:24} {effect:+6.1f} ± {error:.1f}")
