# A directory closed for good, and only grows

The list of known bugs had it, from reading the code. A user's directory took 200,000 records in all. A program that joins very many groups, or a thief, could reach that, and the user could then publish no key packages.

**Fix.** The count is now an allowance that refills in a month, like the others. The test is `a_directory_that_has_taken_all_the_records_that_it_may_takes_more_later`.

**Cost.** Only the monthly allowances now bound a directory's size, and a lookup reads all of it.

**What remains.** Directories and inboxes are never trimmed, and a join leaves 2,629 bytes in them. The test is `memberships_that_have_ended_leave_nothing_in_a_users_directory_and_inbox`.
Trimming them needs a new feature. Only a log's start can be dropped, and revocations lie among the spent packages. Cuts like those of intents would do, if relays first took again what still counts and devices could skip.
A relay also cannot tell which invitations are over, since the groups lie in other shards.

**An attempt that failed.** With [the patch](directories-only-grow.patch), each relay drops the start of a log for as long as a later record of the same author repeats or replaces it. A relay can check that by itself, so it needs no signed cut.
A join then left 2,481 bytes in place of 2,629. Nearly all of it is lists of key packages, and a log's start cannot pass a record that still counts, such as the recovery key's packages.
The 18 tests of devices and link codes passed, and we did not try a reader whose cursor lies before the new start. So a fix does need records to be taken again, with signed cuts and a new feature.
