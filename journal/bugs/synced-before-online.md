# A device reports `Synced` before `Online`, and the lab takes it to catch up for ever

## How it shows

We played `crates/lab/tests/workday.toml` with seed 1 and `--history` 16 times, four at once, on a loaded machine. Three runs ended with "device N has been catching up since ...".

| Device | Came back online | `Synced` | `Online`, and the start of the endless catch-up |
|---|---|---|---|
| 1 of `small/9` | 8,000,000 µs | 8,387,100 µs | 8,387,102 µs |
| 2 of `small/11` | 8,000,000 µs | 8,491,971 µs | 8,491,976 µs |
| 1 of `small/9` | 8,000,000 µs | 8,496,981 µs | 8,496,983 µs |

Each was on a mobile link, and held every edit that the others had made. Nothing was waiting.

## Cause

A device's first subscriptions leave with its greeting, and it counts as online from the first pong. If the pong and the witnesses' answers are handled in one turn, `end_turn` emits `Synced` from its work and `Connectivity` only at its end. A lost packet or a busy machine can presumably bunch them so.
The lab begins a catch-up at each new session, and waits for a `Synced` that has already come. An app that shows "syncing" from `Online` until `Synced` would do the same.

## Fix

A device reports connectivity before the turn's work as well. `a_session_is_reported_before_a_board_syncs_in_it` delays the pong, so that the answers queue behind it, and fails without that. With the fix, 36 of 36 short working days passed on a loaded machine, against 13 of 16.

By a reading of the code, the lab had a race of its own with the same symptom: `switch_board` opened the board before it noted the catch-up. Swapping the two lines would have dropped the check without a sign, since only a viewer's catch-up is noted, and opening is what makes a viewer. `open_timed` notes both first.

## What this does not explain

- The three devices of [a tenth of the peak](../a-tenth-of-the-peak-on-0.6.md) may be this, but we have not seen their histories. The one in [the earlier tenth](../a-tenth-of-the-peak.md) was in a storm of readers in which devices also lacked edits.
- Seeds 160063186, 160007152, 160058771 and 160027524 end with a board that is not caught up by its own status. That is another fault.

**Wrong guess.** We first looked for a wait without a timer in the witnesses' rounds, the feed and the subscriptions, and saw none.
