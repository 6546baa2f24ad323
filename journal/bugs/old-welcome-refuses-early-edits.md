# An editor's first edits were refused for a role that it no longer had

**Found by** a model tester of 230106d0, by reading. The simulator then showed it.

**How it showed.** A user was added as a viewer and promoted. Its device made an edit before it had joined, and the edit was refused.

**Cause.** The device judged the edit by the role in its Welcome, before it had fetched the later epochs.

**Fix.** A viewer gives up no work while its relay offers newer epochs.

**Test.** `an_edit_from_before_joining_is_saved_though_the_welcome_is_older_than_the_promotion`.

**Cost.** A true refusal may come one fetch later.
