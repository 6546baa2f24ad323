# A power cut can take an edit that a device has shown

**Found by** the audit of 1d3264e, for a killed process. That was [fixed](../storing-what-is-shown.md), also [in Node.js](client-node-kill-loses-shown.md). The rest was listed under what cannot hold, until a model reviewer pointed out that its reason is a cost.

**How it shows.** A device shows another member's edit, and loses power before its disk has synced. A killed browser is the same. It would read the edit again, but it is removed first, so its last copy lacks it. Members and relays keep the edit.

| Option | Verdict |
|---|---|
| Show an edit only once it is durable | Every edit would wait for each reader's disk. The core merges and shows in one step, so it would need a queue of updates that are stored and not yet shown, which own edits and syncs must respect. |
| Let a removed device read up to its removal | It would also get edits that it never had, and so would the thief of a store. That weakens removal to mend a copy. |

Neither was built. The first is the right one, but it changes the path of every edit, and we judged that risk to be worse than the bug.

**Test.** `a_reader_that_loses_power_and_is_removed_keeps_what_it_has_shown` is expected to fail.
