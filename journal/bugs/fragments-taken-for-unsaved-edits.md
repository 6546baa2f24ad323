# The lab takes a large edit's fragments for edits that were never saved

**How it showed.** `scripts/mixed-releases` and `scripts/drill` reported "edit 0 of device N was never saved", mostly of a guest that had just been added again. That happened on a quiet machine too.

**Cause.** The lab's record was wrong. A large edit takes one number of its stream for each fragment, and events name only the last. The lab filled the gap with entries of its own, and waited for those to be saved.
These workloads' own edits are small. The large ones are the SDK's, such as the unconfirmed edits that it sends ahead of the first edit on a board that is being rebuilt.

In a drill's history with 27 such violations, every one was an entry that no writer had made, with the very same date as others of its kind. Later edits of the stream were saved, and a device saves a stream only in order.

**Wrong guesses.** That the lab had not waited for the last edit: it waits 30 s. That an edit made just after an add stays in the outbox: 800 seeds of a script with pauses and restarts found none.

**Fix.** A number that no call or event has named is no edit. The lab now also notes the SDK's own edits when they are stored, and not only when they leave, so one that never leaves is a violation.

**Tests.** `a_large_edit_is_owed_saving_under_its_own_number_and_not_its_fragments`, `each_edit_is_saved_unless_it_was_made_from_the_old_seat_and_refused`
