# A board that was open but not live

## Problem

A browser test of awareness failed once in CI: a board's creator never heard of a viewer. It had always passed before.

## Finding it

Looping that scene on a loaded machine failed 5 times in 188. Both devices were synced and in the same epoch. Counting bytes on their sockets showed that the viewer sent its presence and
the creator's relay passed nothing on. So the creator's seat was a hint, not a live one.

A device subscribes for hints when it creates or joins a group, and asks again for live records when the board opens. That request goes out at the end of the turn. If the
answer to the first came in the same turn, it was taken as the answer to the second, which was then never sent.

It hid for two releases because the first edit heals it: the hint makes the device subscribe again. Presence gives no hint. The simulator's checks look only at edits, so no seed could see it.

**Wrong guesses:** a newcomer's presence arriving before its epoch, which the provider already repeats for; and a stale list of members.

## Choice

An answer ends only a request that has been sent. Numbering requests would be exact, but changes the wire for the sake of an occasional spare subscription.
The loop then passed 331 times of 331, and `reading.rs` has the case as a script.
