# A bucket on a volume that hung was never reported

**Found by** a model tester of 230106d0.

**How it showed.** Five attachments stayed on the disk for 150 s, while the node said that it was ready and counted no failure.

**Cause.** Only calls over HTTP had a time limit.

**Fix.** A call on a folder fails after 30 s too.

**Test.** `a_call_on_a_volume_that_hangs_fails`.

**Cost.** Each call that is given up keeps a thread until the volume answers, up to the runtime's 512.
