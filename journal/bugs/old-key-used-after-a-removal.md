# Members went on sealing with the old key for up to 10 s after a removal

**Found by** a model's review of the known bugs at 6dba9c2. The waits were stated, and the leak was inferred from them.

**How it showed.** A removal's epoch was kept from all devices until every relay in touch held it. Members sealed with the old key meanwhile, so a relay that
feigned lag could stretch the wait to 10 s and hand all those edits to the removed device.

**Cause.** One step did two jobs. Getting the epoch ends the old key, which should happen as early as possible. It also tells the app that the removal holds, which
must not happen before relays enforce it.

**Fix.** Relays send every epoch at once. A `Withheld` notice goes before one that a relay in touch may lack. The device enters the epoch, but queues its events and keeps
the change open until the relay says `Released`, or for 10 s. The open change is stored, so the remover's outcome also waits across a restart.
The permission to go on in an old epoch, the release of an epoch that is seen in use, and the special answer to a device that carries epochs all went.

Simulated time from the first relay's holding the epoch, with two connected senders that each edit every 10 ms. Each is one run of
`cargo test -p tessellate-sim --test edits old_keys -- --show-output`.

| Fifth relay | Last edit under the old key, before | After | Remover told, before | After |
|---|---|---|---|---|
| Healthy | 100 ms | 40 ms | 140 ms | 140 ms |
| Ignores epochs | 2,060 ms | 50 ms | 2,060 ms | 2,050 ms |
| Says that it is busy, too | 6,090 ms | 40 ms | 6,080 ms | 6,040 ms |
| Feigns lag | 10,100 ms | 50 ms | 10,100 ms | 10,010 ms |

What is left is the time that the votes and the epoch take to reach the sender. It was still 40 to 50 ms in all four runs once commits [waited for late relays](late-relay-serves-a-removed-device.md).

**Not chosen.** Stopping the senders for the whole wait is a few lines, and closes the same leak. But the first column would then be a stall of every writer, which a liar could cause at each removal.

**Cost.** Each connected device exchanges three more small messages for a removal. The protocol changed. A query of the members can show a removal before its event comes.
A device that stops during the wait loses the queued events, though not an outcome. The outcome of a revocation waits only while the device runs.

**Mistakes on the way.** The first version let a revocation's outcome through, since that change belongs to no group. A trace of another test showed it.
Seed 114 then failed, because the simulator's checks followed a device's events and the device was killed with one queued. They now see an event when it is queued.

**Tests.** `crates/sim/tests/edits/old_keys.rs`. The scripts in `late_relays.rs` now take "told" from the app's events, where they read the device's epoch.
The simulator's two checks of what a removed device is handed now also run beside a liar. Three scripts had rested on the old timing for their setup, and now arrange it:
two in `overlaps.rs`, and the one in `revoking_limits.rs`, which counts the groups that the device has asked.
