# A trim ends the week in which a removed device can fetch what a power cut took

**Open.** A model tester of 0.8.0 found it on the real programs, in 3 of 3 runs, with a file system that was shut down without a flush.

**How it showed.** A reader showed ten edits, lost power and was removed. The board got a snapshot, and the trimmed records were erased, which by default takes a day. The reader's export then had none of the ten. The group lost nothing.

**Cause.** A relay [remembers for a week what it last sent](power-cut-takes-a-shown-edit.md), but nothing keeps those records, and a removed device gets no snapshot. A device that only reads leaves its writes to the system, which takes about 30 s on Linux.

**Fix and test.** There is neither yet. A device could sync its store within seconds of showing edits, which would bound the loss.
