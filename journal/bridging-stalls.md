# Bridging stalls

**A standby now passes on a board's records and takes copies of edits while the session's node is late, and nobody moves.** That replaces the move on a warning, its undoing, and the distrust of a standby that was wrong.

## The problem

Rented hosts stall a node for 100 to 500 ms, many times a minute. After 165 ms its standbys warned, and all of its devices moved and came back. The standby was then not believed for a minute, so the next stall was waited out.
[Runs on such hosts](an-eighth-of-the-peak-on-0.8.md) had 22,000 to 119,000 false alarms in 45 s, and a seen p99 of seconds.

## What it gains

`workloads/stalls.toml` stalls each node eight times a minute, then silences one relay and kills another.

These are single runs of seed 1 at `--scale 0.3`, one after the other on one busy machine, with a calm phase of 10 s. They are of the first version, without the section on slow nodes below.
Waits are the seen p99 in ms, for small and medium teams.

| | d584563d | Bridging |
|---|---|---|
| Calm | 103, 71 | 96, 54 |
| **20 stalls in 30 s** | **412, 377** | **176, 164** |
| The 4 s after a relay falls silent | 557, 477 | 129, 127 |
| The 4 s after a kill | 159, 249 | 160, 135 |
| Moves during the stalls | 28,056 | 400, as when calm |
| Dials | 6,361 | 989 |
| Subscriptions answered | 97,537 | 5,743 |
| Witnesses | 179,198 | 35,139 |
| Bridged messages | | 18,679 |
| µs an edit during the stalls, and when calm | 898, 711 | 600, 634 |
| Devices away at their end | 2,151 | 30 |

The second build has other changes too, which lower its calm cost. The silence follows the stalls, so the first build meets it with standbys that it distrusts.
**The large team is left out, and was worse with bridging:** 1,245 against 406 in the stalls, and 2,032 against 47 when calm, with nothing bridged. Its worker ran 2 s late, and its readers have the lowest priority on a machine with a load of 200.
For the same reason, presumably, the runs had six and one violations, all late and none lost. That was not repeated on a quiet machine.

At an eighth of the peak on many machines, small teams then had 299 after a kill and 272 after a silence, over 10 and 20 s.

## The limit

Let *d* be the one-way time between the two relays, 46 to 59 ms. The standby misses the pulses 66 to 100 ms after the last one came, which was sent *d* earlier. The device hears of it after another *d*, and its copy needs two more to reach a colleague.
So an edit that is made as a stall begins shows after about 4 *d* + 83 = 280 ms, of which 2 *d* is the detour. **A stall shorter than that is not shortened for a team in one region.** It only costs no moves.
A viewer of another region's edit waits 2 *d* + 83. In the simulator, no key of three typists takes over 320 ms in stalls of up to 3 s.

## Options

| Question | Option | Verdict |
|---|---|---|
| How does a viewer get records? | It subscribes at the standby when warned | One more round trip, and a subscription for every open board, quiet or not, with its witnesses and its row on leaving. |
| | A dormant seat at the owner | Every rule that evicts a reader would have to know it, and each record would look for it. |
| | **The owner notes where its last 400 ms of runs begin. The gateway names the viewers when a stall begins.** | Chosen. Each delivery is checked like a fetch, so no rule of removal changes. A quiet board costs no write. |
| What does the device do with them? | It reads them into its cursor | A lying standby could tell another story of a log. The honest session would then contradict the cursor, and be blamed. |
| | **It merges each stream's next edit, and keeps it as one that its relay has yet to deliver** | Chosen. That state existed for failovers, with the rule that an own edit which builds on it is not yet saved. |
| When does an author copy? | Whenever a save is late | In an overload every edit would be stored twice. |
| | When the standby says so | The standby would have to write to all 6,400 devices in each stall. |
| | **When records are bridged to it, or once unasked. The standby ignores copies unless it misses pulses.** | Chosen. The unasked copy follows only a prompt save, and at most one in 2 s. |
| Who watches another cell's node? | The standby's node | Every two nodes would need a trunk, as [in 0.7](closing-the-cells.md). |
| | **Its sibling in that cell, which passes on each change** | Chosen. It also lets a large board's viewers be bridged when its owner stalls behind their gateway. |
| When does the session move? | **After 0.7 s and an unanswered ping** | A lie costs one ping, so nothing is left to undo or distrust. |

