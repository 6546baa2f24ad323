# A rolling restart stops a node whose bucket's settings are unusable

**How it showed.** A model tester removed `[blobs]` from a node that had objects, and later mistyped `credentials_file`. Both times `node --check` passed, and `rolling-restart` left the node stopped.
After a `file://` bucket was emptied, `status` called the node ready while every call to the bucket failed.

**Cause.** The check and the status were written beside object storage, and knew nothing of it.

**Fix.** The check opens the bucket as a start does, which makes no call. Without `[blobs]` it asks the running node whether it has objects, since that has locked its store. A stopped node's store is still judged only by its start.
A folder that cannot be made now counts as an outage, and no longer stops the node. `status` says when the bucket fails.

**Not changed.** A folder that has been deleted looks like a volume that is away, so the operator has to make it again. The manual now says so.
For the same reason a new node, which has no objects, still makes the folder while the volume is away. [A later fix](folder-in-a-volumes-place.md) ended both.

**Test.** `a_node_refuses_a_restart_that_its_buckets_settings_would_not_survive`
