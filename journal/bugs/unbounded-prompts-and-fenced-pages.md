# Two new requests had no bounds

A model tester found both by reading. No release had them.

- Each prompt from a member made its relay send all of the board's heads to four peers, on the lane that edits use. A thousand small requests became four thousand lists. A peer is now prompted about a board once in 100 ms.
- The answer to a question about fenced edits repeated the asker's list of logs, however long that was, even to a stranger. A list far longer than the board's own is now refused.

**Tests.** `a_members_flood_is_passed_on_once_and_a_strangers_not_at_all` and `a_question_about_fenced_edits_in_countless_logs_is_refused`.
