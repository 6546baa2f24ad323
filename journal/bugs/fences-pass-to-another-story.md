# One member counted a removed writer's late edit, and boards differed for good

Seed 174013909 at 5f7f34ac.

**Cause.** A device had read a liar's story under the log's own name, and had noted that honest relays' fences lay in it. At the liar, that name held a longer story, into which a snapshot then took the device.
Such notes were dropped only where the device's reading was unconfirmed, as if witnesses could confirm only one story. So the fences now seemed to cover a late edit in the other story.

**A wrong fix.** Dropping those notes too did not help. A fence without one goes by its log's name, and three such fences are believed outright.

**Fix.** When a snapshot takes a reader further in a log that has several stories, the snapshot's word on which fences lie in it replaces the reader's.

**Test.** `fences_do_not_pass_to_another_story_that_a_snapshot_puts_under_their_logs_name`

## Two more ways, after 0.6.0

Both were known by reading. Scripts then showed that each leaves one member with the late edit for good.

| Way | Fix | Test |
|---|---|---|
| Three fences by name were believed, "with one to spare". But an honest relay that was told another story fences it under the same name, so the liar accounts for two. | A record counts outright only under two fences that are matched by hash. Otherwise a writer publishes it again, and a viewer reads afresh. | `three_fences_under_one_name_do_not_split_a_board` |
| A snapshot carried the edit under a name in which the device had read further, in another story. The edit then lay under that story's fences. | The device compares the snapshot's heads and waiting records with its own, by hash. Where they differ it keeps the two stories' places and fences apart, whether or not a relay has named a branch. | `a_snapshot_puts_no_edit_under_the_fences_of_a_longer_story_with_the_same_name` |

The same comparison serves a device that a snapshot takes into a story of which it has never heard. That case has no script.

**A wrong script.** The second one passed at first, since its writer had seen the edit live and built on it. Both members then had it.

**Cost.** A viewer that gets three late fences at once reads the board again. If a snapshot hides their heads it waits for a writer, as it did for two.
