# Taking dormant groups to a new relay

This is built and **not in the product**. [`dormant-groups.patch`](dormant-groups.patch) applies to 24f3e71f, where the 700 scripts of `tests/edits` pass with it. No fresh seeds have been played on it.
Restarts of single shards were written at the same time. They void a request by its one topic, and this request names groups of many shards, so it must be split or trimmed there first.
Its planted bug `dormant-digest-ignores-heads` also gets past its script, and we have not found why.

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

## What it gains

These are counts from the simulator, in `tests/edits/dormant.rs` and `at_scale.rs`, with 128 groups in a request. We then raised that to 256. We have not timed it on real processes.

| | One by one | In bulk |
|---|---|---|
| Requests in a failover of a user in 2,000 groups. One in two groups sends 37. | Over 2,000 | 60 |
| Bytes to a device with 300 groups, in its first 4 s | 28,565 | 5,876 |
| Topics that the relay caches for it | 302 | 7 |

## What is left

- The work is smaller, and still grows with the groups. Each takes 41 bytes to the relay, a seat, and by our reading five small reads.
- A device that has just started remembers no heads, and subscribes one by one.
- A group with further boards still has a subscription of its own to `Topic::Group`, and so do a user's two mail topics.
- Other relays are still asked about each closed first board separately, once in ten minutes. With a dozen groups on 32 nodes, one question for all would still take a signature for each group.
