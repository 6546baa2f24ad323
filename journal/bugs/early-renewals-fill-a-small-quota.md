# Open: early renewals fill a small quota

**Found by** a model tester of [the early renewals](link-used-soon-after-a-deletion.md). It is a regression of that fix, and loses nothing.

**How it showed.** With a link open, 25 overwrites of one byte on a board of 40 kB filled a quota of 400 kB. An attachment then waited.

**Cause.** Each pause after a deletion leads to a snapshot, which counts until its trim two minutes later. A device does not know its group's quota. Its credit is about 7 MB, so the default of 10 GiB is not affected.

**Why the fix stays.** The leak that it narrows takes only plain use under any quota, and cannot be taken back. We built no remedy, which would need relays to tell devices the quota.

**Test.** `early_renewals_leave_room_for_an_attachment_under_a_small_quota`, which is expected to fail.
