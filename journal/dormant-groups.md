# Taking dormant groups to a new relay

**The problem.** A device that changed relay sent a subscription for each of its groups. For each, the owner loaded the board into its cache, read its snapshots, retention and usage, and sent its heads.
Nearly all of those answers said what the last relay had said. A user in 2,000 groups sent 2,000 requests, at the moment when the relay takes in a fifth of all devices.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Subscribe to the 256 groups that were used last, and poll the rest | An edit, a removal or a request to commit in any other group would wait for the poll. That narrows promises which hold today. |
| Ask for [news](news-at-relays.md) with each group's mark | A mark means something only to the node that gave it, and a failover goes to another. Every group would get a full answer. |
| One digest for all of a device's groups | The device does not know how the relay divides them among its nodes, and one changed group would spoil it. The owner needs each id anyway, to give hints. |
| Name each group with a digest of its epoch and heads | Chosen |

Heads are the same at every relay that has caught up. Where the digest matches, the owner seats the session and names the digest, and the device handles the last relay's heads once more.
So no code behind the subscription can tell the two paths apart, and any doubt, such as a suspension or a snapshot that awaits confirmation, takes the old path.

We first put the epoch of the last answer into the digest. In our test 169 of 300 groups then differed, because they had entered another epoch since. The device now uses its own.

## Mail

A device also follows its user's directory and inbox. After every move it asked three witnesses about each, so six of a failover's eleven witnesses were for mail.

| Option | Verdict |
|---|---|
| Ask them a few seconds later | The same work, and revocations and new devices would wait for it. |
| **Keep the last round, if the device had a standby and the new relay holds exactly what it has read** | Chosen. The device then knows what one that had been at that relay all along knows, and its next idle check comes when it would have. Any difference, either way, starts a new round. |

The list of unchanged topics shares the next socket write, since nobody waits for it.

## Restarts of single shards

A gateway voided a request by its one topic, and this one names topics of many shards. Never voiding it would leave a seat that the device has since given up. So a restart takes its own shards out of the list.
The lobby keeps order for each topic in the list, which let us delete the owner's rule for a later subscription that had overtaken it.

## What it gains

These are counts from the simulator, in `tests/edits/dormant.rs` and `at_scale.rs`, with 128 groups in a request. We then raised that to 256, and the digest from 8 bytes to 12, which made the bytes 7,075.

| | One by one | In bulk |
|---|---|---|
| Requests in a failover of a user in 2,000 groups. One in two groups sends 37. | Over 2,000 | 60 |
| Bytes to a device with 300 groups, in its first 4 s | 28,565 | 5,876 |
| Topics that the relay caches for it | 302 | 7 |

## What is left

- The work is smaller, and still grows with the groups. Each takes 41 bytes to the relay, a seat, and by our reading five small reads.
- A device that has just started remembers no heads, and subscribes one by one.
- A group with further boards still has a subscription of its own to `Topic::Group`.
- Over about 1,400 groups do not fit what the lobby holds for a session, and still pass it.
- Other relays are still asked about each closed first board separately, once in ten minutes. With a dozen groups on 32 nodes, one question for all would still take a signature for each group.
