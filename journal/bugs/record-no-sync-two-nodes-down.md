# No board synced while two relays each had one node down

**Found by** a model tester of 56be720, who recorded clients' requests under faults. The [fix that made a sync wait for four witnesses](member-k12-synced-without-edit.md) had caused it.

**How it showed.** Two relays had two nodes each, and lost the one that owned the board. `board show` exited with 3 until they returned, though three sound relays were up.
Full nodes did the same, and so did two whole relays that were down, at a node that was only a gateway.

The tester then found the other side. With all five owners sound and two other nodes down, a sync settled for three witnesses and lacked a saved edit.

**Cause.** The device needed four witnesses whenever its gateway had four relays in reach. A gateway calls a relay in reach if any of its nodes answers, and knows nothing of the board's shard.

**Fix.** The owner that passes the question on says so if fewer than four owners can answer (`FewWitnesses`). Only that lets a device settle for three.
We first meant to accept the gateway's word too. But its peers may be down while the board's owners are up, and the device would then settle for three where four can answer.
Our first draft began a new round whenever the gateway lost a relay. A liar could have restarted the round for ever, so the device now repeats the question within the round.

**Test.** `a_board_syncs_while_two_relays_each_have_its_owner_down_or_full` in `crates/sim/tests/edits/synced.rs`.

**Cost.** One message of about 45 bytes for each sync, only while two owners are missing.
