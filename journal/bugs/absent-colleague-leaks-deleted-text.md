# A newcomer got deleted text while the other editor was offline

**Found by** a model tester of 230106d0. The text was in the guest's files, and the app showed it while the board loaded.

**Cause.** Relays hid records only under a snapshot that a second user had confirmed, and the add gave up on that after 3 s.

**Fix.** The sharer presents its snapshot, and relays start later members from it without a confirmation. It trims nothing.

**Test.** `no_add_waits_for_an_absent_writer_and_later_newcomers_gain_from_its_return` used to assert the leak. The others are in `snapshots::presenting`, and seeds excuse a slow add only until the feature is on.
In a browser, `nor does a deleted label while the other editor is offline, even for a moment` fails against relays of release 0.6.

**Cost.** See [presenting a snapshot](../presenting-snapshots.md#costs).
