# Two federations erased each other's objects

**Found by** a model tester, by reading. [A first fix](misread-answers-of-a-bucket.md) covered only new federations.

**How it showed.** An operator with one key in two federations of release 0.6 gave both one bucket URL. An hour later each had deleted the other's objects.

**Cause.** The folder is named after the key, and an object that no row names was taken for a stray.

**Fix.** A node deletes only strays of groups that it knows, which includes deleted ones. Renaming the folders would have meant copying every object during a rolling upgrade.

**Test.** `objects_of_another_federation_are_no_strays`.

**Cost.** Objects of a group that all five relays have forgotten, as after a restore, stay in the bucket. Nodes of 0.6 go on erasing until they are upgraded.
