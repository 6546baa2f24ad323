# Open: a writer that signs twice splits boards

**Found by** the developers, and listed among the device's limits. It takes a writer with changed code.

**How it shows.** The writer sends two edits with one number through two relays. Each member merges the one that it reads first and drops the other as a repeat, so boards differ for good, and those writers no longer confirm each other's snapshots.

**What we considered.** Nothing was built.

| Step | Where it stops |
|---|---|
| Open every repeat, and merge it too | The two updates may use the same Yjs ids, and the merge keeps the first copy of an id. Two edits with different numbers in two logs split boards in the same way. |
| Also choose between copies of an id by their bytes, and refill the document | A member that has dropped deleted content no longer has the bytes to compare, while one that has not decides otherwise. The copies can have different neighbours, so living items move too. |
| Choose by the place in the logs | It depends on nothing that is dropped, and we think that it would work. It needs each id's place kept until a snapshot, and a repeat by a removed writer needs the whole judging by fences. |

The [gate](merge-nested-types-crash.md) does keep a second copy from crashing a native document. A page that opens between the two copies can still be given blocks that Yjs holds back or throws on.

**Test.** `crates/sim/tests/edits/signing_twice.rs`, which is expected to fail.
