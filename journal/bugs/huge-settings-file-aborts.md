# A wrong file of 1 GiB made a command run out of memory

**Found by** a model tester of 230106d0.

**How it showed.** `init --federation` and `node --config` asked for 7 GB, and aborted under a cap of 4 GB.

**Cause.** They read and parsed a file of any size.

**Fix.** `toml_file::read` stops at 16 MiB, and names the file and the limit.

**Test.** `an_endless_file_is_refused_unparsed`. The fix costs nothing.
