# A lost disk that was started with `--first-boot` answered for its votes

**Found by** a model's review of the manual's warnings.

**How it showed.** In a script, a second lost relay recovered from the empty disk and two others.

**Cause.** The disk counted as intact until a peer told it of an earlier life, and it answered before it had heard any.

**Fix.** It answers only once it has heard three relays, and counts as lost if one knows an earlier life. Early releases announced no first life, so two peers without one show the same. Taking any group at two peers for that sign was tried first, and dropped: a group that is created in a federation's first second could have made all its founders disown their disks.

**Test.** `nor_does_one_that_is_started_as_for_a_first_boot`.

**Cost.** A new federation votes about half a second later.
