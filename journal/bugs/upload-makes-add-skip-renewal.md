# An add during an upload skipped its renewal

**Found by** a model tester of 230106d0. It showed on lines of up to 1 Mbit/s.

**Cause.** The renewal shared the line with the upload, and the add gave up on it after 10 s.

**Fix.** No timer ends that wait.

**Test.** `an_add_during_an_upload_waits_for_its_snapshot`

**Cost.** The add can take as long as the upload.
