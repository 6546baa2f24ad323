# Cut from operations.md

These reasons and details left [the page](../../docs/operations.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Form a federation

It lets the node tell its peers that its relay has never voted, so the federation votes once four relays are up. A node ignores it if its peers know better, and learns its relay's votes from them.

## Configuration

A certificate that cannot be read is tried again until it can, and the old one is served meanwhile.

A line that cannot be written is dropped.

The address in it goes only to the debug log.
It answers any other HTTP request with 426.
A port with TLS answers plain HTTP with 400.

What the store has yet to flush counts as used.

A name that is no node's gets a warning at the start.

Each refills steadily, and raising one gives every user the difference.

A loaded node sends batches at two or three times this.

**`disk.cache_mib`.** 32. Memory for the store's index, whose filters take up to half as much again. Raise it if the store is much larger than the machine's memory.

**`tuning.turn_us`.** 2500. About the time between the turns of a node at work. It doubles while turns take over 55% of the time, and is at most 1000 while work waits. Each millisecond more saves CPU, and delays seeing an edit by up to two.

**`device_requests_per_s`, `device_bytes_per_s`.** 2,000, 16 MiB. For each connection. Resuming an upload has a second budget of bytes.

A node does not start with a rate of 0. Quotas count at each node separately, and only tokens limit the number of users.

## Keep attachments in a bucket

A running node tries again every five minutes, and reports versioning in `status`, its log and an alert.

Each relay keeps its objects under a name of its own, and erases none of a group that it does not know, so relays and federations can share a URL.

With `file://`, make `FOLDER` yourself, inside the volume, and add the volume to the unit's `ReadWritePaths`. While it is missing, nodes take the volume to be away, and their logs name it. They refill one that is empty.
It cannot be the mount point itself, which stays when the volume is away. Nodes store nothing in a mounted one, and `node --check` refuses it.

A running node raises an alert if versioning is turned on later.

## Watch your relay

If no node in the file answers, they ask your lasting name and the other relays for a newer map.

Nodes keep `blocklist.toml`, with up to 20,000 users, and one that was down or is new gets it from its siblings moments after it starts. Each compares its list with a sibling's every 5 s.

A restart is safe when all the node's peers can vote and have *caught up*, which means that each has all that its own peers held when they last came into touch. That is `is_level` in the JSON.
A node cannot vote while its disk has finished no sync for 5 s, or while it cannot recover some shard's votes. It has not caught up until it has found every object in its bucket.
Other operators wait while a bucket is being refilled. They do not wait for one that fails, unless a second relay's fails too.
A [starved](../../docs/failures.md#a-slow-node-steps-back) node must also have all that they held when it fell behind, and 30 s ago. Lag is the time since the node last had all that the peer held, and a healthy one rises to about ten seconds.

A node that hears no other relay still passes edits on between its own.

They call each node on its UDP port, and both ends prove your key.

A node that is only a gateway has no shards, so its readiness says nothing of other relays.

**`tessellate_flush_wait_seconds`, `tessellate_index_runs`.** How long the store has now been flushing, normally a few seconds at most, and how many runs its index has, normally under 16.

**`tessellate_retained_bytes`.** What trims have dropped and the node still keeps outside quotas. At `keep_trimmed_bytes`, trims give a group its space back only after a day, or when it is full.

## Restart or upgrade

A full disk or a failed bucket does not hold up the restart that gives a node new settings.

To upgrade, install the new program on every machine, and restart. 

A node keeps its process id, and starts whatever program is now installed under its name. It refuses if that program's `node --check` rejects its files or its bucket, or if it could not listen at a new address.

## Turn on a feature

The change spreads like a map, and no node restarts. A node that lacks a feature which is on gets no traffic from other nodes. It exits with 1 as soon as it hears, and at every later start, and its data stays as it is.

## Change your nodes

- A move does not end. — It waits for both nodes and three other relays. A further map would make the rest move at once, so the commands sign none meanwhile without `--unchecked`. `drain-node` and `replace-node` with `--unchecked` always move all at once, since the node may be gone.

Shards [move](../../docs/consensus.md#moving-a-shard) a few at a time, with no restart, and their old owner keeps them until the new one has their records and votes. Other relays serve those few meanwhile.

It prints its steps, which is all that `--dry-run` does. It refuses a role or a `browser_url` for which a node has no listener.

Before each move it waits until your nodes have finished the last one and three other relays are ready.

**A machine is lost.** Take its node off the list, and pass `--gone N`. Its shards are refilled from the other relays. That counts as a lost disk, so nothing does it by itself. Shards that had yet to move to it stay where they are.

**Your nodes are not running.** `add-node`, `drain-node`, `replace-node` and `rebalance` each sign one change, which spreads from the file of any node. Like `move-shards`, they take `--unchecked`, or `--ask NODE_TOML` for a node that gives up shards.

**A move does not end.** It waits for both nodes and three other relays, and the commands sign no further map meanwhile. With `--unchecked` they plan anew from where the shards are. If the node that gives up the next ones does not answer, all move at once, as they do from a node that an unchecked command drops.

## Rotate a key, or replace an operator

The change spreads like a map. A proposal carries that relay's map, so `endorse` and `amend` refuse one from before a change of its nodes. To find out, `amend` asks the relays for their newest file, at their addresses for devices. It refuses if fewer than two answer, unless you pass `--unchecked`. Nodes of release 0.6 do not tell, so while any are left, run it on the file of the relay whose key changes. Once your new key has three endorsements, the commands sign no map of yours until it is in force, unless you pass `--unchecked`. So `merge` the change into your own file before your next map.
An old node that is given the newcomer's key exits too, once it has handed over its shards or finds its number at another address. That check has [gaps](../../docs/known-issues.md#crashes-and-hangs), so do not give it that key. A replacement moves every shard with no handover, so `endorse` refuses while fewer than three of the other relays are healthy.

`endorse` asks your nodes for the newest file, and refuses if none answers. With `safeguards` on, most of your nodes and three other relays must note the endorsement, and three other relays must answer that their operators have endorsed no rival. A new node copies those notes from the other relays before its answer counts.
`--unchecked` skips all that, as it must if two relays are gone.

## Relieve a slow machine

Leave this running where you keep the keys. It moves shards off an owner that has been slow for three quarters of the last two minutes, or of `--after SECONDS`, and prints each move.

A node is slow while its work waits 50 ms, it sends devices away, or its syncs take a second.

The shards go to an owner whose work has mostly waited under 20 ms, that has room on its disk, and that has between one and one and a half even shares.

Nothing moves while another move or `apply` is under way, one of your nodes is silent, or most of your owners are slow.
