# A restored backup shared the text that its device had deleted since

A model tester found it on a further board, in 3 runs of 3.

**Cause.** A share took "no news" for "all read". Edits under the device's own name are no news, and a copy's have that name.

**Fix.** A peek notes own edits of another run that the stored board lacks, and a share opens such a board.
We first opened every board whose records went past its stored cursor. That cursor has only witnessed heads, so a script saw 12 of 12 clean boards opened.

**Test.** `and_one_on_which_only_a_copy_of_its_device_has_deleted`.
