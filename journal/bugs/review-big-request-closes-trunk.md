# One request closed the trunk between a relay's nodes

A model tester of 6dba9c2 found it while reviewing the relay.

**How it showed.** A request of exactly 8 MiB restarted other users' sessions.

**Cause.** With the gateway's fields it was larger than a frame. A somewhat smaller one could be too, since a link added it to up to 256 KiB of others, and a trunk's frame to 64 KiB more. A large submission also became one batch.

**Fix.** A request has 1 KiB less than a frame, a large message travels alone, and a submission is taken in runs of 2 MiB. An owner drops an answer that a peer has made too large.

**Test.** `no_request_makes_a_frame_that_would_close_a_trunk` in `crates/relay/tests/hostile`, whose other tests also check every frame. `a_directory_that_fits_no_frame_is_refused` used one request that was larger than a frame, and now uses two.

**Cost.** None.
