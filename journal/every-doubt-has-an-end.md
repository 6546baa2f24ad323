# Every doubt has an end

**The problem.** The brief says that edits continue without a majority. Release 0.8 made a remover's work wait until the device had proved that there was none, so each fault that nobody had foreseen stopped its edits. Model testers found five such faults, and the diagnosis said `saving` in all of them.

**The decision.** `Core::sealing_epoch` returns the epoch or an `Obstacle`. Sending, resending, presence and the diagnosis ask it. The remover's wait ends in one of three ways: two relays deny the majority, no majority gives a durable witness for 6 s, or a minute passes in which none of the device's changes ends.

| Question | Chosen | Not chosen |
|---|---|---|
| How long may a majority take? | 6 s, as 0.8 promised. | A review proposed 2.5 s. That would leak beside any disk that takes 2 s for a write. |
| How does the call reach a second relay? | Through the standby, or a connection that is dialled for it. | Moving the session, as 0.8 did. That struck sound relays, and the link makes no second move for 10 s after a failover. |
| Which second relay? | One whose owner is not said to be down. | Any at random. Its gateway first needs 2 s to give up on its own dead owner, so 3 of 40 first edits took 4.4 to 4.9 s. |
| Is there a last limit? | A minute, which starts again whenever one of the device's changes ends. | None, which leaves the next unforeseen fault a stall for good. Or 30 s, which a change on slow disks can take. |
| How does a device hear of a hung disk? | A new last field of the pong, `slow`. | `can_store: false` after 5 s. The save still took 5.7 s. Worse, a sync counts the relays that store, so it would have settled for three witnesses where a slow fourth had the word. |

**Wrong guesses.** We first skipped a call whenever the line might be full. A ping takes 100 ms to rule that out, so the first call was often a second late, and once four. It is now put off by those 100 ms.
We also kept a failed call failed when the link had only been cut off. That would have let work go for another second after the majority was back.

**Cost.** A waiting remover calls the roll every second, where it was every two. A removal that takes over a minute beside a majority no longer protects its author's later work. The minute is not stored, so a program that restarts sooner waits again.
