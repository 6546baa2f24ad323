# Open: an edit is not called saved until its author has caught up

**Found by** the developers, with a script for [seed 182007889](failing-seeds-of-0.6.md), whose trace looks the same.

**How it shows.** A device at 64 kbit/s is two megabytes behind, merges one edit, and edits what that has set. Relays sign for its edit within 0.2 s, and others see it. Its author is still not told that it is saved 400 s later. Nothing is lost.

**Cause.** An edit is saved only once two relays are known to hold what it builds on. A witness names only the heads of its logs, which a device that is behind cannot match. So `board/premises.rs` asks nobody until the device has caught up. The line was also busy with a snapshot.

| Option, not built | What it takes |
|---|---|
| Ask witnesses whether their logs pass through the device's own heads. | It is a new kind of question and of signed answer, and relays of 0.6 give none. It is the better fix. |
| Publish the merged records again at once, as after a late witness. | It uploads all that the device has read so far, on the same narrow line, and counts against the quota. |

**Test.** `a_slow_device_saves_an_edit_while_it_catches_up`, which is expected to fail.
