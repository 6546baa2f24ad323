# A store that ran out of room as it took a key did not open

A model tester found this before the release.

With 10 MiB of unsent attachments in a quota of 12 MiB, `open()` with a new `storageKey` rejected with `QuotaExceededError`. Chromium keeps [the file of a value that was read](../shredding-in-a-browser.md) for a while, so rewriting a row takes room.
The store was marked as encrypted by then, so it would not open without the key either. Each new try rewrote the finished rows first, and so needed the same room again.

A pass now skips the rows that are encrypted. If it runs out of room, the device starts on the partly encrypted store, since only sending its work frees any, and the client emits `error`. That event also reports a failed shredding, which was silent.

Tests: "a store that runs out of room as it takes a key still opens, says so and sends its work", `a_pass_that_was_cut_short_rewrites_no_row_twice` and `a_write_before_the_first_step_marks_the_store`.
