# Two stories opened a board's past to newcomers

**Cause.** There were three, and the first test showed only one.

- Relays hid nothing once a log had a branch, since a snapshot may follow another story than the one of that name.
- A snapshot does not replace one that has other names for the same stories, so both would be offered.
- A writer could not confirm a snapshot whose author's relay had other names, so the renewal before an add failed.

**Fix.** A relay finds a snapshot's heads in its logs by their hashes, and hides what lies before them, and any snapshot that they include. A confirmer renames the proposal's logs to its own before it compares.
Trimming by hash was rejected. It cannot be taken back, and peers accept a trimmed base only by name.

**A wrong turn.** At first a reader took any log whose start was one of the snapshot's heads as followed. A waiting record then kept its place under a name that meant another story, and counted under that story's fences.
`a_snapshots_waiting_record_does_not_count_under_the_fences_of_another_story` caught it. Such a start now decides the renaming.

**Tests.** `honest_relays_refuse_a_newcomer_on_a_board_of_which_one_has_told_two_stories` and `a_newcomer_reads_such_a_board_at_each_honest_relay_and_none_of_its_past`.
