# A Welcome that does not grow with age

## The problem

A Welcome held every epoch's key hash and key link, about 70 bytes. After some 100,000 epochs it no longer fitted a frame, and nobody could be added. A viewer made 256 epochs in 65 s, so that was seven hours away.
A limit on each user's rate only moves the day.

A newcomer must read edits under any old key. Those keys are independent, so a list of that length must exist somewhere. Only the last option was built.

| Option | Why not |
|---|---|
| Keys from a hash chain that is walked backwards | Whoever made the chain knows the future keys, and may be removed. |
| Drop links once a snapshot covers their edits | Attachments keep their keys, and relays cannot tell which are needed. |
| Send the same Welcome in several frames | Each add would still upload, check and store the whole list. |
| Put old links in a blob, as snapshots are | Relays would vote without having checked or stored it, so one member could lose everyone's history. |
| Relays note each link as they learn its epoch | They have only a digest of the epochs before the upgrade. |
| **The committer closes a chapter in every 64th epoch's body** | Chosen. |

A chapter is in the body, so every relay that holds the epoch holds it, and checks it against the digest that the roster already had. An older group's first chapter is its whole history, which is all the migration there is.
The price is that members, who have it already, are sent it once: 4.5 KB in 64 epochs. A newcomer to a group of that age needs one more round trip for each 256 KiB, or 3,600 epochs.

In `sim/tests/membership/chapters.rs` a Welcome is 7,803 bytes at epoch 321 and 7,991 at 641. The difference is a past member, and most of the rest is the outcomes of the last 256 epochs.

## What went wrong

- The first design checked a fetched chapter against the running digest. A liar could then split the history elsewhere, truthfully, and leave the reader asking honest relays for a chapter that none has. Chapters are now named by their hashes.
- A link's holder took four answers of "this device has no seat" for a dead link while it was still waiting for chapters from a relay that spoilt them. The test with a liar found it. Denials now count from the last Welcome.

A relay that starts from a checkpoint fetches the chapters first. Fetching them afterwards would be quicker, but five disks replaced in turn could then lose them.

## What still grows

The roster keeps each past writer, by which old edits are judged, and each revoked device. That follows a group's turnover and not its epochs.
