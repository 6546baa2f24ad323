# Commit size in a blank tree

## Problem

A path is encrypted once for each filled node beside it. Only a committer's own path gets filled, so when one device
adds 2,000 others and goes on committing, each removal carries 2,000 ciphertexts: 165 KB to every member, and 105 ms to build.
Batching under one committer, which stops duels, is what keeps the tree blank.

## What was done

**No path unless a leaf is removed or updated.** A lone add is 1.1 KB at any size. MLS forces a path on a commit with no
proposals, which would have given every title, role and refusal one; a no-op local proposal avoids that.

**Nothing is sent twice.** Key packages are in the intents only, and the Welcome goes to newcomers only.

**Devices commit their own updates.** `Member::path_recipients` tells a device how much its commit would help. With 2,000
members and devices taken at random:

| Own updates committed | 0 | 1 | 2 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|---|---|
| Those commits together, KB | 0 | 165 | 246 | 356 | 484 | 690 | 864 | 1,075 |
| The next removal, KB | 165 | 154 | 105 | 89 | 32 | 20 | 13 | 8 |

Eight repairs cost as much as they save on the next four removals. Each removal blanks its path again, so the gain does
not last through a burst: by argument, 200 scattered removals and updates blank most nodes that cover 16 leaves or more.
Scheduled rotation pays for the repair anyway, provided that the rotating device is the committer.

## Smaller ciphertexts

The figures above are for plain HPKE, at 82 bytes a recipient. [Timing a burst](bursts.md) showed that the size mattered, since each of its three epochs
goes to every member.

| Option | A removal among 2,000 | Verdict |
|---|---|---|
| Plain HPKE | 165 KB | Rules version 1. |
| One ephemeral key for the whole commit | 100 KB, by arithmetic | |
| The same, with each secret masked by an HPKE export and no tag | 69 KB; 12 KB after 8 own updates, 4 KB after 64 | Version 2, since [withdrawn](#back-to-plain-hpke). |
| Send each member only its own ciphertext | Under 10 KB, by arithmetic | Not built. |

The tag adds nothing, because the commit is signed and MLS checks a path secret against its node's public key. Sharing the ephemeral key has one trap: MLS does
not stop a member from copying another's key into a parent node, and the same mask would then cover two secrets. A repeated key gets plain HPKE.
Nobody outside the project has reviewed this construction.

The last option is the only one that stops the growth. But a device could then no longer carry a whole epoch to a relay that is cut off, so that relay's other
devices would hear of an epoch that they cannot enter.

## Back to plain HPKE

RFC 9180 forbids using a sender's randomness twice. We know of no attack on the shared key, but nobody has proved it, and it saved bytes only while a tree was blank. Version 3 is plain
HPKE again. [The construction](blank-trees/shared-ephemeral-key.rs) is kept here, and the product keeps its opening.

| 2,000 members, a blank tree | Shared key | Plain |
|---|---|---|
| One removal | 69 KB | 165 KB |
| A burst of 300, with standbys of 453 and of 196 bytes | 219 KB | 285 KB |
| The next removal after 8 and after 64 own updates | 12 and 4 KB | 28 and 8 KB |

Two things rested on the old sealing. A device enters its own commit by making it again, which for a stored epoch would have needed that code. It now takes the ciphertexts from the chosen
commit, which also saves the key agreements. And a rehearsal must find the real commit's ephemeral keys, though the recipients differ. So each key derives from the commit's seed, its recipient and a count.

**Filling sooner.** Devices used to rotate early only after a removal, one in 10 s. They now start 10 s after they are seated, one in 3 s. In a simulated group of 302:

| A device rotates early if | Rotations | The first removal |
|---|---|---|
| Never before a removal | 0 | 26 KB plain, or 11 KB with the shared key, in the benchmark's group of 300 |
| Its own commit goes to over 128 keys, as before | 32 to 38 | |
| Its rotation would replace over 64 keys by one | | 12.5 KB |
| **The same, over 32** | 6 | 7.6 KB |

The old test was wrong. A device's commit is wide because of gaps *beside* its path, and its rotation fills only those *on* it. So one device after another rotated in vain, at 132 keys each, next to 64 who never did.
We first blamed the idle turn that a committer keeps for 1.8 s, in which it commits the next device's update and so blanks that path. Giving up that turn did not help here, where the log showed every rotation
committed by its author. It stays, since at one rotation in 3 s nearly half would fall into such a turn.

None of this helps a burst, whose 200 removals and updates blank the tree again. In turn with 83570da on one machine, `burst.toml` took 2.69, 2.44 and 3.23 s against 1.93, 2.21 and 2.18.
That is the whole of 8222f92, with other changes to the roster, so plain HPKE's share and the filling's are not known apart. The filling is not free either: in the 20 s before the burst a device
received 125 to 379 KB where it had received 39. It pays back only over later removals.

## Time

At 2,000 members, following an epoch with one change takes 5–8 ms, largely mls-rs copying the tree. Comparing access for
only the seats that an epoch touches took it down from 9–11 ms, on a noisy machine.

Joining first measured 14 ms, which was wrong: a cache of verified signatures survived between the benchmark's repeats.
Joins now bypass that cache and check the tree's signatures in one batch, in 51 ms. Skipping them because relays have
checked the tree was rejected, since removal must hold against colluding relays.
