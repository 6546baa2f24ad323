# Spaces on devices

**The problem.** A device subscribed to every closed board, and asked two witnesses about each every ten minutes. With 10,000 boards in a group that is a round trip every 60 ms for an idle member.
Its epochs, its wait before leaving and its renewal before an add also knew only a group's first board. [The ids](board-ids.md) were ready.

## Listening

| Option | Cost | Outcome |
|---|---|---|
| Every group moves to `Topic::Group` | A second subscription for each open board, and a signed answer before any news, for users who have no space | Not built |
| The first board keeps its subscription, and a space adds one to the group | Two subscriptions for each space, whatever its size | Chosen |

A group becomes a space on a device when that device uses a further board or shows the list. Nothing is committed, so two members can differ, and all 640 existing scripts of edits passed unchanged.

A closed board used to cost one hint until it was opened. A group's hint must be armed again, or a second board's edit would go unheard. So the wait between questions doubles from 250 ms to 8 s while hints keep coming.

## Unread marks

The first wire form had each board's heads in the list. At 43 bytes a log, 2,000 boards would have taken 130 to 470 kB from each relay, where keys and dates take 44 kB.
Heads matter only for boards that the device stores, so it asks the listing relay for a witness of those, and the existing peek judges the answer. A board that it has never read is unread for free.

A relay lists an edit only once, where a first board's heads come with every subscription. That broke three things that had been harmless:

- A restart between the list and the witness. The board's row now names the relays whose word is unchecked, and is stored with the mark.
- Opening an unread board offline, which cleared its mark. Opening now makes it unchecked again.
- A relay's refusal of the peek, which ended it. It is now repeated, and counts against the relay.

What a peek cannot settle is [read in the background](bugs/retired-logs-are-news.md). Keeping a board current is that same reading without the peek, so it needed no second way to sync.

## The index

The core has no Yjs library in a browser, only its own reader and writer of updates. The obvious index is a map from a board's key to its title.
But a replaced value names only its predecessor, so finding its key means following chains, which the core does in a pass over the whole board for each key. That is quadratic.

So each title has a map key of its own, and holds the board's key and a date. A renaming deletes the entries that it has seen, and the latest of the rest counts. One pass reads them all, and a wrong clock cannot make a title permanent.
The deletion is ordinary residue, so an old title is kept from a hire like any deleted text.

A board that only relays list could be a liar's invention. We first meant to believe two relays, but a liar can have honest ones copy a made-up board. So the device fetches a kilobyte and looks for a writer's signature.
Subdocuments have no title, and would all be fetched in that way. Their keys begin with the byte 255, which no listed board's does.

## Renewals before a hire

For a first board, the sharer opens it if it has ever stored it. The founder of 2,000 boards cannot do that at each hire.
It asks for news, and opens those that have known residue, are open or are unread, four at a time. An admin with many unread boards therefore still waits, up to the 10 s that bound any share. That is not measured.

## Measurements

`web/scripts/bench spaces` ran in Node.js 20 against five development-build relays on loopback. The machine had 32 cores and a load of about 120, so the times are upper bounds.
There were 200 people, of whom only the admin and the hire were online, and 2,000 boards of 4.5 kB. The admin had made them all, and none had deleted content.

| What | Target | Three runs |
|---|---|---|
| A hire is added, lists every board and reads one | 2 s, 1.5 MB | 546, 464 and 468 ms, with 320 to 364 kB |
| A dismissal, until the leaver's open board is shut | 1 s | 181, 123 and 127 ms |
| A second device is linked, lists every board and reads one | 2 s | 1,008, 862 and 988 ms |
| One page of a workspace of 1,000, with the join | 250 kB | 125 to 127 kB |

With `PEOPLE=2000 BOARDS=10000` and a load of 150 to 210, where each may take five times as long, a hire took 1.7, 4.0 and 3.0 s with 2.0 MB. A dismissal took 1.9, 4.1 and 1.1 s, and a second device 4.7, 6.5 and 4.7 s.
Making and saving those boards, 50 at a time, took 112 s.

The worst gap lay outside that table. Making and saving 1,000 subdocuments at once took 37 to 41 s in three runs.
We guessed the provider's loop over its subdocuments, which was only 4 s of it. A profile of the worker showed the rest: it loaded one board a turn, and after each turn asked the core for the status of every open board.

Now it loads up to 256 waiting boards together. With over 32 open, it looks at the quiet ones for at most a sixth of its time. And a provider does not look at all its subdocuments while the slowest has not moved.
The three were measured only together, at 6.8 s with a load of 60 and 9.3 s with one of over 150.
