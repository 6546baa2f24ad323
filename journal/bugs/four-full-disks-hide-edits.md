# With four full disks, edits stayed unseen while devices tried one relay after another

**Found by** the audit, which saw an edit unseen for 16 s, and for 33 s in a model tester's run of 6dba9c2. An [earlier search](../stepping-aside.md) found no cause.

**How it showed.** Printing each device's relay five times a second in the simulator showed it at once. The writer went through all four full relays before it reached the fifth, and then the reader did the same, in 4.8 s together.

**Cause.** A full node said that it could store until it had turned a peer's record away, and a relay never named itself as swamped. To a device a full relay was merely busy, like the one relay with room, whose batches nobody signed.

**Fix.** A node below its reserve says so at once, to its peers and its devices. A device ranks a swamped relay below a busy one, both when it dials and when it moves.

**Steps that were not enough alone.** Ranking by hearsay changed nothing, since a device takes the first better connection that answers. Adding the relay's own word spared the reader its visits, but the writer made its four before any relay had turned anything away. With all three the edit is seen after 2.4 s.

**Cost.** Devices leave a full relay even if they only read a quiet board.

**A second cause.** If both devices were idle until that edit, it still took 3.7 s. The reader was refused with `DiskFull`, but its relay's last word was from before the disks filled, so it dialled the three other full relays first, one at a time.
A session now pings when its last ping is older than such a complaint. That costs at most two pings a second while a relay is being left.

**A third cause.** The audit's next run still showed edits unseen for the whole 12 s. Its list fills one disk just before it fills four, and our scripts had each played one spell.
A device left a full relay only once a minute, so that it would come to rest if all were full. One that was back at that relay therefore stayed, though the relay itself could name another with room.
It now asks, and leaves on that advice. In 72 spells in the simulator no edit then took over 3 s, where 3 of 48 had taken 5 s or more.

**Tests.** `editors_go_straight_to_the_one_relay_that_has_room`, `idle_devices_find_the_one_relay_that_has_room_as_soon` and `a_relay_that_is_full_again_is_left_again`, in `crates/sim/tests/edits/full_disks.rs`.
