# Under a small quota, a paste that does not fit kept out every edit

[A reserve](#the-fix) has fixed this. The attempts before it come first.

Full fragments may take a group a sixteenth past its quota, and other edits an eighth. Under a quota of 400 kB a paste takes it 280 kB past, where the eighth is 50 kB. We found three causes, and [a patch](paste-fills-a-small-quota.patch) removes them.

| Cause | Bytes | In the patch |
|---|---|---|
| A board's bytes are counted in steps of 256 KiB until the group is full. | 148 kB | The step is at most a 64th of the quota, and at least 16 KiB. |
| The fragment that crosses the quota is taken whole. | 45 kB | Past the quota, a fragment's own size counts. Other edits have a sixteenth from where the group was found full, if that is within 80 KiB. |
| A trim writes records off at their average size. So the snapshot's two notices each go on counting as most of a fragment. | 86 kB | If under 16 KiB of records are left, the trim measures them. |

**Why the patch is not in.** With it the script passed under quotas of 100 kB, 400 kB, 1 MiB and 3 MiB. After small changes it failed at 100 kB: one more fragment was stored after the trim.
Another relay had counted less than the author's, and probably took it. We did not trace why. While an eighth of the quota is about one fragment, any such difference uses up the room, so the patch only makes the fault rarer.

A cure probably needs a relay to refuse a paste by its whole size at the first fragment, as it does a snapshot. Fragments do not tell relays that size.
That would also cover a paste of under 768 KiB, whose fragments are smaller and count as ordinary edits.

Finer steps for blobs too broke two scripts, which put attachments past the quota while the count lags.

## Two more tries

| Try | Outcome |
|---|---|
| The patch, with every record of over 8 KiB taken for a fragment | The paste still took all room. |
| A reserve of a sixteenth for small edits, which counts what those have drawn and not what the group holds | The script passed under all four quotas, since no miscount matters to it. |

Both failed `a_group_that_filled_up_while_its_second_writer_was_away_is_trimmed_when_that_returns` and `so_does_one_whose_edits_of_many_closed_boards_wait_for_room`. Those require that a group which has overshot a small quota refuses a small edit, and the reserve does not tell that group from one that a paste has filled.

## The fix

In both of those scripts, the small edit came from the very device that had filled the group. Such a device should not get the reserve: what it sends behind a refused edit cannot be saved, and would use up the others' room.
So the reserve is in, and is closed to a device once one of its edits of 8 KiB or more has found no room. Both end when the group is under its quota again. The two scripts pass unchanged.

**Tests.** `so_does_one_under_a_small_quota`, now under four quotas, and `so_does_a_paste_with_small_fragments`.

**Cost.** While a group is full, each submission reads one more row, and writes it until the reserve is spent. Each relay keeps its own reserve, so together they may take five sixteenths, but never over 1 MiB past the eighth.

## Snapshots closed the reserve

A model tester of 4e2fea6b found every keystroke refused for two to four minutes under a quota of 4 MB, on the real programs.

| Case | Cause | Fix |
|---|---|---|
| Beside a paste that does not fit | Relays ask a full group for snapshots. All but the last count until their trim, and took the group over 1 MiB past the eighth. | The reserve now stays open as far as snapshots may take a group. What it gives out is bounded as before. |
| In a group that was only 90% full | A trim wrote a large value off at the average size of all records, which later keystrokes had made small. | A trim measures the records that stay, by reading up to 1 MiB of them. |

`keystrokes_are_saved_while_a_full_groups_snapshots_await_their_trim` and the test after it show them.

## The author could not undo it

After a change of timing, `so_does_one_under_a_small_quota` failed under 100 kB, in a group that was founded alone. The edit that undid the paste was not saved in five minutes. For a while that case was a test of its own, and expected to fail.

| Cause | Fix |
|---|---|
| The other member took two snapshots of 280 kB each, with the paste's first fragments. They used up the room for deletions, and the author confirmed neither while its backlog waited. | Unconfirmed snapshots no longer count against anyone's deletion. That used to hold only for an admin's share. Deletions get no more than if they had come before those snapshots. |
| The author's passes began with a fragment of 49 kB that was saved, and lacked only its third receipt. That used up the 801 bytes which the pass had claimed to free, so the deletion behind it went without the claim. | While a relay refuses the backlog for the quota, the device does not send it again what is saved and that relay has signed for. |

**Tests.** The case is back in `so_does_one_under_a_small_quota`, which is as it was before the split. The script also passed at seeds 1 to 8, under 100 kB and 180 kB, in both ways of founding. We did not try each half of the fix alone, or the real programs.

**Cost.** An editor's deletions can now take a group as far as an admin's could. In a full group, a saved record may get its third receipt only once the backlog moves. Relays copy it meanwhile.
