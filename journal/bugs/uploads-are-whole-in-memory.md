# A streamed attachment was whole in memory with two relays, or when it was uploaded again

**Found by** its authors, as a known limit.

**Cause.** A chunk kept its sealed bytes until a third relay had signed. An upload of what relays had lost read the whole attachment to hash it.

**Fix.** A saved chunk keeps only its digest, by which it is recalled. If it must be sent again, its row and its stamp give the same bytes. An upload again hashes the chunks one at a time, and goes out as a stream does.

**Test.** `an_attachment_that_waits_for_a_third_relay_is_not_kept_in_memory`. The tests of restored relays cover an upload again, and do not measure its memory.

**Cost.** A saved chunk that is sent again is sealed again. Each still takes about 1 KB until its third receipt.
