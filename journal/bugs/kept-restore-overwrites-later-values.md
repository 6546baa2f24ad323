# A restore overwrote later values that were on their way

**Found by** a model tester of 290c7358.

**How it showed.** In 13 of 23 runs, values that Bob set during Ann's restore were the version's again, and in no version.

**Cause.** Of two values for one key the higher client id wins, and the restore's was random.

**Fix.** A restore sets values under an id below 2^22. The SDK and the command line draw their ids above that. In the npm package the app's Yjs draws it, and still loses once in 2,048. A smaller range would make it likelier that two restores at once draw one id, which is now one in four million.

The package could give an app's document a new id. That is not built, since an awareness that the app has made keeps the old one, and editors' bindings may compare the two.

**Test.** `a_value_that_crosses_a_restore_keeps_its_key` and `so_does_that_of_a_native_writer_with_the_lowest_id`. `a_value_with_any_client_id_outlasts_a_restore` is expected to fail.
