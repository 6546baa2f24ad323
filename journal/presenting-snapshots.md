# Presenting a snapshot, so that secrecy fails closed

## The problem

An add waited for a renewal, and went ahead whatever came of it. Model testers showed five ordinary ways to run that wait out: an absent editor, an outage, an upload, an old quota refusal, and an editor who used only the first board.
Taking the deadlines away is easy, but relays hid records only under a snapshot that a second user had confirmed. An absent editor would then have blocked every share.

## Options

| Option | Verdict |
|---|---|
| Wait for the second writer. | One colleague on holiday blocks all sharing. |
| Let an admin confirm alone before a share. | The smallest change. But one wrong fold would trim the absent writer's work, and be erased a day later. |
| The add names heads, and relays hold the newcomer until a snapshot covers them. | An add has room for 32 boards of 10,000, and it needs new group rules. A sharer that goes offline after the add would leave the newcomer with nothing to read. |
| The sharer *presents* its snapshot in the board's log, and signs the add once three relays hold that. | Built. Rows and messages keep their forms, and the add already names such a snapshot for relays that lag. |

Only an admin may present. An editor could otherwise name an old epoch, and have relays show its snapshot to members who were there all along. An admin can already do worse, by demoting everyone.

## What followed from it

- A newcomer that folds from the presented snapshot repeats its mistakes. So while an earlier writer remains, one such writer must sign each snapshot.
- When that writer returns, it may confirm a later snapshot than the presented one. That trim inherits the presented one's epoch, or the newcomer could read the retained records.
- A relay that is refilled after the presenter has left cannot see that it was an admin. Relays therefore endorse a presentation, under another digest than a confirmation.
- Changes of links go out in order, so revoking an old link would have waited for a new one's snapshot, now without a limit. It goes ahead.
- A sharer that lacks a key which a reset has skipped never syncs. It shares if it knows of no deletion, since two scripts showed that the add may be what brings the key back.

## Keeping it hidden

At first each presented snapshot hid its own records, for as long as it was listed. Three things took one off the list: the limit of 64, a new round, and a replacement that a refilled relay never saw. The rest filled the quota.

| Option | Verdict |
|---|---|
| A row of its own for what is hidden from whom | Peers would need a new message and proof for it. The notice and its endorsements are that proof already. |
| Hide every record from before a user's joining that any snapshot covers | It needs no memory. But a member who joined without a renewal could never undo a wrong snapshot. |
| Keep every presented snapshot, outside the quota | The disk has no bound then. |
| The replacing snapshot takes over the users, and the earliest notice stays as proof | Built. A board has one presented blob, and two notices matter. |

So a newcomer may have to load a later presented snapshot, and trusts an admin for that too until an earlier writer confirms. A device therefore no longer compares a presentation's epoch with its own joining.
A replaced blob waits out the grace period, since a confirmation of it may be on its way. A relay that has freed it takes no such confirmation, and keeps the records.

## Wrong guesses and numbers

All times are simulated. Each share now begins with a fresh sync. Run before the fold, that took an add with one failed relay to 2.24 s, against a limit of 2.2 s.
Starting the fold beside the sync gave only 2.22 s, since the fold waited for the sync's 0.7 s of patience with the fifth witness. That witness matters only against a liar, so this sync does without it.

A space of 80 boards with an absent writer took over 15 s when four boards were presented at a time. After the first unconfirmed board the share now waits for no confirmation, and takes 16 at a time.

## Costs

- Every add and link needs a majority before it is signed, and costs a round of witnesses and a question for the group's boards. An admin downloads each board that it has never opened.
- A board whose fold cannot succeed cannot be shared while it has deleted content.
- A board is not trimmed while its only earlier second writer stays away, although newcomers write, [even once its group is full](bugs/full-group-trims-on-one-users-word.md). Making that writer a viewer ends it.
- A newcomer trusts its inviter for the board's past. One with release 0.6 reads nothing until the snapshot is confirmed.

## What still fails open

- Seeds 27 and 120 stalled an add for a minute, since a liar's stories kept each fold from ending. A board with such stories keeps the old limit of 10 s. Its liar could hand out the records anyway.
- Until the feature is on, nothing is presented: a relay that went back to release 0.6 would find no room in its row for the confirmation. An absent writer then still leaks, and the seeds excuse that alone.
- A removal never waits. An add or a link that it would overtake is refused, so that [no longer fails open](bugs/add-before-removal-skips-renewal.md).
