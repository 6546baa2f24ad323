# A board was called synced without a removed writer's saved edits

Seed 160063240 at c82da240.

**Cause.** A snapshot carried the edits unmerged, each with its place in a liar's log. Three stories went on from the snapshot's head, and five relays had fenced them. A reader entered all three there, but the carried records got a place only in the one with the snapshot's name.
At the newcomer's relay that story had a single fence. So the edits did not count, and the sync had nothing to wait for. Members at other relays merged them.

**A wrong guess.** The newcomer had stepped back in two logs, and that was blamed. It had read them again correctly. A dump of its waiting records and its evidence showed the cause at once, where the trace had not.

**Fix.** `board/entrance.rs` says which of a snapshot's stories leads into each of the relay's logs. Carried records and located fences go wherever their story does, for readers and folds alike.
A log that the device has already read past gets none from a story of another name. Only the relay's word would link the two, and a liar could put a late edit under honest fences that way.

**Test.** `an_edit_that_a_snapshot_carries_lies_under_the_fences_of_every_story_that_goes_on_from_it`
