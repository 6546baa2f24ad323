# Version 4 of the group rules

Four open problems needed the roster to hold something new, so they share one version. The roster's old encoding had a variant to spare, and version 4 takes it.
Epochs under versions 1 to 3 therefore hash as they did, which the stores of earlier releases check.

## Outcomes after a long absence

A device that skipped to a checkpoint could not tell whether its change had happened, once the roster's 256 epochs had passed.

| Option | Why or why not |
|---|---|
| Keep each device's last intent and its outcome | One call can be 5,000 intents, and a device can have many calls under way. |
| Chapters keep every outcome | It grows with the group's age, and every newcomer fetches it. |
| **Keep a device's commits until it has seen them** | Chosen. An intent names an epoch that its author has entered, so it is an acknowledgement for nothing. |

We had rejected the last one for relays, because "they do not know what it has seen". The roster does.

Only commits are kept, by their request's name of 8 bytes, which copies of a device share. A request that is absent was not committed. Key rotations and changes to devices are left out, since they do no harm twice.
By the encoding, a device that has ever made a change takes about 36 bytes, and each commit that it has not acknowledged 13 more. The weekly rotation acknowledges them.

A removed device has no checkpoint to read. Its entry goes into the chapters with the rest of the past, and relays sign it in the notice that they have dropped its epochs. Two must agree, and a third is awaited if two differ.

The entry says up to which epoch it has forgotten. That keeps the answer honest in the cases that remain: a backup whose original has gone on, a change that older rules decided,
and a removed viewer whose relays have all been refilled from checkpoints, so that they no longer know that it had a seat. The first cannot be mended without keeping every outcome for good.

## Taking up newer rules

Until now a committer used its own newest rules, and every older device was stuck. That was hidden because each release also broke the wire.

Version 4 needs no consent, since protocol 6 shuts out every device that cannot follow it. What it must do is carry the mechanism for version 5, because devices of this release will be the old ones then.

| Option | Why or why not |
|---|---|
| Relays record each session's release | A relay could lie, five would have to agree, and a device that is offline says nothing. |
| Key packages name the release | They are read only when a device is seated. |
| **An intent, `FollowRules`** | Chosen. It is signed and ordered like any change, so members and relays compute the same bound. It costs one intent for each device and group in a release that changes the rules. |

The tests play a release 5 whose rules differ only in their number. A real one must announce its rules only after the relays have switched them on, or its commits are turned down.
`accept_newest_rules` and `devices_behind` are in the core alone, since no app has a use for them before then.
The first began as a variant of `Change`, which the SDK exports, so a program that matched on every change no longer compiled.

## Terms for links

A limit on uses counts users, and the join that uses a link up cannot remove the link's seat, since that seat commits it. The rules refuse further users, and a member's next commit removes the seat as if it had expired.
It does not stop a holder from delaying others with joins that are refused, so that test still fails.

Outlasting leavers is a term of the link and not a policy of the group. It needs no further call or state, and an admin can have a public link for viewers beside a careful one for editors. An admin's own departure, and any removal, still ends it.

## Blob ids of 256 bits

With 128 bits an author could find two contents for one id in 2^64 hashes, or simply use an id of release 0.4's kind, which binds nothing.

| Option | Why or why not |
|---|---|
| Keep 128 bits as the topic's name, and put the rest in whatever names the blob | It touches edits, notices and three interfaces. Two contents would still share a topic, and a device's cache. |
| Proof of work on the id | 16 more bits cost each upload 65,536 hashes, and give only 2^80. |
| **`BlobId` has two lengths** | Chosen. Ids were already encoded with their length, so no message or row changes shape. The long kind has a lane of its own among topics' keys. |

A group whose epoch 0 is under version 4 takes no short id. An older group must: its documents name such ids, nothing binds those of release 0.4 to any content, and a device that was offline may yet upload one.
A founder with changed code can still make a group under version 3, since relays must take the first epochs that release 0.5 made offline.

The cost is 16 bytes for each mention of a blob, 32 more in a blob's keys, and a `Topic` that is 17 bytes larger in memory. We did not measure the last on the edit path.

The longer ids changed what the hostile seeds draw. Seed 3 then found a turn of 9.9 s, in which a relay worked out the standing snapshots again for each blob that a notice frees.
