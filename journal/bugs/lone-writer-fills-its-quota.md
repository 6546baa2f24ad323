# A board whose other writers all stay away fills its quota

A review of release 0.6 found it. [A later decision](../trimming-without-absent-colleagues.md) has fixed it for colleagues who are away for over a week, and this is what had been weighed before.

**Cause.** Relays trim nothing on one user's word while another may write. With bounded storage, the lone writer must then stop in the end. An admin ends that by making the absent writers viewers.

| Option | Against it |
|---|---|
| In a full group, let the author confirm alone. | Any editor can fill a group, and could then erase the others' work while they are away for a day. |
| Trim on its word, and keep the records until a second user confirms. | That is the same storage under another name. |
| Let it confirm alone if no other user has ever edited the board. | It destroys nobody's work. But a relay knows a first board's authors only by reading all its records, and a refilled one knows none from before a trim. It would not help the test's board, on which the colleague has written once. |
| Erase only the lone writer's own records, and keep the others' with the last snapshot that two users signed. | This keeps every promise. But a log is trimmed only from its start, so those records need a store of their own, which repair, moves and a new round must all learn. |

None was built.

**Test.** `a_writer_whose_colleagues_never_connect_goes_on_saving`.
