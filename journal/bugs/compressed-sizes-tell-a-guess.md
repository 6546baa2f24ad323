# A snapshot's size tells whether a guess matches a secret

**Narrowed, and open.** A review of release 0.6 found it. Text that repeats a secret compresses better, and relays see sizes.

**Change.** Snapshots and versions get random padding of up to a 32nd of their size, or 256 bytes if that is more. That costs 1.6% on average, and readers of 0.6 already skip padding.
One size then tells next to nothing: `one_size_does_not_tell_a_right_guess`. The least of a few hundred still does, so `nor_do_a_few_hundred_sizes` is expected to fail.

| Option | Against it |
|---|---|
| Round sizes up to fixed steps | Whoever places the text can first fill the board up to a step. |
| Compress each author's blocks apart | A member can be led to paste the guess beside its own secret, and a restore gives all text one author. |
| Do not compress | It ends the leak, and gives up all that [compression](../compression.md) gains. |

Large edits are not padded.
