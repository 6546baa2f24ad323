# A line full of repeats

Ten of 200,000 seeds did not come to rest in a minute, each with a device on 64 kbit/s. Such a line carries 480 KB in that time. A sum of each trace by kind of message showed what it carried.

| Seed | After the faults ended |
|---|---|
| 5110717 | 179 directories, 513 KB |
| 5158121 | 55 directories, 325 KB; 40 prompts, 154 KB; 185 promises |
| 5142189 | 33 proposals up, 212 KB, for about ten epochs |
| 5089512 | Two pages of 49 KB twice |

All are one loop. An answer waits behind other answers, its request times out and is repeated, and the repeat's answers make the next one later. Timeouts did allow for a large frame
that arrives in parts, but not for a queue of small ones, and the proposer's allowed for nothing.

## What changed

| Change | Why | In its script, before and after |
|---|---|---|
| On a line that may be full, a request is repeated only after the pong to a ping sent since it fell due | The session is ordered, so that pong follows all that the relay had sent. | 6 lookups, 1 |
| A page is not late while a message has begun | Bulk gives way to small frames, and looked stalled. | 4 fetches, 1 |
| The proposer's repeats allow for the link | They came after 0.7 s, and a proposal takes 0.8 s to send. | 3 proposals, 1, with the next two |
| The committer gets each promise once | A slow proposal starts an inquiry at each relay, and each passed on all five promises. | |
| A proposal that comes after its turn is taken, if no other turn has begun | The relay's 1.2 s ran out during the upload. It is taken once for each turn, so a member cannot use it to put off its removal. | |
| A turn doubles with the device's own strikes | It doubled only with failures at one relay, and the device left after three. Such a device is asked only if there is no better one, so no failover waits longer. | 3 turns, 2 |
| A repeated lookup asks for lists only from relays whose digest is unknown | Every timeout brought five copies. It costs one more round trip if the own relay cannot answer. | 3 lists, 1 |
| A blob is served from one log at a time | An author that changed relay had left it in two. | 204 KB, under 110 |

The changes were swept in two groups, not singly. Of the same 1,487 narrow seeds below 9,000, this many took longer to come to rest:

| | 20 s | 25 s | 30 s | 35 s | 60 s |
|---|---|---|---|---|---|
| Before | 65 | 30 | 20 | 9 | 0 |
| With the pong, pages, the proposer, promises and lookups | 34 | 16 | 4 | 2 | 1 |
| With the two changes to turns as well | 27 | 13 | 5 | 3 | 0 |

The one failure in the middle row was a livelock that repeats had hidden: each step of the committer took 1.5 s, and each relay allowed 1.2.

## When is a line full?

| Option | Verdict |
|---|---|
| Any frame excuses the wait for as long as it would take at 64 kbit/s | A lively board on a fast link would put off every repeat for a minute. |
| Measure the line's rate, and compare arrivals with it | Only frames in parts give a rate, and it goes stale. |
| Ping along with every request | The pong comes ahead of the answers, and a storm pays for it. |
| **Ping when a timeout is due, if the session has just delivered over 2 KB beyond 32 kbit/s** | Chosen. It costs nothing without a timeout. On a fast and busy link it delays a repeat by a round trip and at most 0.1 s. A liar must really send that much to gain from it, for at most a minute. |

## Left

- A prompt repeats all waiting intents at every turn, and a committer downloads the epoch that it has just uploaded.
- A device's own key rotations take an epoch each.
- A relay that is behind in epochs and withholds its own witness is not suspected. The device finds out at its next idle check (seed 5368241 at d0504be, 41 s).
