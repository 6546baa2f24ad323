# A status that is true now

## The problem

"Synced" recorded that a sync had once ended in this session. Apps read it as "this board is current". In the simulator a reader on a slow line [lacked a saved paste for over a minute](bugs/synced-while-behind.md), knew that, and said synced.

## The options

| Option | Verdict |
|---|---|
| Clear the flag and sync again whenever the feed is behind. | Not built. A busy board is behind for a moment after many edits, and each sync costs five signatures. |
| Report `synced && !behind`. | Not built. It would flicker, and apps save or export at each `sync` event. It also misses a paste whose fragments come live and in order, since the feed is then never behind. |
| Count a single relay's claim. | Rejected. One liar could keep every board unsynced. The claim has its own field, and the calls that hand out a copy now fail on it. |
| Count what the own relay or two witnesses have named, once it has been missing for 2.5 s. | **Chosen.** It sends nothing, and 2.5 s is what a round already allows for delivery. |

A live paste was at first missed only at the next routine round. It now [starts a round itself](bugs/synced-while-a-paste-arrives.md).

## How fresh each action must be

| Action | Needs |
|---|---|
| `sync()`, `export()` | A round of witnesses that began after the call, or the sync that is still under way since the board was opened. |
| A restore | All that the own relay holds. |
| A timed renewal | A sync in this session, and a feed that is not behind. |
| An automatic version | A sync in this session. It keeps the board as its user saw it before an edit, so an older copy is right, and waiting would lose what that edit erases. |
