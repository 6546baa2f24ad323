# A refilled relay gave a guest deleted text after many shares

**Found by** a model, by reading. A script confirmed it.

**How it showed.** A board was shared 28 times within minutes, its writers were made viewers, and a relay was refilled. One of the last guests ran `board recover` there, and got text that had been deleted before it joined.

**Cause.** Past 24 trims, those of different epochs are kept as one, which hides its records from everyone who joined after the first. Only the snapshot before them and the last were passed on. The notices in between are in the log, but count only while their signers may write. So the refilled relay gave the whole stretch the last one's epoch.

**Fix.** A merged trim keeps the notice of its first snapshot, and passes it on. A relay that finds such a notice without its blob gives the next trim that epoch too, and passes it on in turn.

**Test.** `so_it_does_after_more_trims_than_it_keeps_apart` refills all five relays in turn.
By reading, a relay still goes by each snapshot's own epoch in the two minutes before its first trim. One script that recovered in that time got no deleted text.

**Cost.** One more notice in each merged trim.
