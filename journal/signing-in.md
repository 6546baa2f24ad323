# Signing in with nobody else online

Up to release 0.7 only an admin's recovery key had a seat. An editor's new device waited for a member, perhaps for days.

## Options

| Option | Why not |
|---|---|
| Keep a device's whole state on the app's server, encrypted | It goes stale with each key rotation, and two sign-ins would be copies of one device. |
| One key for each user, outside the tree, to which every epoch's secret is encrypted | Each epoch grows with the number of users, which the tree is there to avoid. |
| An external commit | Relays would decide who gets in. |
| **A seat for every member's recovery key** | Chosen. Admins' keys, links and codes already work this way. |

We expected to need version 6 of the rules. The rules have always let any member seat any member's key, so it is only the devices' policy, and it works beside 0.7 with no feature.
Older rules have 5,000 seats, so there keys get seats only while the group has under 1,000.

## Who seats a key

The add brings it, in the same epoch. Whoever joins by a link seats its own in a second epoch.
For the rest, the user's devices and the admins look once after their upgrade. That single look was not enough: a 0.7 editor that replaced its key afterwards was left without a seat.
Now an admin notices after each epoch. It acts at once if the group has few admins and the user is not new, and otherwise at its next sync or within ten minutes, so that hundreds of admins do not all ask for the same seat.

## The vault

HKDF-SHA256 and AES-256-GCM under 32 random bytes. A password with a slow hash was turned down: the app's server holds the vault and can guess offline, which would make it able to read.
The checks for text and patterns catch mistakes. They cannot catch a hashed password, and the manual says so.

## What it costs

A user takes two seats, so a Welcome, and a removal in a tree with no inner keys, are twice as large: about 82 bytes more for each user. Once the tree is filled in, a path is one node longer.
Filling takes about twice the rotations, since half the leaves never rotate: 20 for 300 users, where the bound was 19. It begins at 33 users in place of 65.

| `workday` at a quarter, on a busy machine, one run each | Before | After, with the day's other changes |
|---|---|---|
| Commit, median and slowest of 73 | 893 and 2,114 ms | 913 and 2,671 ms |
| Join, median | 950 ms | 983 ms |
| Epochs to devices, for each edit | 502 bytes | 417 bytes |

The last row is mostly a few rotations in the large team, so it is noise. A full run gave 35 and 110.

A sign-in takes 1.1 s in the simulator, whose relays are far apart, and took 0.9 to 1.0 s in Chromium and Node.js, with their start.
In the Rust SDK one that opens a board took 0.12 to 0.26 s with 10 boards and 0.17 to 0.45 s with 10,000, on local relays in a debug build. The list of 10,000 took 0.6 s more.

## What is left

- A new device replays every epoch since its key's Welcome or the last checkpoint, which is slow in a large, busy group.
- Keys that are seated long after their users share a subtree in which nobody rotates, until a checkpoint.
- A join by link could bring the key in one epoch.
