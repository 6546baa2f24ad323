# After another program's restore, Undo doubled words that the app had restored

**Found by** a model tester, in the real app, four times of four. It came with [a fix](undo-doubles-anothers-restore.md) in 6ef1455e, and no release had it.

**How it showed.** The notes say "see you Friday" in a version. Ann deletes "Friday", a program in Node.js restores the version, and a second version is saved. Bob deletes "Friday", Ann restores the second version in the app, and Bob presses Undo. Both then had "see you FridayFriday".

**Cause.** A page looks over another program's restore only at the next Undo. It then took copies that were made after that restore for ones that it had reused.

**Fix.** Later copies of that restore's own letters are left out.

**Test.** `nor what the app has restored after that`.
