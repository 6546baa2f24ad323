# A demotion dropped an unsaved version

**Found by** the table of [unsafe work](../ledger-of-unsafe-work.md).

**How it showed.** An editor named a version offline, and was made a viewer. Its device then reported no work, and the version never came.

**Cause.** The draft was deleted. The refused edits that announced or listed it had no Yjs content, so the next sync found that the board had all of them.

**Fix.** A named version is set aside like an attachment, with what its refused edits said of the attachments that it holds. Once the user may write, it is uploaded under a new blob. The old one would not do, since other writers end a viewer's unfinished version after a day. Automatic versions are still dropped, since no call has accepted them.

**Tests.** `no_call_loses_a_version` and `a_version_outlasts_a_demotion_with_its_attachments`.

**Cost.** The upload starts again from its first chunk.
