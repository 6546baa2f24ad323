# Reaching every node, and blocking a user

This entry was written afterwards, from the code and commits 314f43a2 and f53dc1b1. They record no measurements, and no other design that was built.

## The problem

Status and restarts had to be run on each node's own machine. An operator could neither see who loaded its relay nor shut them out.

## Calls

An operator *calls* a node on the trunks' UDP port, with one order and one answer for each connection. That needs no new port, secret or setting, so the admin port stays on loopback.
Both ends prove the relay's current key, because another relay may open a trunk there and must give no order. Orders travel as JSON, since the two ends may be of different releases.
Each is safe to repeat, since a caller that gets no answer cannot know whether it was carried out. A restart therefore names the run that it ends.

## The blocklist

Each node keeps the list, and compares it with one sibling's every 5 s, so a node that was away catches up. A relay that has never blocked anyone makes no calls after its start.

| Risk | Rule |
|---|---|
| Copies meet in any order. | The later ruling on a user wins. |
| The clock is behind. | A new ruling outranks the one in its own copy all the same. |
| An old copy blocks a user again. | An unblocked user stays on the list, and counts towards the 20,000 that fit in one call. |
| The sibling was away too, or a leaving node has the only copy. | A node that starts or leaves hears from three. |

A blocked user moves to another relay, so it takes all five operators to shut it out. The simulator checks that its edit is kept while five block it, and saved while only two do.

## Counting in bounded memory

`operator top` uses a Misra-Gries summary of 4,096 keys, and takes the median off every counter when the table is full. A key with over one part in 2,048 of all bytes keeps its place, however many light ones come and go.
A count may be too low, and never too high. It covers the present ten minutes and the ten before.

## What it deleted

It replaced no mechanism. `status --config` on a node's own machine stays, and [`apply`](one-command-for-a-relay.md) is built on these calls.
