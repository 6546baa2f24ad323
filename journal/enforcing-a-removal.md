# Enforcing a removal at a relay that hears late

## The problem

Two of three [audit](audit.md#the-fourth) runs of partitions handed a removed device edits that were made after others had been told.
A later run showed the same 0.4 s after four relays restarted. A relay told devices once every peer that answered its pings held the
epoch, and a relay that has just come back answers none yet. No seed had found it: the simulator's check began only once all five held the epoch.

## Two ways in

We first took it for one leak, of edits that overtake the certificate. The audit's record fits a second as well: sender and removed device
share the late relay, so nothing crosses a trunk. They need different cures.

**Edits from a relay that knows.** Records travel with their sender's last revocation. Only the last option was built.

| Option | Why not |
|---|---|
| Store them, and hold the board's deliveries until the epoch comes. | A liar can name an epoch that does not exist, so the hold needs a timeout, and the leak is back after it. Each path to a device needs its own guard, and the hold must survive a restart. |
| The same, with the certificate as proof. | About 400 bytes for each entry, or state for each peer and group. A relay that is cut off again stalls its own devices' edits. |
| Do not store them until the epoch is here. | Chosen. It takes a byte for each entry, covers every path at once, and a liar holds up only its own records. |

The price is that a relay which lacks a revocation signs for none of that group's new edits until it has fetched it.

**Edits from the late relay's own devices.** No rule can close this while edits go on without a majority: a relay with no trunk
cannot know. So the wait is wider. It covers any relay that was heard at all, by this one or by another holder, and all five for 1.5 s after any
link comes up, since trunks redial every 0.5 s. With one link cut, a removal now waits the full 2 s at its two ends.
With one relay down it waits no longer than before, except just after a link has come up.

We decided against waiting for a silent relay every time, which would slow every removal by 2 s for as long as one is down, and still only narrow the race.

## A relay that is late, and not silent

Starved runs showed the leak once with every link up. No relay's trace of that run exists, so we scripted the two ways in which a relay can be late. Everything that
its peers send comes 4 s late, or it answers pings at once, as an overloaded node does, and is slow with epochs. Both leaked when the 2 s ran out.

| Option | Why not |
|---|---|
| A late relay holds back its own devices' edits. | When all five are starved nobody could edit. |
| Wait 10 s for any relay that is in touch. | One that merely ignores epochs would slow every removal that much. |
| Wait twice a relay's lag longer, by its late answers or its word that it is busy. | Chosen. Once to hear of the epoch, and once to fetch it. |

A liar can feign lag, so the wait ends at 10 s. That is the price: it can keep members in the old epoch for 8 s more, and an overloaded relay slows removals by its lag.
The wait does not stop edits at the late relay from reaching the removed device. It keeps anyone from being told that they have stopped.

We missed a second price. A stale receipt stops a writer until it has the next epoch, so beside one starved relay every writer of the group stalled for 4.7 to 8.8 s.
8b4a84c lets them go on after 1 s.

## Two removals for one stale relay

The audit then saw a leak 2 s after two stale relays came up, although a device that knew was connected. A device brings a relay its epochs one at a time, and
took the relay's announcement as the call for the next. An earlier removal was withheld for 2 s, so the later one stayed on the device. Our first script had
one removal and passed. The relay now answers the device that brought an epoch as soon as it holds it.

## The check

The simulator now notes the epoch that a record's origin held, and fails if a device with no seat from then on is sent the record.
Without the fix 8 of seeds 0 to 3,000 fail on it, and with it none of 5,000. `tests/edits/late_relays.rs` scripts each path.

## An unsaved edit that came 211 s late

The lab dates an edit by its id. A writer that merged a doubtful edit publishes it again under its own id, and the original counts
later if its author is added and removed again, since the second removal's fences cover it. That fits the audit's figure, but we did not confirm it on that run's record.

`tests/edits/pending.rs` plays that guest, with cuts and power loss, and compares four members' boards four times a second. Over 600 seeds the
longest difference was 6 s, and the median 1 s. So nothing was changed. An edit that no writer merged can still appear at the second removal,
on all boards alike. Judging it by the first removal would stop that, but would drop edits from boards that are already stored.
