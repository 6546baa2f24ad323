# A snapshot's size tells whether a guess matches a secret

**Fixed between authors, and open within one author's text.** A review of release 0.6 found it. Text that repeats a secret compresses better, and relays see sizes.

**First change.** Snapshots and versions get random padding of up to a 32nd of their size, or 256 bytes if that is more. That costs 1.6% on average, and readers of 0.6 already skip padding.
One size then tells next to nothing: `one_size_does_not_tell_a_right_guess`. The least of a few hundred still does.

**Second change.** Each Yjs client's blocks are compressed apart, by a full flush of the DEFLATE stream, which readers of 0.6 expand as before. Text that a bot or a form brings in can then match nothing that a person has typed.
The test is `a_guess_takes_the_same_room_whatever_another_author_has_written`.

**Cost.** These sizes are of 36,000 made-up shapes, with zlib at level 2 standing in for the product's library.

| Shapes by each client | All | 360 | 36 | 4 | 1 |
|---|---|---|---|---|---|
| Compressed size | 44% | 45% | 48% | 64% | 90% |

**What stays.** A member can be led to paste the guess beside its own secret, and a restore or an import gives much text one author. `nor_do_a_few_hundred_sizes` is expected to fail. Large edits are neither padded nor parted.

| Option | Against it |
|---|---|
| Round sizes up to fixed steps | Whoever places the text can first fill the board up to a step. |
| Code single bytes, and no repeats | Sizes still show which characters a secret has. |
| Do not compress | It ends the leak, and gives up all that [compression](../compression.md) gains. |
