"""Prints when each step of the busiest group's epochs happened, in seconds, from a lab run with timeline.patch.

    RUST_LOG=warn,timeline=debug tessellate-lab run workloads/burst.toml --dir run --report run.json 2> run.log
    python3 timeline.py run.log run/nodes/*/node.log
"""

import collections
import re
import sys

LINE = re.compile(r"\S+T(\d+):(\d+):([\d.]+)Z +DEBUG (?:timeline: )?(\w+) group=(\S+) ?(.*)")
PAUSE_S = 2.0


def events(paths):
    for path in paths:
        for line in open(path, errors="ignore"):
            if found := LINE.match(re.sub(r"\x1b\[[0-9;]*m", "", line)):
                hours, minutes, seconds, step, group, detail = found.groups()
                yield int(hours) * 3600 + int(minutes) * 60 + float(seconds), step, group, detail


everything = sorted(events(sys.argv[1:]))
entries = (group for _, step, group, _ in everything if step == "entered")
busiest = collections.Counter(entries).most_common(1)[0][0]
steps, start, last_signed = {}, None, None
for at, step, group, detail in everything:
    if group != busiest or step in ("turn", "prepare", "validated"):
        continue
    if step == "signed":
        if last_signed is None or at - last_signed > PAUSE_S:
            start = at
        last_signed = at
    if start is not None:
        slot = re.match(r"slot=\d+", detail)
        name = slot[0] if slot else at if step.startswith("buil") else ""
        steps.setdefault((start, step, name), (detail, []))[1].append(at - start)
for (_, step, _), (detail, times) in steps.items():
    spread = f"-{times[-1]:.2f} x{len(times)}" if len(times) > 1 else ""
    print(f"{times[0]:.2f}{spread} {step} {detail}")
