# `board set` took effect twice, and undid a later edit

**Found by** two model testers of [the fix for a former writer's older value](record-set-loses-to-former-writer.md), which had caused it.

**How it showed.** With two relays, and one large edit on the board, every `set` was saved and still exited with 3. Another member later read the value and replaced it. The first device's next command then put the old value back.
Every `unset` deleted its key and exited with 1.

**Causes.**

- A contested edit was saved and also postponed, and a postponed edit is made whatever the key holds by then.
- A waiting record whose update was in a blob made every key count as contested. So did a mere repeat of one that was merged already.
- The repeat within one command, for an edit that was no longer shown, could likewise undo what someone had written on seeing it.

**Fix.** One rule decides both repeats, from the Yjs ids of the key's values (`document/contest.rs`). An edit is made again only if it has lost to a value whose author had not seen it.
A postponed repeat also names the values that it may replace, so it spares any later one, and is harmless in a backup. That makes it safe for `unset`, which now exits with 3 as `set` does.
A waiting record's blob is downloaded, and merged records are left out.

A value that follows a deleted one looks the same whether or not its author saw the deletion. Its update tells them apart, since only an author who had not seen it deletes the old value again.

**Not chosen.**

- Postponing a contested edit without making it is simpler. But the contest may come to light only after the save, and two relays would no longer save the edit.
- Comparing values in place of ids would overwrite a member who had set the former writer's value again.

**Cost.** An unsynced command downloads a former writer's undecided large edits, and exits with 3 if that takes too long. It no longer builds a second document.

**Tests.** `a_large_edit_contests_only_its_own_keys_and_a_contested_edit_spares_later_values`, in `crates/tessellate/tests/end_to_end/unsaved_work.rs`, and those in `contest.rs`.
