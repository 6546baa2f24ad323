# One member counted a removed writer's late edit, and boards differed for good

Seed 174013909 at 5f7f34ac.

**Cause.** A device had read a liar's story under the log's own name, and had noted that honest relays' fences lay in it. At the liar, that name held a longer story, into which a snapshot then took the device.
Such notes were dropped only where the device's reading was unconfirmed, as if witnesses could confirm only one story. So the fences now seemed to cover a late edit in the other story.

**A wrong fix.** Dropping those notes too did not help. A fence without one goes by its log's name, and three such fences are believed outright.

**Fix.** When a snapshot takes a reader further in a log that has several stories, the snapshot's word on which fences lie in it replaces the reader's.

**Not covered.** A fence still goes by name if it arrives after the device has forgotten the hashes, or if the device has never heard of a second story.

**Test.** `fences_do_not_pass_to_another_story_that_a_snapshot_puts_under_their_logs_name`
