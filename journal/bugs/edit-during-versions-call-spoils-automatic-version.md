# An edit during `versions()` got into the automatic version

**How it showed.** A model tester of 230106d0 found it. A text that was deleted while the list was being read was in no version.

**Cause.** The call syncs afresh, and a board in the midst of a sync was taken for an offline one, which is copied after the edit.

**Fix.** A board remembers the epoch of its last sync for as long as it has a connection, and is copied under that.

**Test.** `an_edit_in_the_midst_of_a_fresh_sync_is_not_in_the_automatic_version` in the simulator.

**Cost.** None.
