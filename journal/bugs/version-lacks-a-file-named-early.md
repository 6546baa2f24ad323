# A version lacked a file that was named before its author came online

A model tester found it. Bob adds a file offline and sends its id by chat. Ann puts the id on the board and saves a version. Once the file is removed, relays erase it.

**Cause.** A version held only the attachments whose notes its maker had read.

| Option | Verdict |
|---|---|
| Hold the file in every version that its author had not seen | It brings [a leak](version-holds-a-later-attachment.md) back. |
| Note each string that looks like an id | Newcomers would see deleted hashes and keys for good. |
| The maker remembers such strings, or the author searches the versions that it missed | Either may be away until the file is released. |
| Note 48 bits of each such string's hash | Chosen. It works in any order and with anyone away. |

**Fix.** The hashes lie in a field that folds of release 0.6 already merge and prune, so no feature is needed. Readers date the attachment by the first version that has its hash.

**Test.** `a_version_holds_an_attachment_whose_id_came_by_another_way_before_its_note`.

**Cost.** One pass over the version, and about 17 bytes in snapshots [for each unknown string](claims-outlive-their-versions.md). A newcomer who already has such a string can tell that the board once had it.

**What stays.** An id that the app has encoded is not found, which `so_it_does_if_the_app_encodes_ids` shows. Only the app could name it.
If an app may encode ids as it likes, a version that names the file and one that does not look alike to us. Holding it in both leaks from the second, and holding it in neither loses it from the first. So a fix needs a new call, by which the app names the file.

**Many strings.** A board with over 16,384 strings that look like ids used to crowd the real one out. The limit now counts only strings that have left the board, so the hashes stay in proportion to it. `so_it_does_among_thousands_of_strings_that_look_like_ids` has 40,000.
Beyond that a version still adds 256, and begins with those that pass the check of an attachment's id. Every id of release 0.7 does, and one other string in 1,021. With no limit, an app that rewrites 1,000 checksums an hour would add 150 MB a year to its snapshots, and fill its quota for good.
