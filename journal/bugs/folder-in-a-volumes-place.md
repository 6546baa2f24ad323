# A new node makes its bucket's folder in the place of a volume that is away

**How it showed.** A node without attachments started while its `file://` volume was away, and wrote objects under the mount point. The volume hid them when it came back.

**Cause.** The sign that the volume was there was the relay's own folder, which some node had to make. A node with no objects took itself for the first, also when it joined an old relay.

**Fix.** The sign is now the folder that the URL names, which no node ever makes. A mount point is no such sign, so every call to a bucket that is one fails, as does `node --check`.
An empty folder on which nothing is mounted yet still passes for a local one. That setting fails as soon as the volume is there, so no relay can have been running with it.

**Rejected.** A mark that the node has once seen the folder does nothing for a new node. Having the operator make the relay's own folder would mean copying a hash from a log.

**Tests.** `nodes_that_first_start_while_their_bucket_is_away_fill_it_once_it_is_back`, `a_mount_point_is_refused_as_a_bucket`
