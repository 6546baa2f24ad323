# An offline `board set` loses half the time to a value from before it

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** Bob set a key offline, without having read Alice's value. His later `sync` exited with 0, and hers stayed for 22 of 42 keys.

**Cause.** Only the command that made the edit checked whether it had lost, and one that exited with 3 left nothing for the next. We had [chosen that](client-unset-offline-exits-0.md), but the manual promised otherwise.

**The first fix.** We built [a fix](offline-set-loses-to-an-older-value.patch) and undid it. It stored such a `set` as a contested edit whose rivals were all unread values, and the next command that synced the board made it again if it had lost.
We had assumed that this command would also be the one to save the edit. Any command sends the outbox, so the row could outlive the saving by days. It then [overwrote later values](saved-offline-set-overwrites-later-values.md) or [was called refused](saved-offline-set-is-called-refused.md). It also [hung a leave](leave-after-offline-set-never-ends.md). The first of those is worse than this bug, in which two concurrent edits merge as Yjs merges them.

**What the promises require.** A `set` replaces what others wrote before it, and one that exits with 3 goes out later. So it may take effect at any moment until it is saved, but only once, and never before the command began.

**Fix.** The edit wins when it arrives, so nothing is repeated. Of a key's values that follow no other, Yjs keeps the highest client's, with all that follows that. An unsynced `set` now writes such a value, under a client id of 53 bits that begins with the date. Ordinary ids have 32 bits. Whoever has seen the value replaces it as usual.

| Option | Outcome |
|---|---|
| Repeat the edit if it has lost | Built and undone, as above. |
| Fix the rivals by their places in the logs | Logs have no common order, and a snapshot ends them. |
| Postpone every offline `set` | It has the same effect, but only a command that reads that board could send it, and it could still lose beside two relays. |
| Date every `set` | A later online value would then beat an earlier offline one. But Yjs walks all of a key's values to place one that follows none, so loading would be quadratic. |

**Cost.** The value also replaces one that was written between the command and its going out, which used to happen half the time. Two unsynced values are ordered by their devices' clocks, to the second. An unread first value from a foreign library with random ids of 53 bits can still win. Two devices that make such an edit of one board in the same second share an id once in two million times.

**Tests.** `an_offline_edit_replaces_an_older_value_that_its_device_had_not_read` and `an_offline_edit_replaces_earlier_offline_ones_of_its_own_and_of_others`, in `crates/tessellate/tests/end_to_end/unsent_edits.rs`. The older values have the highest ordinary client id, so they used to win in every run.

## What dated clients made certain

An offline `set` is now [compared with the synced board](../an-unsynced-set-yields.md#the-rule-that-stands), which ends both cases below. Dated clients remain beside one or two relays.

A model tester of 5cb3a135 found two outcomes that used to be a matter of chance.

| Case | Keys of 10, before and after |
|---|---|
| An offline set and unset delete a value that another member saves meanwhile. The deleted value still outranks it. `an_offline_set_and_unset_leave_a_value_that_was_saved_later` is expected to fail. | 4 and 10 |
| A device whose clock is a year ahead sets a key offline. Values that follow inherit its rank, and beat a later offline set that has read none of them. | 6 and 10 |

**The clock** is still open. We had a device [store how far ahead its clock was](offline-set-remembers-a-fast-clock.patch) when it last knew the date, and take that off. A model tester then mended such a clock, and the device's later offline value lost in 6 of 6 keys although both clocks were right. That is worse, so we undid it.
Offline, a device cannot tell a mended clock or a jump from the passing of time. `an_offline_set_by_a_clock_that_is_a_year_ahead_does_not_outrank_later_ones` and the test after it are expected to fail.

**The unset** is still open. The set replaces the other member's value as it goes out, as the manual says, and Yjs cannot take a value's rank back. So the set would have to be withdrawn before it leaves.

| Option | Outcome |
|---|---|
| Postpone a `set` while no relay is in reach, and let any later command make it | [Built](offline-set-is-postponed.patch), and it ends both cases. Of 54 end-to-end tests, four failed, which damage the store after an offline `set`. We left it out for two reasons. An offline `export --yjs` lacks the value, which 0.6 printed. And a backup makes the edit again, over later saved values, if the one or two relays in its reach lack the mark. Today it only repeats the same ids. |
| Rewrite the outbox, with the value collected | A copy of the device or an earlier run may have sent the true one. The board then has rival copies, and the device's own would have to be rebuilt offline. |
| Make an ordinary edit at once, and the dated one as it goes out | The set would take effect twice, and the ordinary one still wins half the time. |
| Write the displaced value again afterwards | A snapshot may have dropped it before the device reads it. |
| Date every `set`, so that the later value outranks the deleted one | Built: `outranking_client` no longer asks whether the board is synced. The unset's test then passes, and the clock's two still fail. But `yrs` took 0.4 s to apply 1,000 dated values of one key, 3 s for 3,000 and 56 s for 10,000, on a busy machine. A script that keeps setting one key would make its board unreadable, and an app's value would still be deleted. We left it out. |

A design that we did not build would date every `set` and have it follow the last value that its device has synced. Yjs would then walk only the unread ones.
