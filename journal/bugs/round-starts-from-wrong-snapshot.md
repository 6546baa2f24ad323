# A new round could start from the wrong snapshot, or not at all

A model tester found it with fresh undo seeds.

**How it showed.** Two of 200 fresh undo seeds, 91000082 and 91000116, lost saved edits for good although a member had objected in time.

**Cause.** There were two.

- Snapshots that had raced had 49 records each, and 50 together. The relay said to start from 50 or more, so writers passed over them and took the first wrong one.
- A relay was filled while its peers had confirmed the wrong snapshot and not yet trimmed by it. The right one was then neither standing nor retained, and no peer told of it. The second writer used that relay, and could confirm no round.

**Fix.** The relay names the fewest records under any of the snapshots that make up the start, and a round states the most. Peers also tell a relay that is behind of snapshots that are replaced and still listed.

**Test.** `a_round_starts_from_several_snapshots_that_have_raced` and `a_relay_that_is_filled_before_its_peers_have_trimmed_can_undo_that_trim`, in `crates/sim/tests/edits/trimmed/undoing.rs`.
