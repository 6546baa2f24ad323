# The seeds' checks of attachments asked more than a line can carry

When one seed in eight got attachments of 900 kB, two checks kept limits that were made for small ones. That failed 27 seeds of 100,000 at c82da240. We counted each blob's bytes in all their traces.

- **The last upload, 22 seeds,** such as 160020399 and 160002903. The check waited for earlier uploads only on the first board, only as long as one takes, and then went on regardless.
  In each seed between 113 and 1,892 kB of earlier attachments went up beside the one that was measured. No blob's chunks came to more than its size.
- **Fetching the whole, 5 seeds,** such as 160019679. The latecomer had 60 s for 541 kB, which need 68 s at 64 kbit/s. It got a chunk every 7 s, and none twice.

**Fix.** A transfer has a minute, as before. Where the line needs more, it has the line's time for the bytes that are owed, a quarter more, and 15 s. Sound transfers take 5 to 20% more than their bytes alone.
For downloads that changes only lines of 64 kbit/s, where the rest after the range has 99 s. The range has 71 s. We tried a minute for it, but in 179312591 and 179360975, at 54684a78, the latecomer also read a board meanwhile, and no chunk came twice.
If its author has left several logs, the range is owed a page for each further log, since only that shows which chunks the log has.
It is also owed one if a relay still lies. In 172094407 the liar spoiled the last page after 52 s, and the line could not bring that again in time. Earlier uploads must now end within their limit, which nothing required before. The last upload's limits are unchanged.

A first try allowed a range the time for a whole first page. That would have hidden [a real bug](range-fetches-whole-pages.md).
