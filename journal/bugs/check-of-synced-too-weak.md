# The simulator owed a sync less than the guarantees do

**Found by** a model reviewer. The check owed only the edits that a majority had held, where a sync is promised every saved edit if four sound relays answer.

**Fix.** It now also owes an edit if a sound relay that held it has answered, or if so many held it that the device had to hear one. It counts a witness when that reaches the device, and not when it is sent.

**What it found.** None of 5,100 fresh seeds from 9,220,000 on failed. With a device that settles for three witnesses, the check fails in several scripts. Working out the rule showed one case that the promise included and no design can meet. One signer is faulty, and the other names the edit and delivers it to nobody.
That looks just like a liar which names records that do not exist, so the guarantees now list it. `a_sync_waits_only_so_long_for_what_a_fifth_relay_alone_names` plays it.

**A lead that came to nothing.** A device gives up word of an epoch after twelve fetches, and we suspected that it then calls itself synced without the edits of that epoch. It does not, because witnesses that are in a later epoch never count.
`a_board_is_not_synced_however_long_its_relay_hides_the_epoch_of_a_saved_edit` shows that. It could happen when no relay had the epoch, after all five were restored. [Such an edit is no longer sent](fixcore-carry-with-one-node-down.md).

**Cost.** The simulator decodes each frame to a device once more.
