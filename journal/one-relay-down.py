"""What geometry alone adds to "seen" in `steady` while Washington is down, for each way of placing its devices."""

import itertools
import random

ROUND_TRIP_MS = [[0, 91, 166, 118, 214], [91, 0, 228, 196, 250], [166, 228, 0, 284, 115],
                 [118, 196, 284, 0, 328], [214, 250, 115, 328, 0]]
UP = (1, 2, 3, 4)
# Fewest and most devices, share that spans regions, and edits a second on boards that are timed.
TEAMS = [(2, 6, 0.2, 1850), (8, 30, 0.5, 145), (40, 40, 1.0, 33)]
ALLOWED_MS = 45


def delay(author, viewer, writes_to, reads_from):
    ends = itertools.product(writes_to if author == 0 else [author], reads_from if viewer == 0 else [viewer])
    return min(ROUND_TRIP_MS[author][a] + ROUND_TRIP_MS[a][b] + ROUND_TRIP_MS[b][viewer] for a, b in ends) / 2


def excesses(regions, writes_to, reads_from):
    for author, viewer in itertools.product(set(regions), repeat=2):
        pairs = regions.count(author) * (regions.count(viewer) - (author == viewer))
        yield delay(author, viewer, writes_to, reads_from) - delay(author, viewer, UP, UP), pairs / len(regions)


def best(regions, writing, reading):
    choices = [(read[:writing], read) for read in itertools.permutations(UP, reading)]
    return min(choices, key=lambda choice: sum(n * ms * ms for ms, n in excesses(regions, *choice)))


WAYS = {
    "nearest": lambda regions: ([1], [1]),
    "best one": lambda regions: best(regions, 1, 1),
    "read from all": lambda regions: (best(regions, 1, 4)[0], UP),
    "best two": lambda regions: best(regions, 2, 2),
    "best three": lambda regions: best(regions, 3, 3),
}
for name, place in WAYS.items():
    random.seed(1)
    samples = []
    for (fewest, most, spanning, rate), _ in itertools.product(TEAMS, range(2000)):
        home, spans = random.randrange(5), random.random() < spanning
        regions = [random.randrange(5) if spans else home for _ in range(random.randint(fewest, most))]
        samples += [(ms, n * rate) for ms, n in excesses(regions, *place(regions))]
    total = sum(n for _, n in samples)
    above = lambda limit: sum(n for ms, n in samples if ms > limit) / total
    p99 = min(ms for ms in {ms for ms, _ in samples} if above(ms) <= 0.01)
    print(f"{name}: p99 {p99:.0f} ms, {above(ALLOWED_MS):.1%} over {ALLOWED_MS} ms")
