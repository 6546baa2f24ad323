# A repair waited for a removal that waited for the repair

In seed 171010432, at 3e3e241a, four relays, one of them a liar, lost power while a removal was proposed. A minute later the removal had two assents, and relays were still repairing.

**Cause.** A page carries the mark of a proposed removal while some relay is late to act on it. A node that has not yet seen the proposal drops such a page and waits. It did so by raising its claim's epoch to the proposal's.
From then on the claim looked like that of a peer which is an epoch ahead, and was held back until that epoch committed, even after the node had seen the proposal or it had lapsed.

**Fix.** The epoch that is waited for is kept beside the claim. After a second the topic is pulled again, and the new page's mark decides.

`a_repair_does_not_wait_for_a_removal_that_was_only_proposed` shows it.
