#!/usr/bin/env python3
"""Sums a probe's samples by holder. Usage: heap.py PROGRAM FILE..."""
import bisect, collections, re, subprocess, sys
rows = [line.split(" ", 2) for line in subprocess.run(["nm", "-Cn", sys.argv[1]], capture_output=True, text=True).stdout.splitlines() if line[0] != " "]
starts = [int(row[0], 16) for row in rows]
def name(address: str) -> str:
    return rows[bisect.bisect(starts, int(address, 16)) - 1][2]
def short(full: str) -> str:
    return "::".join(re.sub(r"<[^<>]*>", "", re.sub(r" as .*?>", "", full)).replace("::{{closure}}", "").split("::")[-2:])[-40:]
table = collections.defaultdict(lambda: [0.0] * len(sys.argv[2:]))
for nth, path in enumerate(sys.argv[2:]):
    for line in open(path):
        size, *frames = line.split()
        own = [n for n in map(name, frames) if re.match(r"<?(tessellate_(?!lab)|lsm_tree|fjall|quinn|rustls|openmls|reed|quick_cache)", n)]
        for key in (" < ".join(map(short, own[:3])), "TOTAL"): table[key][nth] += int(size) / 2**20
for key, sizes in sorted(table.items(), key=lambda it: -max(it[1]))[:24]:
    print(*(f"{size:6.1f}" for size in sizes), key)
