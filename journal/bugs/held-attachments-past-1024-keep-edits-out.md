# Held attachments past 1,024 kept edits out

**How it showed.** A model tester of 230106d0 found it. A version held 2,000 removed pictures, and the empty board took no large edit. A newcomer with changed code could also read the later ones.

**Cause.** Relays knew only the holds that fit a notice.

**Fix.** The snapshot's author lists the others beside its chunks, as for retired logs, and disclosures come in parts. Relays of release 0.6 store and ignore such a list, so it needs no feature. The notice's form is fixed and cannot bind the list, so it rests on one signer's word.

**Test.** `over_a_thousand_attachments_that_a_version_holds_keep_no_edit_out` in the simulator. `a_newcomer_gets_none_of_over_a_thousand_attachments_that_a_version_holds` has the leak.

**Cost.** About 13 bytes for each further hold in each snapshot. The limit is now 32,768 for a board, and both effects return beyond it.
