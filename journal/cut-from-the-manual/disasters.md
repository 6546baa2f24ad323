# Cut from disasters.md

These reasons and details left [the page](../../docs/disasters.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## If shards can no longer vote

The node ignores shards that it has handed over, since it erases those, and any that it has not recovered since its disk was empty.

## If all five relays are restored from backups

A viewer cannot publish those edits again, since it keeps the merged board without its authors' signatures. Attachments with unbound ids must be added again.

A deletion is handed back for 90 days, by any device that has not cleared the group. A writer that had later edits then reports the fork.

Nodes log them as lost, and do not wait for them as long as they keep their buckets.
