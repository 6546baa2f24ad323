# A log's name proves nothing

We set out to mend one slow seed, 88263, and found three wrong answers that a lying relay could cause. The
simulator's liar told none of these lies, so 100,000 passing seeds had said nothing about them.

## Reading a story three times

Each relay keeps the story that it heard first under the log's own name. In seed 88263 a reader changed relay three times, and read one
story of 150 records under three names.

| Option | Why not |
|---|---|
| The relay matches the cursor by hash, and the reader copies its progress to the new name. | Every waiting record needs a place under both names, and the copied part is neither confirmed nor checkable. |
| Translate names for the session, and keep the device's own. | A writer confirms a snapshot only if its logs go by the author's names, so two writers might never agree again. |
| Larger pages when reading again | It would hide the waste, which is what the small pages are there to show. |
| Rename the device's logs to the relay's names. | Chosen. The device ends as if it had read them again, and nothing changes on the wire. |

Equal ends decide first, then equal names, then length. A wrong guess costs only the second reading. In the scripts of
`tests/edits/names.rs` a move reads 0 records in place of 100, and 5 in place of 105. Seed 88263 came to rest in 35 s.
A snapshot is renamed in the same way as it is loaded.

## Hiding a log behind a longer one

Working out whether a liar could abuse renaming, we saw that it did not need to. A reader forgets the hashes of what is confirmed, and
took any witness's head below that point for read, by name. A node's logs have one name on all boards, so a liar knows the name that an honest
relay's first record will get. It serves a copy of a long log under that name, and witnesses confirm the copy by hash. From then on the reader
skips the honest log, at every relay, and calls the board synced. A script showed it on the first try.

| Rule tried for a head that can be matched only by name | Outcome |
|---|---|
| Refuse it if the witness holds the reader's story under another name. | By reasoning, beaten by letting the copy fall behind. Not built. |
| Accept it only if two witnesses bear out the name, and none knows of a second story. | Kept. The hidden edit arrives. |
| Count every other such witness as withholding. | 1 of about 10,000 seeds with a liar never synced (310922). Relays keep the trimmed start of a story as a log of its own, which no reader can match. |
| Let such a witness neither count nor delay. | Kept. Three others must be matched by hash. Relays also no longer start that log if they hold the story. |

The liar now swaps two logs' names (`Misname`). At first 5 of 13,466 seeds with a liar then failed. Two writers at the liar confirmed a snapshot under
the swapped names, and nobody else could read on from it. A story now stands for one of another name only where honest relays could
name it so: the same origin, and one of the two a branch.

Our own renaming caused part of 310922, by taking away the name that got a reader past a trim. It now does nothing in that case.

## A fence over a story that nobody else sees

One seed came to rest after 59.8 s, and so passed. Two boards had differed for 56 s, and became equal only because a device happened to go home to the liar.
The liar's fence was held by a majority, but the story that it named was not. With one honest fence it made a removed writer's unsaved edits
count, for the devices at the liar alone. A fenced head now counts only once it is confirmed. Seeds that pass late are worth reading.

## A late fence with a false hash

A fence that arrives after a reader has forgotten the hashes is taken by name and position. Honest relays that were down send such fences, and saved
edits depend on them. A liar can send one with a false hash. Readers that come later see that it is false, and the earlier ones do not. If exactly one
honest relay had an unsaved edit before its author's removal, boards then differ in that edit. We found this by reading, and a script confirmed it.

| Option | Why not |
|---|---|
| Never go by name. | Boards then differ after honest faults. |
| Always go by name. | Honest fences over one story would cover a second, so one relay could keep a removed device writing. |
| Read the log again, and nothing else. | It may be trimmed, and the liar can serve it untrimmed to whom it likes. |
| Relays store a fence only once they hold its heads. | Every record behind a fence would wait for other relays' logs, which slows saving while a link is cut. |
| A fence names the removed writer's last record in each log, and readers keep the hash beside each waiting record. | We think that this closes it. It changes stores and snapshots, must still take old fences, and makes a relay search its logs at each removal. |
| Count it, and make sure: a writer publishes the edit again, and a viewer reads the board again. | Chosen. |

We first meant to list this as a known defect, since no rule lets all readers *judge* alike. But they need only end alike. A viewer cannot check the head
if a snapshot hides it, and then that snapshot's writers cannot either, and publish. At first that viewer showed the edit meanwhile, and we listed that as a limit. The audit
rightly called it a wrong answer within the bounds. The viewer now leaves the edit out and is not synced until the update is in its document, which costs only time.
A writer that can check the fence no longer confirms a snapshot which hides it.
It applies only when exactly two relays vouch, so an honest late fence rarely costs a repeat.

## Two more ways to waste time

Both came from seeds that took 35 to 41 s. A reminder called for another relay only at the 5th, 10th and 20th, so a device that went home to a liar
stayed 24 s in the script; now it stays under 10. A reader whose relay trimmed a whole log just after it subscribed got empty pages, with no misfit
to make it ask for snapshots again, and waited 22 s.

Then 70,000 fresh seeds passed, and 481740 failed at 4e16bb0. A copied device had reset its group and lacked one older key. A round of witnesses
does not expire while a record is blocked, so it never asked again, and its relay hid the epoch that brought the key. Such a round is now repeated every 16 s.

## The last sweep

Seeds 0 to 100,000 at 041fc43 had two failures. Neither is a wrong answer.

| Seed | Cause | Mend |
|---|---|---|
| 55845 | A writer built on a removed writer's edit that only the liar held, and was removed before it could hand that in elsewhere. A third member had merged the later edits, and handed them to an honest relay. With the check for gaps taken out, the seed passes every other. | A writer whose gap lasts 30 s visits the relay that claims more. That fails if the liar refuses; for that, snapshots must learn to carry updates that wait. Not handing the edits in would not do either, since the liar can spread them itself. |
| 91679 | A device carries epochs without their Welcomes. A relay fetches a missing Welcome, but not epoch 0's, which a group of one device does not have. | The relay now tells the two apart by the value's hash. |

Our first run of that sweep was ended by our own timeout on a crowded machine, which cost nine minutes before the freeze.
