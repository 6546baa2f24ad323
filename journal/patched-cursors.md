# Cursors as patches

## Problem

Cursors were 2,160 to 2,390 of the 3,610 to 3,840 bytes that devices get for an edit of `workday`. A state of 80 bytes took about 250, and only a few of those differed from the last state.

## What was built

A whole state is a base, and each later one is a patch to it. A patch has 6 bytes of its base's digest, a number, the ciphertext and a signature.
The signature covers the whole digest, so it needs no header. The key comes from that digest and the number, so it needs no nonce. The signature also does the work of the cipher's tag.

Relays keep each device's newest base, and whoever lacks one asks the hop before it. That deleted the requests that rode in viewers' own presence, the state with no content, and the separate treatment of small states.
[Keeping bases at relays](cursors.md#large-selections) had been turned down as state for idle boards. They are now kept only while the board has viewers, and for a minute.

| Bytes for a move | Before | After |
|---|---|---|
| The message and its board, shared by a tick | About 37 | About 11 |
| Header, nonce, tag and lengths | About 85 | 9 |
| The state | 80 | 12 to 25 |
| The signature | 64 | 64 |

Those are counted from the formats. A script holds a lone cursor with a Yjs awareness state under 112 bytes a move, message included.
The lab's state is mostly constant zeros, so it patches a little better than a real one.

A viewer's first sight of a cursor now costs a round trip to its relay, and one to the origin if it is that relay's first viewer. Light boards ask for bases too, so the lab counts them.

## Results

`workday --scale 0.25 --time-scale 0.4 --seed 108000001`, once before and once at 6d6ce2cc, on a loaded machine. The second run also has [forwards](forwarding.md) and other changes of that day.

| Bytes an edit | Before | After |
|---|---|---|
| Cursors to devices | 1,561, in 207,000 messages | 910, in 235,000 |
| Cursors on trunks | 301 | 154 |
| All to devices | 3,357 | 2,328 |
| Of those, epochs, which this change does not touch | 478 | 112 |
| All on trunks | 2,267 | 2,125 |

**The target of 2,200 in all was missed, at 4,450.** The formats promised about 560 for cursors to devices. The further messages and the bases are part of the difference, but neither was counted apart.
An earlier run of an earlier build was void, since its nodes got an eighth of a core each. One device ended an epoch behind in it, which was not traced.

## The floor is the signature

| Option | Why not |
|---|---|
| The group's key, and the relay's word for the author | A member and one lying relay could speak under any name. |
| A MAC for each viewer | By a count from the workload, about half of the states go to boards of 300, where the author would send 2.4 KB a move. |
| A chain of keys that are disclosed later | It needs a bound on delay, which a relay controls, and shows each move a tick late. |
| Shorter or aggregated signatures | They are slow or not standard, for 16 to 32 bytes. |

None was built. With a signature on each of about 9 states, cursors cannot go below about 630 bytes an edit.
