# A refused upload stranded the snapshot that would have made room

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** A full group removed a file and added another. In 6 of 12 tries the upload never ended, and the relay asked in vain for a snapshot.

**Cause.** All uploads share one window. The snapshot found it full, and set no timer. The refusal that emptied the window did not wake the other uploads.

**Fix.** It wakes them.

**Test.** `an_upload_that_found_the_window_full_goes_out_when_a_quota_stops_the_other`, in `crates/sim/tests/edits/unsafe_work/waiting.rs`.

**Cost.** None.
