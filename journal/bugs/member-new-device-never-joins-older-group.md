# A new device never joined a group of over 64 epochs while it kept running

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** A member seated an editor's recovered or linked device, and the device stayed at `joining` until it was restarted.

**Cause.** A device had one guest, and used its proof to fetch the chapters of any Welcome. An editor's recovery key has no seat, so the relay refused.

**Fix.** `Guests` holds one guest for each way in: the oldest waiting invite link, the recovery keys and the link code. A Welcome's roster shows, without any chapter, whose seats it has.
Chapters are fetched with the device's own seat if that is among them, and otherwise with the guest's. One that proves dead ends alone, and the search starts over with any waiting sync kept.

With several Welcomes on their way, one may show a seat that it gives no key. Joining from it would have left the device locked out, and it would then have reset the group. A guest now takes only a Welcome that
seated it or that it can open, and the device leaves a waiting guest's Welcome to the guest.

Naming the seat in the relay's denial would be plainer than counting denials. It was left out, since one relay's word could not be believed at once anyway.

**Why the seeds missed it.** A seed has 60 steps, of which a quarter to two fifths are changes, so no group reached the 64 epochs that close a chapter. No seed used a recovery key.
The one script with chapters and a guest gave that guest a seat.

`keys_seeds.rs` now plays such groups. Its first form also missed this bug when it was put back, since it let any device wait until the end of the run.
It now fails as soon as one waits while a member is online, and 2 of its 40 seeds catch the bug. With the taking of keys from guests switched off, 2 of the first 24 fail.

**Test.** `a_member_seats_a_device_whose_secret_has_no_seat_in_an_old_group`.

**Cost.** A Welcome's roster is decoded again for each guest that waits, and when chapters are missing.
