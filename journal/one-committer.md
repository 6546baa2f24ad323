# One committer, chosen by the relays

## The problem

An MLS commit is bound to the epoch before it, so when proposers race, all but one waste their work. Paxos lets any
higher ballot cancel a lower one, and a ballot needs about half a second of quiet to get through both phases between
five regions. Three hundred devices that ask within a second never leave it that.

## Options

Both were built on the production acceptor and proposer, and run in virtual time over the five regions' delays, with
computing free. 300 devices each want one change within a second.

**Every device proposes its own change** ([duelling-proposers](duelling-proposers), `cargo run --release`). An attempt
gets a second, then a random wait that doubles up to a limit.

| Longest wait | Done in 2 s | in 40 s | in 120 s | Prepares |
|---|---|---|---|---|
| none | 0 | 0 | 0 | 97,699 |
| 2 s | 0 | 0 | 0 | 45,054 |
| 16 s | 0 | 6 | 24 | 10,386 |
| 64 s | 0 | 24 | 148 | 5,620 |
| 256 s | 0 | 18 | 155 | 5,212 |

Backing off only trades duels for idle time. Even a perfect schedule would take over a minute, at one change a round trip.

**Relays prompt one committer, which batches** (the world in `crates/relay/tests/epochs`, with 400 members and 100 each of
adds, removes and key updates; three seeds).

| Fault at 0.6 s | Median | Slowest | Epochs | Prepares |
|---|---|---|---|---|
| none | 0.52–0.59 s | 0.73–0.85 s | 4–5 | 5 |
| a prompted device disconnects | 0.52–0.59 s | 0.78–0.85 s | 4–5 | 6–7 |
| its relay dies (authors at other relays) | 1.8–1.9 s | 2.4–2.5 s | 3 | 9 |

A lone key update takes 0.35 s from Washington and 0.55 s from São Paulo, phase 1 included.

## Why there is no lease

The first plan had acceptors refuse other ballots while one was in use. On paper it fails just when it is needed: at the
start of a burst each relay promises its own device first, refuses the other four, and nobody has a majority. It was not built.

Instead acceptors stay plain Paxos, and the limit is on who may *start*: a relay forwards for one device only. So there
are five rivals at most. They all pick the same round, the highest wins in one round trip, and each loser's relay
dismisses it on seeing the winner. That leaves a lying relay free to keep prompting its devices, and a test
showed that it could block a removal that way. So acceptors do hold back one thing: a relay's fourth and later ballots in
one slot, for doubling gaps.

For the five to pick the same round without asking first, each needs proof of the last one. So an `Accept` carries three
signed marks for its own round, acceptors store them, and a prompt hands them to the next committer.

## What went wrong

- A passed-over intent was blamed on the holder of the newest ballot. Relays notice at different moments, so the late ones
  struck the honest successor and prompted the censor again. The blame now goes to the ballot in the certificate.
- A takeover asks the peers what they hold, and their answers kept the group busy, which led to another takeover. A group
  with an intent and no member online never went idle.
- Dismissing an idle committer that merely asked what was waiting left its ballot in use with nobody behind it. Its next
  change waited a second. The demo showed this; the scripted tests had not.

## Takeovers that fed themselves

With 3,000 groups being created and five nodes sharing two processors, set-up never finished. A slow node let the 1.2 s
wait run out, prompted a new committer, and so gave all five a new round to verify, on the thread that also sends
heartbeats. Peers then looked dead and devices moved. The scripted tests could not show it, since computing is free there.

Three changes went in together, so we do not know each one's share:

- The wait stretches with the measured round trip and the time that validations take.
- A node with 128 validations unfinished prompts nobody new and takes no new group.
- Marks and promises are verified once for each group, a losing ballot not at all, and a repeated request reuses its promise.

One run of each, side by side on a busy machine: before, 91 of the 300 teams had timed out and set-up was not over after
195 s; after, it finished in 147 s with no failure.
