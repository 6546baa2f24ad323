# A differential test for boards

## Problem

The simulator never mixed Yjs with yrs, so ordinary content lost saved edits while every seed passed.

## The test

`web/tests/differential.test.ts` has three editing tabs of two users, a viewer, two native editors and two newcomers share a board through real relays.
They make 70 random steps with every Yjs type and kind of value, undo, both `gc` settings and cut lines. Then only one side stays online until a newcomer
can start from its snapshot.

The oracle is plain Yjs, given each update as its author's document emitted it. It must apply them in one transaction, before any root type is asked for.
Otherwise it tidies formats too, and becomes one more opinion. Boards are compared as text in which a value's type, digits and order of keys all show.

Two inputs are left out because plain Yjs itself does not converge on them: half a surrogate pair outside JSON, which the author keeps and the wire
replaces, and a format that changes nothing but splits a pair in the author's document alone.

## At release 0.3.0

| Inputs | Equal boards | What `whenSaved()` covered reached a newcomer |
|---|---|---|
| All | 1 of 8 histories | 1 of 8 |
| Without hooks, half pairs, large numbers and values nested 130 or 400 deep | 2 of 12 | 8 of 12 |

The second row was a check of the oracle: the browsers then matched it, but for one viewer that was `refused`. It also showed what yrs changes beyond the known
cases: it turns a `BigInt` into a number and -0 into 0, reorders an object's keys, and drops a subdocument's `meta`.

## What the first long run found

It failed 69 of about 300 histories, after 8 had passed. In nearly all, half a surrogate pair in a format had become U+FFFD.

The first guess was wrong. We read that yrs repeats what it holds past a gap in another client's ids, as its own mended copy, and wrote a filter and a unit test.
The test passed without the filter, which nobody had tried, and 3 of the next 16 histories failed. Both are gone.

A dump of one history had no U+FFFD in any update. Plain Yjs made it: a part that must wait for a dependency is encoded again in version 2, which writes
a format's value as UTF-8 where version 1 writes JSON. The oracle applied each writer's updates in turn, so it was the oracle that was wrong. But a page
is given early updates too, whenever two authors' edits overtake each other, and would then have shown another value than its neighbours.

| Option | Against it |
|---|---|
| The core holds back all updates while one is early | An edit that builds on one which never comes would freeze the board. |
| The core works out which blocks Yjs can take | A second copy of Yjs's integration rules. |
| The package takes the waiting part away from Yjs, and applies the original again | Built. It uses `doc.store.pendingStructs`, which is typed but not documented. |

The first version of that was wrong too, and the audit caught it: newcomers were `synced` with most of a board missing. It retried an update when the id that Yjs
named had come. For a merged update of several authors with gaps, Yjs names a later id than the one that would free a part, so two updates waited for each other.
Such an update is now retried whenever one of those authors gets further. A fuzzer left 125 of 3,000 boards stuck before, and none after.

## Two thousand histories

At 1d3264e, histories 300,000 to 302,000 all passed the test of `whenSaved()`. The test of equality failed 23, and both kinds were the test's.

- 21 "never got the board trimmed". The wait was bounded by a count of edits, while a relay waits up to 30 s before it asks another device.
  With a bound of 60 s, 16 of the next 2,000 went past the old bound, and took 18 to 37 s.
- Two differed in an earlier version. In the one that we read, plain Yjs had spoiled a surrogate pair there and the newcomer had it whole, probably because it was later deleted half by half.

Histories 400,000 to 402,000 then passed. A second model found the excuse for pairs too wide, and it now covers only the oracle's side; that form has run only the quick set.
It also found that a waiting update was not retried when another provider brought what it lacked.

## Two seeds

Seed 7040024 called a board synced without a saved edit. The edit built on a removed writer's unsaved one, which a reader looks for only once it has
caught up with its relay. But *synced* is judged against the witnesses, and the relay was ahead of those. Two guesses were wrong: that a second round of witnesses
skipped the search, for which we wrote a fix and a script that passed without it, and that yrs misreported what it lacked. The board now stays unsynced until the search has run.

Seed 7068785 was slow, not stuck. Its reader had pages of 300 bytes and a round trip of 295 ms, and 60 edits had become about 400 records: each resend is stored
again, and each of a liar's two further stories is read from its start.
