# A member that was added again was told that it was none, when a cut healed during its sync

Found by a model tester, in the part that checks the record of requests.

**How it showed.** Bob was removed and added again while two relays were down. He began `board show` with only those two in reach, and the majority came back. The command failed as "not a member", and the next one worked.

**Cause.** A device that learnt of its removal looked for a new seat only while a sync of the epochs was open. The stale relay had ended that one, while the app still waited for the board.

**Fix.** It looks whenever the app has asked to sync that group since the store was opened. Looking after every removal was tried first. It needs no flag, but makes every removed device ask relays four times and request a seat.

**Test.** `a_device_that_hears_of_its_removal_late_is_not_in_step_before_it_has_looked_for_a_new_seat`.

**Cost.** A sync that meets a real removal fails only after that search, as it already did when the relay was up to date.
