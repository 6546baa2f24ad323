# One relay's refusal kept a device's edits unsent

A model tester of 6dba9c2 found it while testing what the programs report.

**How it showed.** With `subscriptions_per_session = 0` at the nearest relay, every command ran out of time and named no cause.

**Cause.** A device left a relay after eight refusals, however long each made it wait. A test of ten refusals against five kinds of request found 23 pairs that held a device up. Refused witnesses and "too fast" never counted at all, and one relay's word was enough to give up most records.

**Fix.** Each request adds up how long refusals have put it off, and at 6 s the device tries another relay. A refusal that would be final needs a second relay, for every topic, and their word stands for five minutes. So a group that is really full costs one move in that time. A subscription that is refused for a quota is reported.

**Test.** `crates/sim/tests/edits/refusing.rs`.

**Cost.** A real refusal is final one move later.

## An epoch that does not exist

A relay that named one still held up edits for about 20 s. A device seals nothing while it has word of a newer epoch, which may be a removal, and it asked three relays in turn before it gave up.

**Fix.** It leaves a relay that has not delivered its own epoch after three requests. From the fourth on it also asks all five for witnesses, and edits go on once a majority has signed that it has nothing newer.
A real epoch has by then had the 2 s for which relays withhold one. `an_epoch_that_does_not_exist_holds_up_edits_only_briefly` shows it.

**Wrong guess.** The first version gave the rumour up altogether on those witnesses. `a_reader_is_not_synced_while_it_fetches_the_epoch_of_a_saved_edit` then found a board synced without a saved edit, which was sealed in an epoch that only one relay had learnt. So a sync still waits as long as before.

**Cost.** A liar that names an epoch and then says nothing is left after 7 s.
