# Two admins who shared a board at once presented snapshots without end

**Found by** seeds 560015049 and 560015830.

**How it showed.** Each admin uploaded a snapshot every 2 s or so, and neither add was ever signed. The writer that relays asked to confirm them was on a narrow line, and never finished one before the next came.

**Cause.** A notice names no log that its snapshot retires, so each admin had to take the other's snapshot for a stale one, and presented another. It then waited 3 s for a confirmation, and the other's next notice always came sooner.

**Fix.** A share's waits for a confirmation end at twice that time after the first began. The share still needs a snapshot that covers every deletion and every rival.

**Test.** `two_admins_share_a_board_with_retired_logs_at_once_while_nobody_confirms`.

**Cost.** A snapshot that replaces a raced one may be presented with less time for a second writer to check it.
