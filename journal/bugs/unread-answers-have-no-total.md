# Connections that did not read could take all memory

A model tester of 6dba9c2 suspected it from reading the relay, and a new test then showed it on the relay cores. It was not run on the real programs.

**How it showed.** Each of 200 connections asked for a directory of 6 MB and never read it. All stayed open.

**Cause.** Each session had a limit, and a user can open any number of them.

**Fix.** After every 64 MiB that it queues, a gateway adds up what is unread. Past 1 GiB, slow readers lose their live records sooner, and those furthest behind with answers, for their pace, are closed.

**Wrong guess.** The first version closed sessions for any backlog. One large edit to a thousand viewers would have counted as a gigabyte, although they share its bytes.

**Test.** `connections_that_do_not_read_hold_only_so_much_together` in `crates/relay/tests/hostile`.

**Cost.** A look at every session for each 64 MiB sent.
