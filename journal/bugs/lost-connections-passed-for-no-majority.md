# A remover took lost connections for a lost majority

**Found by** seed 950008929 on commit 95d1099b, one of 13,000.

**How it showed.** A device sent an edit under the old key while its removal was being voted on, with all five relays up and none lying.

**Cause.** We had guessed that a resend bypassed the hold. It does not. The device had called for witnesses at 10.0, 12.0 and 14.0 s, through two relays. Its connection broke after each of the first two calls, and all five relays lost power twice. Three calls without a majority's answer let the work go at 16.1 s, 1.5 s after the last relay had returned.

**Fix.** A device that goes offline forgets its calls, as one that had slept already did. A move to another relay still keeps them.

**Cost.** Beside a cell without a majority, a device whose connection keeps breaking holds its edits for longer.

**Test.** `a_remover_takes_no_loss_of_its_connection_for_the_loss_of_a_majority` cuts the power of all five relays ten times in a row.
