# A removed writer's edit is published again although a snapshot has it

**How it showed.** A writer closed a board just after reading an edit, whose author was then removed. On reopening it loaded a snapshot with that edit, and still published it, or the whole board if the edit was large. Its own edits waited for that.

**Cause.** The device kept the record in doubt until a relay delivered it again under a fence, and relays had trimmed it. The snapshot only stopped it from being taken back.

**Fix.** The doubt ends when a snapshot has both the record's number and its content. The number alone would not do, since the writer may have signed two edits under it.
The check comes before the snapshot is merged, because that drops the fragments of a large edit. An edit that release 0.5 sent as a blob is not at hand, and is still published again.

**Tests.** `a_removed_writers_record_that_a_snapshot_has_is_not_published_again`, `nor_is_a_removed_writers_large_edit`. `an_edit_that_a_snapshot_counts_is_not_taken_back` used to wait for the needless edit. It now forbids it, and its former steps run with a blob.
