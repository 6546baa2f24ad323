# The lab reported saved edits as missing at a light guest

A valid run of `peak-slice` said that device 300 lacked five saved edits. It was the first guest of a large group, and light, while that group's admin was full and had renewed the board for it.
A light device skipped the records under a snapshot, and never fetched the snapshot.

Making all such guests full would have added 2,000 full devices to `burst`, and excusing skipped edits would have loosened the check. A light device now downloads the snapshot, as a real one does, and reports the edits that it lists.
The test is `a_light_guest_has_the_edits_in_the_snapshot_that_it_starts_from`.