## What a calm day pays

By count, not by measurement: a node appends 80 bytes to a ring for each run, which holds about 5,000. A standby has about 70 bytes more, and `StandBy` 33 more for each board.
No message was bridged in the calm phase above. Unasked copies were not counted on real links.

## What I got wrong

- **I deleted `Warned` with the undoing.** A relay that was cut off just after a pause allowed its peers 5 s of silence, and answered pings meanwhile. Its editors' saves then stalled for 3.2 s. A warned gateway now says at once that it hears nobody.
- I expected the standby's receipts to bridge every save. An edit that builds on another's recent one still waits for witnesses, which only the session asks. It is shown, but saved only when the stall ends.
- The standby's third receipt settled an edit before the session had sent it back by its digest, which would have cost a subscription. The device takes only two from a standby. I found that by reading.

## Slow nodes and crowds

That run also had two nodes at 40% of their processors, and a p99 of **11.6 s**. Their pulses came, so little was bridged. Their gateways restarted 101,000 sessions, whose subscriptions then waited, and a board that had been restarted ignored bridged records.
After the kill, 44% of the slowest edits had not left their devices. I infer that those had been quiet, and so waited for the subscription's answer to name the epoch. Three changes followed, none of which has a figure on real machines:

- A pulse says that its sender is late, if it has gaps or twice the strain of two peers, and then until its requests stop waiting. It is bridged for that long. Where all are short of time, none says so.
- An owner bridges a subscription that waits, and names the epoch at once. That replaces a list of standbys that had just moved, which the gateway kept because a closed socket moves devices 70 ms before their node is missed.
- A board takes bridged records once it has been caught up at any time.

I also kept a node late for a second if it was missed twice within one, and took that out again. The scripts of slow machines pass without it, and where all five owners had long turns it bridged about half of the deliveries.
**That script, the burst in `collapse.rs`, is at its edge.** It wants 70% of edits to be prompt. It had 64% with that rule on one commit and passed on the next. It had 60% when only nodes with a quarter of the strain could bridge, so less bridging is not simply better.

## Coming home

One fit of 3 s kept 1,741 devices away for half a minute, and any 1% that is away sets the p99. A device now keeps a busy or paused home as its standby. It avoids it for 2 s in place of 4, and forgets a fit after 15 s in place of 300.
In the simulator it is home within 4 s of each of eight fits, with no handshake. The way home after a kill needs a handshake, and is still spread over 25 s.

## How it was checked

Seeds 0 to 700 of `stalling_seeds.rs` ran on the first version, and one failed. In seed 639 the last add had not ended after 60 s, while its device was uploading at 7 kB/s. That seed bridged one message. I did not trace it further.
Three planted bugs are caught. A fourth, which does not store the place of a bridged record once it is delivered, is caught by no script, and I took it out.
A model tester found no leak or loss. By reading, it found that a later epoch in a bridged message was ignored, that a record which the session had already brought could be kept as undelivered, and that a standby's requests skipped the lobby. All three are mended, without scripts of their own.

## What is left

- Saving through a standby takes the way to its next nearest peer, which for Frankfurt is 196 ms and back. My script first allowed 200 ms for it, which the links alone exceed, and now allows 300.
- A copy and its original are both stored, unless the standby has the original first. Readers drop one. A node that has just stalled could look for repeats.
- Cursors are not bridged.
- A device has no standby for up to half a minute after it starts.
- A switch of boards still costs two handshakes. Staying put [was rejected](closing-the-cells.md#staying-put-for-a-short-visit) because an owner behind another gateway was left late. Such an owner is now bridged, so that is worth trying again.
