# A link's guest on 0.6 read nothing beside an editor that was online

**Found by** a model tester, on the real programs, twice of twice. It came with 91beb382, and no release had it.

**How it showed.** With `safeguards` on and the admin away, an editor on 0.7 overwrites a value and runs `board watch`. A guest on 0.6 joins by the link. Its `board show` exited with 3 and gave no true reason, until the admin returned.

**Cause.** Relays hid the records behind the editor's unconfirmed snapshot, and release 0.6 starts from no such snapshot.

**Fix.** The [holding of a link's guests](../holding-a-links-guests.md#why-it-lost) was taken out. The patch still has the fault.

**Test.** None, since the mechanism is gone.
