# A restore overwrote later values that were on their way

**Found by** a model tester of 290c7358.

**How it showed.** In 13 of 23 runs, values that Bob set during Ann's restore were the version's again, and in no version.

**Cause.** Of two values for one key the higher client id wins, and the restore's was random.

**Fix.** A restore sets values under an id below 2^22. The SDK and the command line draw their ids above that. In the npm package the app's Yjs draws it, and lost once in 2,048. A smaller range would make it likelier that two restores at once draw one id, which is now one in four million.

So a provider gives a document with such an id a new one, which happens once in 1,024. Editors' bindings compare the document's id with the awareness's, so the awareness that is passed to the provider moves too. One that is not passed keeps the old id, and its editor may then show the user's own cursor as another's.

**What is left.** A value that was set before its document had a provider, or by release 0.6, has the id that Yjs drew. Yjs orders two values by their clients alone, and no id is below every other and also unique, so the restore cannot give way by itself.

**Test.** `a_value_that_crosses_a_restore_keeps_its_key` and `so_does_that_of_a_native_writer_with_the_lowest_id`. In the package, `a value outlasts a restore that it crosses, whichever id Yjs has drawn`. `a_value_with_any_client_id_outlasts_a_restore` is expected to fail.
