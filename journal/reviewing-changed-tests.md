# Reviewing the tests that were changed after 5760462

A model that wrote none of them read every changed test, check and audit rule, and the fixes beside them. The verdicts are model-labelled.
"Mutation" means that the product was broken on purpose and the test then failed. The rest is from reading.

## What it found in the product

| Case | Outcome |
|---|---|
| 412d987 served a blob from its longest log alone. A liar that added four bytes to its own log every 10 ms kept a saved edit from readers at honest relays, for all 60 s of the script. | Fixed in 0850984. Once a reader has had 16 records more than some unread log holds, the logs take turns. Two copies of a blob are still read once, but a much shorter second log may be read too. |
| Seed 9101793 at 7442e56: a link's holder was told that the link was unknown, and was then seated without learning it. | A sweep had met it too. Fixed in fbbb5a8. |
| A seat that a thief took unannounced before the upgrade is in no relay's list of its user's groups, so relays bring no revocation there. | Fixed by a migration, which [now outlasts restarts](bugs/restart-in-migration-leaves-a-thiefs-seat.md). |

Reading found no fault in the other fixes of removal, chapters, recalled chunks, `take_back`, the TLS buffers, or the waived signatures of a page of epochs.

Relays' disks and devices' stores written by 83570da's program opened whole. They held over 70 epochs, a removed writer's oversized edit, a revoked device, and an unsent attachment, edit and add.
After 70 more epochs a newcomer and a returning member had the whole board, and the revoked device was refused.

## Checks

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| A gap behind a liar | Yes. It needed the liar's help. | It also excused an edit that the liar never had, which a forgery showed. Now the edit must have reached the liar, and two scripts pin both sides. |
| Time for oversized edits | Yes, where the line alone needs over a minute. | Not for a need of 15 to 60 s. That lengthened 14 rests in 4,000 narrow seeds, to 75 s at most, and none took over 47 s. Relays' recovery now keeps its minute. |
| A snapshot beside the last upload | Yes. A relay may ask for one at any time. | It excused any number. Now one for each group, and none of the 107 runs that made one made two. |
| The audit's `removed_read_nothing` | Yes. Two relays that missed a removal must pass edits on. | Nearly. All 54 forgeries are caught. It overlooks an author who learnt of the removal from a call that began before the confirmation. |

## Tests

| Test | Verdict |
|---|---|
| A relay that reboots alone | Reversed rightly, since the old answer can serve a removed device. It narrows "edits go on without a majority". Mutation. |
| The colluder in `seats.rs` | Stricter: it now proves that Eve tried. Mutation. |
| The hidden snapshot, the link holder that starts again, and the forged presence in `late_relays` | As strict. Mutation for each. |
| `on_a_fast_link…`, cut from 40 pages to 16 with the same slack | Looser for no need. It has 40 again. |
| The tests of `writers.rs` | Stricter on order, and on real sockets. Nothing now tests that a stalled helper is not waited for, or that few writes stay on the main thread. Both are about speed. |
| The TLS tests | They add alerts and split reads. They no longer change a record's header, try both ciphers or wear a key out, which are now rustls's. It does not authenticate the header's version. |
| The tests of `beats.rs` | Exact counts, as before, for a mechanism that changed. |
| `Witness::sign` | As strict. One of the two tests passes only if its forged witnesses are valid. |
| The four that ecacb5d tightened, and the signature vectors | Stricter. |
| `a_large_welcome…`, the freed snapshot, the lobby's crowd, `overload`, `signatures.rs`, `upkeep`, `codec.test.ts`, the planted bugs | Only the set-up changed. |
