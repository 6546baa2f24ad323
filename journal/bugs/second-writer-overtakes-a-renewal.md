# A second writer overtakes a sole writer's renewal

**Found by** seed 178008506 at 2f94b4f7: a newcomer was given text that was deleted before it joined.

**Cause.** A sole writer confirms its own snapshot, and each relay judges that by the roster that it has when the confirmation arrives (`seconders`). Another user joined 7 ms after it was sent.
The writer's device took the renewal for done and signed the add. The newcomer's relay still wanted a confirmation, and served the records under the snapshot.

**A wrong guess.** One relay that is merely down or late does not show it. The script needs the epoch to overtake the confirmation at the other relays too.

**Fix.** Judging by the notice's own epoch would let a writer confirm alone for ever, by naming an old one. So a share begins with a sync, and renews the board unless two witnesses name the snapshot that it relies on. That costs a round of witnesses.

**Test.** `a_sole_writers_renewal_holds_although_a_second_writer_overtakes_it`
