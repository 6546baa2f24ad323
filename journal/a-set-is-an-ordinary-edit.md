# A `board set` is an ordinary edit

**The problem.** Beside one or two relays, a `set` had a Yjs client that began with the date. It therefore beat every value that the other three held, later ones too, and an `unset` after it deleted those every time. Two such sets in one second could share an id.
And a postponed `set` waited for a majority, although the brief says that edits go on without one. [The last attempt](an-unsynced-set-yields.md) has the history.

**Why no rank will do.** Two sides of a partition each save a value, and neither has read the other's. Yjs then decides by their clients alone, and ranks a deleted value like a live one.

| Rank of an unsynced value | What it loses |
|---|---|
| Above all others, as in 0.7 and 0.8 | A later saved value, always |
| Below all others, built and taken back | Its own value, always, even to one that was deleted long ago. There is also too little room for ids. |
| None yet: postpone it until a sync | Nothing, but no `set` is saved without a majority. |
| **Ordinary** | Either value, as in every app |

**The rule.** A command reads all that the relays in reach hold, and then makes an ordinary edit. It postpones the edit if it can read none. A later command makes a postponed `set` once it has read two relays, unless they have a value that the device had not seen.
Before, a command read only its own relay, and then repeated the edit if it had lost to the second's. Dated clients, that repetition and its contests are gone, with about 250 lines.

One relay can pass a value on but not save it. A `set` then gives a second relay half of its time to turn up and be read. If one comes only later, with a value that wins, the command says so and exits with 1. A test with three full relays showed the need for that.

Two cases still wait for a majority, and exit with 3.

- A postponed `unset`, since only a majority shows what there is to delete.
- An edit of a key for which the relays hold a removed writer's value that may yet count. The device may not build on that, so its own edit would exit with 0 and could lose to an older value that it had read. We first meant to drop this case with the contests, until two tests showed it. It is now postponed like any other, and may replace either value.

**Costs.**

- If both sides of a partition write one key, either value may stay, and that may be the older or a deleted one.
- A postponed `set` that two stale relays save is such a write. So is its repetition by a backup that reaches only two relays which lack the mark.
- An edit that 0.8 had saved and kept for a contest is not repeated after the upgrade.

**Tests.** `crates/tessellate/tests/end_to_end/unsent_edits.rs`, above all `a_set_and_unset_beside_two_relays_outrank_no_value_that_the_others_save_later` and `two_relays_save_an_offline_edit_unless_one_of_them_has_a_value_that_its_device_had_not_seen`.
