# A remover saved nothing while a needed disk hung

**Found by** a model tester of 0.8, on the real programs.

**How it showed.** Two relays were down and a third's disk hung. An admin asked for a removal and then edited. The edit never left, although two sound relays saved everyone else's.

**Cause.** The roll call took any three witnesses for a majority, also those that a relay sends ahead of a slow disk.

**Fix.** Only durable witnesses count, and the wait has [a last limit](../every-doubt-has-an-end.md). The edit is saved after about 7 s.

On the real programs `board set` took 52 s all the same, and 45 s with no removal. The command line waits for a sync for half of its timeout, unless the link is cut off. That is still open.

**Cost.** A needed disk that takes over 6 s for two writes in a row now counts as absent.

**Tests.** `a_relay_whose_disk_hangs_counts_towards_no_majority`, `a_removers_work_waits_for_a_majority_that_answers_within_six_seconds` and `a_removal_that_never_commits_beside_a_majority_stops_edits_for_a_minute`.
