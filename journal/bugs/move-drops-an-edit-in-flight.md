# A move for a stuck download delays an edit

**How it showed.** `edits_are_as_quick_while_every_bucket_hangs_and_a_reader_waits_for_one` failed after an unrelated change had shifted its timing. One edit took over 200 ms.

**Cause.** After a minute of refused fetches the device left its relay, 44 ms after it had sent an edit there. It lost the receipts, and sent the edit again to a relay that was further away.

**Fix.** A relay that is stuck, but has only just saved an edit, is left once the next one is saved, or after a moment.
