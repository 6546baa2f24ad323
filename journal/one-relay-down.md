# Seeing edits while a relay is down

## Problem

With Washington down, `seen_excess_ms` p99 was 98 ms against a target of 60. Its devices use Frankfurt, and the measure
allows only the best path through any working relay. Washington to São Paulo is 59 ms direct and 143 ms through Frankfurt.

## Options

[A model](one-relay-down.py) of `steady`'s teams gives what geometry alone adds. About 15 ms comes on top, so it may add 45.

| Washington's devices use | p99 | Samples over 45 ms | Cost |
|---|---|---|---|
| **The nearest relay** | 84 ms | 9.0% | |
| The best one for their team | 84 ms | 8.3% | They must learn where their teams are. |
| One to write, and all four to read | 84 ms | 4.2% | Four connections each. |
| The best two, for both | 84 ms | 2.3% | Two connections, and every edit stored twice. |
| The best three, for both | 34 ms | none | Three connections, and every edit stored three times. |

We had expected the second row to do most of it. It does nothing, because over a third of the samples come from teams that span
regions, most of those have members in three or more, and no relay is on the way to all of them.

## Why none was built

Only the last row meets the target. At the peak about 60,000 of a lost relay's 200,000 devices are in such teams. They would open
120,000 further connections and triple their edits, just when four relays are taking on the work of five. The device would need a
subscription, a cursor and an outbox pass for each connection. All that would show some edits 85 ms sooner during an outage.

The target stays missed. Devices do now fall back to the relay that really is nearest, and come home within seconds.
