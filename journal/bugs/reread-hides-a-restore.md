# A reread hid that restored relays had lost an edit

**Found by** `an_author_publishes_again_what_restored_relays_lack`, when a change to consensus shifted its timing.

**How it showed.** All five relays were restored from backups. The author of a later edit synced, and did not publish it again, so a viewer was synced without it.

**Cause.** A device notices such a loss by comparing what it had confirmed with the answers of four witnesses. Only three answered its first round, since two were still catching up. That round's failure made it read the board again, which forgot what it had confirmed.

**Fix.** It reads again only after that comparison.

**Test.** The same script, which now meets a first round of three answers.
