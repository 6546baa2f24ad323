# Two healthy relays could not serve a trimmed board

**Found by** a model tester of 6dba9c2, who was given stored data.

**How it showed.** Alice's board was trimmed while she wrote alone and relay 1 was down. She added Bob. With only relays 0 and 1 up, his board stayed empty, although relay 0 had everything.

**Cause.** With two writers, Alice's own two notices no longer confirm anything, so Bob and relay 1 each needed two relays to say that they once did. Only relay 0 could.

**Fix.** A relay that trims signs that the snapshot is confirmed, asks its peers for the same, and keeps two such endorsements with the notices. A reader or a peer then needs only one relay to show them.

| Option | Why not |
|---|---|
| Judge the notices by the roster of their epoch | Alice can sign in that epoch at any later time. With one lying relay she could then destroy Bob's history. |
| Append each endorsement to the board's log | Five more records for each snapshot count towards the next one, and a quiet board might never rest. |

**What is left.** A snapshot that release 0.4 trimmed by has no endorsements, and neither has one whose four questions were all lost. Those need two relays as before, until the next snapshot.

**Tests.** `crates/sim/tests/edits/snapshots/endorsements.rs`.

**Cost.** Eight small messages and five signatures for each trim at each relay, one more write of the row of snapshots, and about 270 bytes in the answer to a subscription.
