# Late or lost

## The problem

The whole peak on 0.7 ended with 34,627 violations, nearly all of devices that were behind. The relays were not read afterwards, so the run could not show that nothing was lost.

## Who reads

| Option | Verdict |
|---|---|
| Wait longer for the same devices | It shows nothing if they never catch up, and an author can send a lost edit again meanwhile. |
| Add a newcomer, as the audit does | A full admin first makes a snapshot from its own copy. The newcomer then reads what the admin had, and not what the relays kept. |
| Read the stores' files | That cannot tell whether a user could decrypt them, and ties the lab to one release's format. |
| **Start from the creator's recovery key** | Chosen. The guarantees say that it reads every saved edit with nobody else online, so the team is silenced first. |

Only the last was built. A majority may lack an edit that the other two have yet to pass on, so a reader that lacks something syncs again each second until its time is up.

A third answer proved necessary. A reader that is never synced shows nothing, so its board is *unread* and is not counted as late.
Forks, leaks and boards that differ with nothing on its way get no fate, since waiting would not mend them. They and lost boards are listed before late ones, because the list holds only 100.

## Does it tell them apart?

| Run | Late | Lost | Unread |
|---|---|---|---|
| `tests/late.toml`: readers on a narrow link, and no drain | 2 | 0 | 0 |
| `tests/lost.toml`: edits saved at two relays that are cut off, and then wiped | 0 | 1 | 0 |
| All five relays dead for the last 6 s, and no drain. It had 106 teams, with habits, guests, a group of many boards and a burst. | 211 | 0 | 0 |

The first two are tests. Both have viewers that lack saved edits, which is all that a report said before. The third was played once, to look for false losses.

## What it costs

A run with violations takes up to another `drain_s`, and at least 30 s if a board is lost. On many machines the hosts cannot know that a run was clean, so they always stay that much longer. Their figures are written when the last phase ends.
A loss that no device noticed is still found only by the audit's newcomers.
