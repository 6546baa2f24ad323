# Viewers that follow an epoch by their slice

This is a design. Nothing of it is built, and sizes and times below the first table are estimates.

## The problem

Every member downloads and checks every epoch whole. A viewer needs one key and a few changes to the roster.

| A lone removal, measured by `cargo bench -p tessellate-group` | 2,000 seats | 10,000 seats |
|---|---|---|
| Each member downloads | 165 kB | 821 kB |
| It computes for | 4.7 ms | 35 ms |
| It holds | 1.1 MB | 6 to 8 MB |

The aim is 3 kB and 0.6 ms at any size.

## What the IETF's draft gives, and what it lacks

[Partial MLS](https://datatracker.ietf.org/doc/draft-ietf-mls-partial/) lets a client keep the group's secrets without its tree. With each commit it is told the new tree hash, which ciphertext is its own, and Merkle proofs for the sender's leaf and its own.
It cannot commit until it has fetched the tree. We take that idea and differ in three ways.

| The draft | Here | Why |
|---|---|---|
| The client gets the whole commit, whose signature and transcript hash need every ciphertext. | It gets one ciphertext. | Those are the 821 kB. |
| Proofs and MLS's signature authenticate the commit. | The certified header does. | It is signed by the committer, and already holds the hash of the epoch's key. A certificate can be checked without the body. |
| Who may do what is left to the application. | The header also commits to the roster's change. | A viewer must know who may write. |

mls-rs has no partial clients, so this follower is our own code on its cipher suite. It never makes a commit.

## The slice

| Part | Bytes | How the viewer checks it |
|---|---|---|
| Certificate | 400 | As today |
| Signed header | 430 | It follows the viewer's last epoch, and its signer has a seat there. |
| *Change*: seats, roles, links, revocations, title, names, key links and outcomes | 200 for one intent | Its hash is a new field of the header. Relays and writers compute it again from the intents, as they do the roster's. |
| *Grounds*: the signed intents by which anyone gains the right to write or to administer | 0 to 1,600 each | See below |
| The new tree hash and confirmed transcript hash | 64 | By the key |
| Its ciphertext, the node that it is for, and the levels of the path above | 90 | By the key |

The viewer opens the ciphertext, derives the path secrets up to the commit secret, and runs MLS's key schedule from its last init secret. It enters the epoch only if the exported key has the header's hash.
Any wrong value in the last two rows gives another key. A commit without a path has no ciphertext. That makes four signatures and one X25519, about 0.25 ms.

It keeps its leaf's index and key, the path secret that it last got for each level, the init secret, and the roster without the parts that only deciding needs. It derives a node's key pair only when a ciphertext names that node.
The change says which levels an epoch has blanked, by the leaves that it removes or updates, so that the viewer deletes those secrets.

A sliced Welcome has the viewer's own group secrets, the group info, its leaf's index, the roster and the key links. The header's hashes of the roster and the key cover those, so the tree can be left out.

## Who decides

| Adversary | Today | With slices |
|---|---|---|
| One relay | It can delay. | The same. All that it adds is checked against a certificate, which has two honest voters who have validated the whole epoch. |
| One relay and a member | The same | The same |
| All relays | They cannot read, forge an edit or add a user. | The same. They lack the init secret, and a seat's key to sign the header. |
| Three relays and a member | They can fork, but not exceed the member's role. | They can show a viewer false removals, roles, names and outcomes. They cannot show it a false writer or admin, because of the grounds. Writers see none of it. |

The last row is the one loss, and belongs in the guarantees. The member can pass on the keys anyway, and the relays can withhold any edit.

A viewer checks grounds by a small rule of its own. An add or a promotion must be signed by an admin's device, for this group, within the window of epochs, and be newer than that user's last removal or demotion.
A further device must have its user's credential and be unrevoked, and a join must have the pass of an open link with that role. It keeps the ids of the grounds within the window, against replays.
This is logic written twice. So every test of the rules must also run a sliced viewer, and compare its roster with the full one.

## When a slice is of no use

A viewer cannot tell a lying relay from a faulty committer, so it tries the cheap remedy first.

1. It asks a second relay for the slice.
2. If that fails too, it is locked out like any member. It still follows the changes, and asks to rejoin. The epoch that gives it a new leaf has a sliced Welcome.
3. If nobody commits that, it fetches the whole state and resets the group, as today.

One relay alone therefore causes no rejoin. A committer and a liar can give a viewer the right key with wrong secrets for its levels. That shows at a later epoch, and is mended in the same way.

## Becoming whole

A viewer needs mls-rs's state when it is promoted, and when it must commit because nobody else is online. The tree and the whole roster come from a relay, and are checked against the tree hash and the header.

mls-rs cannot build a group from secrets. There are two ways round that.

| Way | Cost | State |
|---|---|---|
| It rejoins, or resets if it is alone. | An epoch. A reset among 10,000 takes seconds and looks up every user. | The code exists. |
| It writes an MLS Welcome to itself from the epoch's joiner secret, signed as its own leaf, and then commits a path. | It must keep the joiner secret for the length of the epoch. | Untried. mls-rs must accept a key package whose leaf came from an update. |

A promotion should take the first, in the same epoch: the rules give each of the user's sliced devices a new leaf from its standby. Try the second before anything else is built, since leaving must not cost a reset.
Relays prompt a sliced viewer only when no whole member is connected.

A viewer's rotation needs no tree. It signs a new leaf for its index, and another member commits it.

## At the relay

- The job that validates an epoch also lists the copath's resolutions, which is the order of the ciphertexts. In a blank tree those are a few runs of leaves. The list and the change are stored beside the body.
- The common part goes once to each gateway, as an epoch does today, followed by 90 bytes for each sliced session. A subscription names its leaf. A wrong one only gets a ciphertext that the device cannot open.
- A page of old slices reads each body once for all who ask within a few seconds.
- A viewer cannot carry epochs to a relay that is behind, or hand them back after a restore. It still compares certificates, and so still finds forks.

A device is sliced if it can only read and its group has over 256 seats. So a small group keeps all its carriers, and every check that it has today.

## Filling trees

Sliced viewers commit no paths, so they stop filling. Writers should go on. If nobody filled, each removal among 10,000 would cost its committer 520 ms and each writer 821 kB for good.
In an audience with ten writers that leaves at most ten unasked epochs in place of 311.

## Options that lost

| Option | Verdict |
|---|---|
| The draft as it is | It saves memory and time, but no bytes. |
| Viewers outside the tree, each with the key sealed to it | No MLS code of our own. But every removal costs a ciphertext a viewer however well the tree is filled, and checkpoints, resets and rejoins would each need a second form. |
| The viewer decides the intents itself | No loss of trust. But the rules read the tree, and hashing the roster takes over 1 ms at 10,000 seats. |
| A Merkle tree for the roster, with proofs on demand | It would also shrink the Welcome. But a viewer would need a relay's answer before it could show a new author's edit. |
| No grounds | A burst's slice is a third as large. Three relays and any viewer could forge edits. |

## Order of work

1. Try the Welcome to itself. Build the follower, and check it against the test vectors of RFC 9420's key schedule and against mls-rs in every test of the rules.
2. Put the change's hash in the header. That must happen before version 6 of the rules is released, or it needs a version 7.
3. Store and serve slices behind a feature of the link, and teach the simulator's checks that a viewer's roster equals the writers'.
4. Plant these bugs: a change that is not checked against the header, a key that is not, a ground that is replayed, and a secret that outlives its blanking.

## A model reviewer's findings

The reviewer wrote none of this. It read the design beside `crates/group` and `crates/membership`, and ran nothing.
**Do not build it as it stands.** One relay can lock a viewer out, and the grounds do not keep their promise.

| Can one relay, alone or with a member, | Answer |
|---|---|
| decide anything? | No. It still takes a certificate. |
| show a viewer a false writer? | No, provided that honest relays compute the change before they vote. |
| keep a removed user reading? | It gives that user no new key. But it can put off the removal (4). |
| lock a viewer out? | **Yes, alone** (1, 2, 3). |

### Holes

1. **The key does not check the levels.** Each path secret derives from the one below, so the commit secret depends on how many levels there are, and not on which (RFC 9420, 7.4).
   A relay names other levels, and the viewer gets the right key and files its secrets wrongly. At a later epoch every honest relay's slice fails, so it rejoins or resets. A misfiled secret also outlives its blanking.
   MLS has each member compare its derived keys with the path's public ones (7.5), and the slice leaves those out.
2. **Nothing checks a Welcome's leaf index.** The roster has no indexes, and the tree is left out. With a wrong one the Welcome opens, but no later ciphertext does, and the viewer's rotations are refused.
   Let the certified change give the leaf of the committer, of each new or replaced seat, and the path's levels. Relays should find a session's leaf from its device.
3. **A bad slice has no author.** The second relay may be down, or be asked through the liar. Then one relay causes a rejoin, or a reset that marks an honest committer as suspect.
   With every part certified, a slice that fails its proof means another relay, and only one that passes and does not open means a rejoin.
4. **A connected whole member can block a removal.** A device cannot commit its own removal, and sliced viewers are prompted only if no whole member is connected. So a stolen writer keeps its seat by staying online, or by having a silent accomplice do so.
   Prompt viewers once the whole members have failed. The promise that a revoked device loses its seats when another member is next online then rests on the untried Welcome to itself.
5. **A Welcome bypasses the grounds.** Three relays and a viewer spoil a slice, and answer the rejoin with any roster. A checkpoint does the same.
6. **The grounds are too few.** A false link with an editor's role makes a join look right. So does a false seat under a viewer who is later promoted, and a false span of writing.
   Naming an owner, an undeletion and a pardon also give the right to write. A false purge or deletion erases the viewer's copy.
   Either give grounds for all of these, or drop grounds and say that three relays and a member can show a viewer anything. Given 5, the second is the honest choice, and it needs no logic twice.
7. **Nothing checks the viewer's roster after its Welcome,** since the header's hash is of the whole one. A bug in applying a change would go unseen.
8. **Ten writers do not fill a tree.** A path sets only the nodes above its committer. Founders sit side by side, so nearly the whole tree stays blank and a removal still takes about 821 kB. Spread evenly, they leave some 2,000 ciphertexts.
   Recovery keys take half of the leaves and never rotate. Measure this before viewers stop filling.

Hole 5 seems to [exist today](bugs/made-up-checkpoint.md), and needs no member. `Member::resume` takes any certified checkpoint whose hashes of keys continue its own, and those hashes are public.
Three relays could make one up from a device's standby package. The device would seal under their key, and share its earlier keys as it does after a reset. That would break the promise of secrecy, and needs a test.
An honest checkpoint's key links lead to every earlier key, so a device could demand that they reach one which it held.

### Case by case

| Case | Verdict |
|---|---|
| Removal and revocation | The keys hold, since relays and writers check the tree. See 4. The change must also carry the links that a removal ends, and whether the epoch takes rights away. |
| Embargoes | They hold. Relays enforce them from the whole epoch, and a slice gives no more than a Welcome does. |
| Owners | "It can only read" is the wrong test. In a deleted group that is kept, every device can only read, so the owner would be sliced when it must undelete. Go by the role. |
| Recovery keys, links and codes | Their holders must commit, so they need whole Welcomes and epochs, and relays must go on keeping those. Signing in gets no cheaper. |
| Copies and backups | The change must carry the sealed roots of rejoins, which of a device's own updates took effect, and its unseen outcomes. Otherwise copies lock each other out. |
| Promotion | The rules do not know which devices are sliced, and one that has never rotated has no standby. Let the device become whole by itself, before it writes. |
| Devices of 0.7 | They follow no group under version 6, so slices cannot mislead them. But they decode a header before they read its version. With a new field they would see a damaged epoch, and not one that needs an upgrade. |

### The header

Add no field. Let the new rules define `roster` as a hash of these parts, which leaves the layout and all stored hashes as they are:

- The roster, as today, and the part of it that a viewer keeps (7).
- The change, with the leaves and levels of 1 and 2.
- The tree hash, the confirmed transcript hash and the path's public keys.
- A Merkle root of the ciphertexts and of the Welcome's secrets, each with its node. The proof is about 450 bytes at 10,000 seats, and is needed only after a failure (3).

**None of this should go into version 6.** Nothing reads it yet, so its encoding would be fixed for good untested, and the list above has already outgrown the design's single hash.
Version 7 costs a further feature, and a wait until a group's devices have upgraded or an admin leaves them behind.
