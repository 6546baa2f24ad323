# A liar made a committer skip its own checkpoint

Seed 95045569 found it. A device proposed a checkpoint and crashed before it had entered that epoch. On its return it lacked the epoch's key.

**Cause.** Honest relays had dropped all earlier epochs, and would have sent this one as usual. The liar offered it as a checkpoint, and their true notices seconded that. A Welcome seats everyone but its committer.

**Fix.** A member ignores a checkpoint for its very next epoch. It leaves a relay that sends nothing else, as it leaves any that names an epoch and does not deliver.

**Test.** `a_liar_cannot_make_a_committer_that_has_crashed_skip_its_own_checkpoint`.
