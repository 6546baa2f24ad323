# Why an old group cannot be rid of short blob ids

In a group that release 0.5 or earlier founded, an author with changed code can give one short id two contents. A model tester tried to close that, and found that it takes breaking one of two promises:
a blob that two relays have saved is read with only those two in reach, and what users stored with earlier releases opens whole, unsent work included.

## The argument

Release 0.4 named a blob by its author and a stream, so nothing in the id, or in a board that mentions it, depends on the content. Take such an id, and cut relays 1 and 2 off from 4 and 5.

1. An honest author added content X under that id while offline, with release 0.4. It is upgraded, reaches relays 1 and 2, and uploads X. Those two must save it, or stored work is lost. Ann, who reaches only them, must be shown X.
2. Another honest author did the same with Y, at relays 4 and 5. Bob, who reaches only those, must be shown Y.
3. An author with changed code does both. Ann and her relays get exactly the bytes of the first case, and Bob and his those of the second. So Ann is shown X and Bob Y.

No relay lies in this, and it holds at any time after the upgrade, since nothing bounds how long a device is offline. For release 0.5's ids the third author also needs two contents with the same 128 bits of hash, which takes about 2^64 hashes.
It has no need to pay that, since both releases found groups under version 3 of the rules, and so no reader can tell that a group never had a device of release 0.4.

A founder with changed code can make such a group today for the same reason. It runs release 0.5's code, and its first epoch is then the very bytes that an honest founder made offline before its upgrade. Relays must take those, or that founder's board is lost.

## What was considered

| Option | Where it stops |
|---|---|
| Count short ids only in chunks that were sealed before the group took up version 4 | The author names a chunk's epoch, and has every earlier key, so changed code names an old one. An honest device seals its unsent chunks in the newest epoch, so only honest uploads would be refused. |
| Relays take no new chunks under short ids | It loses the upload of the first case. On real programs, release 0.5's unsent attachments and large edits did go out under short ids after the upgrade. |
| A command that uploads old attachments anew, after which the group takes no short id | Apps keep ids inside their own documents, where only they can rewrite them, and a member that is away may still have unsent ones. Users can already add an attachment again, which gives it an id that binds. |
| The first reader commits the content's hash in an epoch, and the others follow that | Everyone would then agree, though not always on what was uploaded first. But a stored attachment could not be opened without a majority, nor a large edit merged, and each blob would cost an epoch. It gives up the first promise. |
| Relays refuse a second content once they hold one | The third case never shows a relay two. Relays cannot tell a swap from a chunk that was sealed again, either. |

So the entry stays in the known issues, with its test. A board is rid of it by being copied into a new group, with its attachments added again.
