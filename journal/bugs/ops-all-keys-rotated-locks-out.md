# A device with an old file could not connect once all five keys had changed

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** Every command exited with 3, "no relay can be reached".

**Cause.** TLS was pinned to the one key that the device knew, and amendments came only inside a session.

**Fix.** A relay presents its key followed by the amendments that lead to it, as a certificate is followed by its chain. The verifier applies those that it lacks, with the usual check of three endorsements.

**Test.** `a_device_follows_from_a_file_whose_keys_are_all_retired`.

Keeping retired keys for old clients would undo the point of rotating. Letting any key through TLS and checking afterwards would open trunks and sessions to strangers. The fix costs about 270 bytes in each handshake for each amendment up to the relay's own, of which the last 128 are sent. RFC 7250 allows only one entry, so another TLS library may refuse a rotated relay. Browsers use their own listener.
