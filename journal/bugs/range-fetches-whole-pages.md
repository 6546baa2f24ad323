# A read of a range fetched chunks that nobody wanted

Five seeds of 100,000 could not read the last 300 kB of an attachment in a minute at 64 kbit/s: 160006279, 160031839, 160075911, 160080031 and 160090503, at c82da240.

**Cause.** A reader needs the first chunk for its size, and asked for a whole page to get it. With pages of 256 KiB that was five chunks and 35 s. With the default of 64 KiB the waste came later, since pages grow: a range of two chunks cost six, where three will do.
A later fetch of the whole likewise ran on into chunks that the range had brought. The same five seeds showed that once the first half was fixed.

**Fix.** A page is no larger than the chunks that are missing. That limit doubles with each page that misses, so an unordered log costs only a few more round trips. A fetch of the whole still goes in order, through any held chunks that lie before a missing one.

`a_range_costs_only_its_own_chunks_and_the_first` and `the_whole_after_its_end_costs_only_the_chunks_that_are_missing` show it. The five seeds still fail without the fix under the [corrected check](attachment-checks-ignore-the-line.md).
