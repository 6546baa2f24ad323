# Two quick rounds let a relay erase a live attachment

**Found by** seed 15 of the runs with wrong snapshots, once devices objected by themselves.

**How it showed.** A wrong snapshot had released an attachment. It was undone in time, and one relay erased the attachment all the same.

**Cause.** A trim took back wrong releases only if no round had left its own snapshot behind. A second objection left the right round behind before that relay had trimmed by it. The trim then took nothing back, and dropped the only notices that named the attachment.

**Fix.** Every trim takes back what the void snapshots that it replaces have released, unless its own notice names that too. The trim that replaces that notice decides on the rest.

**Test.** `an_attachment_is_kept_although_the_round_that_saves_it_is_left_behind_before_its_trim`, in `crates/sim/tests/edits/trimmed/further_rounds.rs`.

**A second way.** Seed 104 was the only one to fail among the next 184. Only a user's first objection holds the trims, so the right round can come just before they are erased. Three relays erased the attachment before they trimmed by that round.
An erasure now first takes back the releases that only void snapshots name. Making it wait for the trim was rejected, since writers could then keep a disk full with round after round. The test is `so_it_is_if_its_day_ends_before_that_trim`.
