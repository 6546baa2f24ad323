# Questions about fenced edits block a cold node

**Open.** A model tester saw this once at c853694e, with a cache of 1 MiB, reads of 10 ms, the table evicted four times a second, and 49 devices in six groups with many removals.

For three minutes after the last edit and fault, main threads were blocked in reads 26 to 70% of the time. Devices changed relay 320 to 430 times a minute, and syncs timed out. All eight samples of one node were in `own_edits::show_fenced`.

`reads_for_request` has no case for `AskFenced`, so its search of up to 16 MiB of each log runs on the main thread. A device with refused work asks again in every session. We infer a loop: the blocked node is missed, devices move, and each move asks again.

Fetch the records and the tally's row for that request, and let a device that has had full answers not ask again in each session.
