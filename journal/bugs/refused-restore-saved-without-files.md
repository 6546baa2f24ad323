# A refused restore was saved without its files

**How it showed.** A model tester of 230106d0 found it. An editor applied the export of a refused restore. The state was `saved`, and viewers could not read the photo.

**Cause.** An export lacks the catalogue, and refused edits were dropped once the board had their other half.

**Fix.** Before they are dropped, their attachments are restored and disclosed again, as far as versions still hold them. They stay refused while the device may not write.

**Test.** `a_refused_restore_that_is_saved_later_brings_them_back` in the simulator.

**Cost.** None.
