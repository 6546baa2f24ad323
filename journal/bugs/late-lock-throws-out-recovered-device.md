# A lock that is sent late throws out a recovered device

**Found by** a model tester, on the real programs. Kills at random times hit 1 of 90 users.

**How it showed.** A laptop dies after it has the endorsements for its replacement's lock, and before it sends them. `recover` refuses the new key and takes the old one. The laptop comes back, and the replacement commits.
The recovered device loses its seats, and the only good key is the one that was refused.

**Cause.** The check for such a device guarded only the first step of a handover. Relays keep no record of what they have endorsed, so they take the lock whenever it comes. They must then endorse its decision, since one may already exist unpublished.

A [backup that revived a refused replacement](member-k8-two-replacements.md#a-backup-revived-a-refused-replacement) had the same cause. Relays held back a replacement while a device stood in its way, and never *decided* that it was over.

**Fix.** They now decide it, in the same Paxos (`crates/group/src/handover.rs`). Where they used to endorse nothing, they endorse an objection. Once published, it is an attempt just above the replacement, whose value is "nobody".
If the late lock has reached a relay, the objection takes it over like any attempt, and the recovery is turned down. Otherwise the void is decided. The maker reports a refusal, and the recovered device a sync, only after that decision.

A recovered device must also not miss a replacement that reaches relays between its reading of the directory and its own packages. So it asks witnesses once more after those are saved.
A device voids what it can before it signs a replacement of its own, which would otherwise hide the earlier one from relays.

| Tried on paper | What was wrong |
|---|---|
| The maker reads its directory before it sends an old lock | That only narrows the window. |
| The recovered device signs the higher attempt with the old key | It has lost that key after a restart, and the maker, which must void its own replacement, may have too. |
| Any device may sign an objection | A revoked thief could object to every replacement. |
| A left-out device counts as the objection, with no record | Revoking it would take back a promise. Counting revoked devices too would block every replacement after a theft. |
| Relays forget all locks below a decided void | One that has yet to hear of the decision takes the void over, and could get it decided beside the next replacement. So a void binds no later attempt in the first place. |

**Tests.** `no_attempt_is_both_decided_and_voided_when_the_old_key_has_started_a_device` plays random orders against the rules, beside a liar. These run the whole system, in `crates/sim/tests/membership/replacing.rs`:
`a_lock_that_is_sent_late_disowns_no_device_that_was_recovered_meanwhile`, `a_lock_that_is_sent_during_a_recovery_ends_that_or_the_replacement`, `a_recovery_does_not_miss_a_replacement_that_overtakes_its_packages`,
`a_replacement_commits_wherever_the_voiding_of_an_earlier_one_was_cut_short` and `a_backup_does_not_revive_a_replacement_that_was_refused`.

**A model tester found two gaps,** on the real programs.

- A second replacement waited for the void only as long as a sync does. With no fourth relay it then hid the objection, `recover` exited with 0, and the late lock won. It now waits for the decision, and a device that would be disowned is not synced until then, even after a restart.
  `neither_a_second_replacement_nor_a_restart_hides_a_void_that_lacks_a_fourth_relay` shows it.
- A confirmation that release 0.4.0 had left unsent needs no decision, and overrode the void. Relays now refuse it, as they do a superseded one. `a_voided_confirmation_that_an_earlier_release_left_unsent_is_refused` shows it.

Waiting for the decision then stalled a device for good if all five relays were restored from backups that lacked the replacement. Devices now hand back the attempts and steps of an unfinished void or lock. A device that had not noticed the loss still stalled on the real programs, so a step that does not pass raises the doubt too.
`a_void_is_finished_after_relays_have_lost_the_replacement_that_it_is_for` shows it.

**Cost.** One round of witnesses for each recovery. After an unfinished replacement, three rounds of endorsements and three records, and four relays, or three once the other two are silent.
A device that an earlier release recovered is safe only from its next sync on.
