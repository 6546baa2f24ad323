# A newcomer gets the names of earlier versions, and can ask for old titles

**Open.** A review of release 0.6 found both. One fix for titles was built and failed, as the last section says. The others were only worked through.

**Names.** They are in the board's catalogue, which writers of 0.6 must fold to the same bytes. A name could be sealed under a key in the version's blob, which relays refuse to newcomers.
Listing would then fetch a chunk of each version and fail offline, and release 0.6 would show the ciphertext as the name.

**Titles.** A group's title is sealed in its change, and a newcomer has all earlier keys. Relays serve members the log of changes and the epochs whole, since hashes and signatures cover the sealed text.
A fix would seal each title under a key of its own, which only the present title's members are handed. A link's guest would need that with nobody online, so it takes new group rules. A space's further titles are ordinary deleted text, and are kept back.

**Tests.** `a_guest_gets_no_name_of_an_earlier_version` and `a_guest_that_asks_for_earlier_changes_gets_no_old_title` are expected to fail.

**A second look.** Relays could refuse a newcomer the log of changes, which is all that the second test asks for. That would end no leak, since the epochs carry the same changes, and a newcomer needs those for the keys of the board's records.
A title needs a key that is exported from its epoch and that no later key leads back to, and each add would have to seal the present title anew. A share cannot take names out of a catalogue either: of two entries the greater counts, and one with a name is the greater.

**An attempt that failed.** With [the patch](names-and-titles-reach-newcomers.patch), relays refuse the log of changes, and also every epoch from before the user joined. The guest in the test is then sent no old title.
Two other tests failed. A newcomer needs those epochs to carry them to two relays that have missed its add, or its edits are not saved there: `a_member_saves_edits_at_two_relays_that_missed_its_add`.
A user who was removed and added again needs them to catch up: `a_user_removed_and_added_again_while_offline_reads_what_it_missed`. The second could be mended, and the first cannot, since an epoch is certified whole.
So titles need keys of their own, as above, or epochs must name a title only by its hash.
