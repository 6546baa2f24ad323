# One relay could make a device drop a blob and call it saved

**Found by** a model tester, with a proxy that changed one relay's answers.

**How it showed.** An honest relay refused an attachment for the quota, and the next said that it had freed it. The device dropped the upload and said `saved`. A large edit was saved without its blob.

**Cause.** A blob is given up when two relays say that they have freed it. They were counted in the same set as relays that refuse for other reasons.

**Fix.** They have a set of their own.

**Test.** `blobs::nor_does_it_when_other_relays_refuse_the_blob_for_another_reason`.

**Cost.** None.
