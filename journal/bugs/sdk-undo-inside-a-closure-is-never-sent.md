# In the SDK an undo inside a closure was never sent

**Found by** a model tester of 230106d0.

**How it showed.** An undo that was made while another board was being read stayed on the device, and `flush()` succeeded.

**Cause.** Any transaction on a thread that held a client's lock was taken for the client's own.

**Fix.** Only a merge, or an edit of that same document, is.

**Test.** `an_undo_by_the_library_is_an_edit_like_any_other` in the end-to-end tests.

**Cost.** None.
