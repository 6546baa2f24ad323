# Spaces in the app

The app showed only each group's first board, so nobody could try spaces, the trash or a purge without writing a program.

## What makes a group a space

Nothing in a group says that it is a space, and the app has to choose where its card leads.

| Option | Verdict |
|---|---|
| A mark in the browser's storage | It is missing on every other device, and for a space that the command line has made. |
| A mark in the title or in the first board | Other programs would show the first. The second needs every board opened to draw the list. |
| Every group is a space | It puts a page before each existing board, and changes where its links lead. |
| **A group is a space while it has a further board** | Chosen. It needs no format, and is true of other programs' groups. |

So "New space" makes one further board, and a space whose last further board is purged shows as a board again.
The list of groups must also follow each group's index. A space's invite link ends in `/space`, because a newcomer has no list yet when the app picks its page.

## Names

The app recorded members' names in each board's document. In a space, that would mark a board unread for everyone whenever a colleague first looked at it, and the space's page has no document.
So there each member puts its name in the list of members, which takes one commit. A detached board's group begins without names, and the app writes them into the board before it moves.
The cost is that a former member of a space shows as "Unnamed" beside its versions.

## A detached board that is open

The package can move an open document to the new board. The app shows a link instead, because replacing the editor would take the focus from someone who is typing. The device carries edits to the old copy over by itself.

## Times

These are from Chromium and five debug relays on loopback, on 32 cores with a load average of over 200, so they show only that nothing grows badly. The page draws 200 cards at first. Ranges are of three runs, and the rest are of one.

| Seconds | 10 boards | 9,990 boards |
|---|---|---|
| From a link to the list | 2.1 | 1.1 |
| From a reload to the list | 1.6 to 2.6 | 2.0 |
| Putting a board in the trash | 0.2 to 0.5 | 0.4 to 0.7 |
| Purging three | 0.9 | 0.6 |
| Opening a board | 2.0 | 2.5 |

With 200 single boards, a reload showed them in 1.1 to 1.3 s, and one then opened in 1.2 to 1.9 s. What following their indexes costs relays was not measured.

## Found on the way

- Every card of a space had one colour, since the colour came from the start of the id.
- A purged board that was open said "Saved".
- The indicator showed "Saving…" after 2 of 12 reloads with no edit, which failed a test with or without spaces. A provider is `saving` until the device has compared its document, and on a busy machine the sync came first. That now counts as loading, and 30 of 30 reloads were right.
