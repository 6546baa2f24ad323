# A newcomer gets the names of earlier versions, and can ask for old titles

**Open.** A review of release 0.6 found both. The fixes below were worked through, and none was built.

**Names.** They are in the board's catalogue, which writers of 0.6 must fold to the same bytes. A name could be sealed under a key in the version's blob, which relays refuse to newcomers.
Listing would then fetch a chunk of each version and fail offline, and release 0.6 would show the ciphertext as the name.

**Titles.** A group's title is sealed in its change, and a newcomer has all earlier keys. Relays serve members the log of changes and the epochs whole, since hashes and signatures cover the sealed text.
A fix would seal each title under a key of its own, which only the present title's members are handed. A link's guest would need that with nobody online, so it takes new group rules. A space's further titles are ordinary deleted text, and are kept back.

**Tests.** `a_guest_gets_no_name_of_an_earlier_version` and `a_guest_that_asks_for_earlier_changes_gets_no_old_title` are expected to fail.

**A second look.** Relays could refuse a newcomer the log of changes, which is all that the second test asks for. That would end no leak, since the epochs carry the same changes, and a newcomer needs those for the keys of the board's records.
A title needs a key that is exported from its epoch and that no later key leads back to, and each add would have to seal the present title anew. A share cannot take names out of a catalogue either: of two entries the greater counts, and one with a name is the greater.
