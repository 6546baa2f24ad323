# One release back

## The problem

Releases 0.6 and 0.7 promised that all releases of protocol 6 work together for ever, so no path for an old program could go.
A federation that began on 0.6 also kept five known bugs, among them a leak of deleted content and two forks, until its operators remembered to turn on `safeguards`. Nothing made them.

## The options for `safeguards`

| Option | Why not, or why |
|---|---|
| A node of 0.8 acts as if the feature were on | Its peers and devices of 0.7 go by the charter. A peer with the feature off still takes a vouch unchecked, and a device with it off presents no snapshot, so the leak would stay. A peer may also still run 0.6. |
| Nodes sign the activation themselves, once they see no node of 0.6 | They hold the key, so they could. But an activation is an operator's word for *all* its nodes, also those that are down, and it cannot be undone. Nodes of 0.7 would not sign, so 0.8 would run with the feature off until the last relay had upgraded, and keep every path for that. It also needs a new exchange of signatures. |
| A warning in `status` | It was there already, as "still off". |
| A node does not start while the feature is off | Chosen. It is one check in `Home::open`, before the store is touched. `node --check` shares it, so `rolling-restart` stops no node. The cost is one step for operators who skipped the last of 0.7's. |

## The floor

The feature is also the floor, since 0.7 has it and 0.6 does not. So there is no comparison of version numbers, and no new message that 0.6 could not read:

- A node of 0.6 already exits when a feature is on that it lacks.
- The feature's scope went from `Relays` to `Everyone`. Gateways then send a device of 0.6 `Refusal::Outdated`, which it knows.
- Operators' commands refuse the status of a node without the feature, and say which program to use.

A device of 0.8 does not refuse a relay of 0.6. It could tell that relay nothing, and would only lose a copy and a vote.

## The path, with real programs

We played it once with builds of 0.6.0 (230106d0), 0.7.0 (1bf4b821) and this tree, on five nodes that 0.6 had founded:

| Step | Result |
|---|---|
| 0.8's `status` asks a node of 0.6 | Exit 1: "it is of a release before 0.7, the oldest that this one runs beside; upgrade it with the program of 0.7 first" |
| 0.8's `node` and `node --check`, with the feature off | Exit 1, with the steps. 0.7 then starts on the same disk. |
| A home of 0.6 is opened by 0.8 and edits, at relays of 0.7 with the feature off | Saved |
| The feature is turned on under 0.7, and the nodes go to 0.8 in turn | Each recovers |
| A node of 0.6 starts | Exit 1: "the federation has turned on features that release 0.6.0 lacks (#0); start a release that has them" |
| A device of 0.6 edits | Exit 3: "a newer release of this app is needed, with #0; its work is kept until it is upgraded" |
| That home syncs under 0.8 | The other member reads the edit |

`upgrades.rs` has the same refusals as tests, with made-up greetings. It also turns the feature on with no node running, for an operator who has only 0.8 at hand.

`audit/mixed.py --short` then upgraded from 0.7.0's release build to a debug build of this tree under load, rolled one relay back and turned on `teams`. All 24 rules held, and no editor stalled for over 0.1 s. The long run was not played.

## What went, and what stayed

The design review expected under 500 lines to go, and far fewer did. Almost all that names an old release reads what it *stored*.

Gone are the nodes' ten tests of `safeguards` (among them the unchecked vouch), pulls that name no bucket's service, and the guesses at the status of nodes of 0.5 and 0.6.

| Kept | Why |
|---|---|
| Devices' and operators' commands' tests of `safeguards` | Relays of 0.7 may have it off, and a device's federation file may be older than the activation. |
| The sending of 0.5's large edits as blobs, about 210 lines | An outbox of 0.5 may hold one that is half sent, and whose record a relay has. Converting it to fragments would be new code that handles unsaved work, in place of code that the old stores' tests cover. |
| The hooks by which the simulator writes rows of 0.4 to 0.6 | They are how old stores are tested. |
| Rules before version 5 | Stored epochs replay under them, and a group stays on them while it seats a device of 0.6. |

A third of the simulator's seeds still start with no feature. No real node of 0.8 runs so, but it is how they get groups under version 4 of the rules, and devices that believe the feature off.

So deleting did not bring `device` and `relay` under 28,000 lines. Moving did. The acceptor's tests (1,894 lines) use only `epochs`, and now lie there. Cursors, their renaming and seeking, compression and three kinds of row (about 900 lines) use nothing else of the device, and went to `device-base`.
We first meant to move the store's encryption, but it returns the device's `Error`, which is public.
