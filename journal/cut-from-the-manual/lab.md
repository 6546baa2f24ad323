# Cut from lab.md

These reasons and details left [the page](../../docs/lab.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## What it measures

**`seen_excess_ms`, `saved_excess_ms`.** The wait until another device shows an edit, and until it is saved, less the links' delay on the best path and what the lab's own timers and jitter added to that edit. It counts from when the edit was due, so a stalled writer hides nothing. It leaves out any time for which the lab kept the author offline with the edit unsaved.

**`longest_stall_ms`.** The longest that a writer waited with nothing arriving, while a path existed. For a removed writer, a refusal ends the wait.

**`commit_ms`.** The wait for a change's outcome. A light device adds a member without making a snapshot first, so only bursts and full teams show that cost.

## What is checked

The record holds what the SDK reported, including the relay that each device was at and the peers that this relay heard. A late read is excused only if the sender and the removed device were both at relays that had been apart from a majority since the removal.

The lab does not try a removed device's keys on ciphertext, which the simulator does.

## Many machines

The report counts only the nodes' processes, and not what the kernel spends on receiving.
