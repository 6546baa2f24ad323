# A read of a range fetched chunks that nobody wanted

Some seeds could not read the last 300 kB of an attachment in a minute at 64 kbit/s. There were three causes, and each hid the next.

| Cause | Seeds | Chunks in its script | Fix |
|---|---|---|---|
| A reader asked for a whole page, even to get the first chunk for its size. | 160006279, 160031839, 160075911, 160080031 and 160090503, at c82da240 | 6, now 3 | A page is no larger than the chunks that are missing in a row. |
| An author that changed relay left the first chunk in a short log. Relays serve the longest first, and the reader guessed only for a chunk beyond as many as it had read. So it read through the long log. | 171000087 at 3e3e241a, and 172007383 and 172009383 at e75b7139 | 48, now 4 | It skips in each log as far as that log's known chunk suggests. |
| A fetch of the whole went in order, through the chunks that a range had brought. | Seven of those eight, once their range had come | Now only the missing 4 | It seeks the missing ones, as a reader does. |

Our first answer to the third only made the last page smaller. That fails when the range is in the middle of a log.
The second sought only if more chunks were held than the cursor had read. In 179237551, at 54684a78, the range had been read in order from a second log that repeated the first.

Chunks that have come and wait to be opened must not count as missing. Otherwise the reader would skip every later log, and ask for an empty page.

The scripts are in `streams.rs`. The [check was wrong too](attachment-checks-ignore-the-line.md), but the corrected one caught each of the three.

## An upload that came back to a relay

In seed 179643031, at 60a3a26c, a log's chunks were not consecutive, so a guess fell past its end. One empty page ended all guessing, and the reader went through the logs in order.
It now tries halfway between its last known chunk and that end, within the same eight guesses. In `a_range_of_an_upload_that_left_a_relay_and_came_back_costs_only_a_few_guesses`, two late chunks of 100 cost 8, where they cost all 100.

## Still open

Two seeds miss the range's limit at 64 kbit/s. None stalls. We did not raise the limit again.

- **179360975, at 647507ee.** About 70 kB of boards and witnesses share the line, which the check does not count as owed.
- **179486575, at 647507ee.** The attachment has four logs, and a liar withholds two pages.
