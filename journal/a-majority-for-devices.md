# Link codes, revocations and recovery keys on a majority's word

## The problem

A user's directory was an unordered set of records, read from one relay. Simulator cases showed that the relay could hide a revocation, and that a
roster heard of one only if it took a seat away, so a revoked device seated itself in later groups. A link code was the new device's private key, and the recovery key was the user's id.
"Once" and "first" need an order, and the directory had none.

## Options

Only the chosen ones were built. The others were argued through, and have no figures.

| Question | Option | Outcome |
|---|---|---|
| Order | A Paxos log for each user | It gives all of it, but every user pays for a group, and old users need a migration. |
| | Relays endorse a revocation while they hold nothing against it | Chosen. Three endorsements confirm it. Relays keep no new state, since the records are the votes. Two claims that cross can both fail. |
| Lookup | Send the whole log, and check it against the witnesses' heads | The log grows by a list of packages with every join. |
| | Three relays each send their records | Three times the bytes in every add. |
| | The own relay sends records, and the two nearest sign a digest | Chosen. On a mismatch or after a second, all five send theirs and the device takes the union. |
| Link code | The linker stays online and certifies the new key | `device link \| device join` and linking with nobody online would stop working. |
| | The code is a key in the chain, which the new device revokes, sparing itself | Chosen. Rosters need no new state. Linking takes three epochs in each group in place of one. |
| Recovery key | Any device may replace it | The thief of a device would lock its user out. |
| | The old key revokes itself, sparing the new one and today's devices | Chosen. It is the same handover as a code's. The key's text grows by 200 characters each time. |
| Erasing it | Overwrite the row | SQLite can, but IndexedDB keeps old values until it compacts. |
| | Never write it | Chosen. A recovery that is cut short needs the key again. |

A link's kind is kept in the three top bits of its signature, which Ed25519 leaves zero, so that stored credentials keep their bytes.

## Wrong guesses

- We meant to have gateways refuse revoked devices. A thief can send the same intent and commit through a session of any new user, so that stops nobody.
  Committers now look up a device that asks for a seat, and a link's maker looks up those who joined by it.
- Carrying revocations one intent at a time loses some. If A revoked B after B had revoked C, a roster that takes A's first refuses B's. A device now signs such a one again.
- A founder's own directory can be stale, or kept so by its relay. A founder with other devices now seats none in epoch 0.
- A replacement that was abandoned would have blocked every later one. A new attempt names those that it supersedes.

## What is left

Acceptors did not read directories, so changed code with an invite link could still join under a revoked device's user. [They now do](checking-new-seats.md).
If a device gathers three endorsements for a new recovery key, is cut off before publishing them, and the user replaces the key elsewhere, both new keys end up void.

## What revoking costs

`cargo run -p tessellate-sim --example revoking 250 1000 3000`, in a debug build on a busy machine. The simulator gives processors no time.

| Groups | Submits | Accepts | Lookups | Simulated time | Time to simulate everything |
|---|---|---|---|---|---|
| 250 | 252 | 250 | 1 | 0.5 s | 0.7 s |
| 1,000 | 1,002 | 1,000 | 1 | 0.4 s | 3.5 s |
| 3,000 | 3,002 | 3,000 | 1 | 0.5 s | 19.4 s |

So the protocol is linear: two requests for each group, and no repeats while answers are prompt.

On a real local cluster it is not. The lab, with one team of three devices and a `revoke` event, in a debug build on a shared machine, took 1.1 s at 250 groups.
At 3,000 it had not ended when the run did, after a phase of 25 s and its drain, and neither had release 0.3.0. The checker reported members that still lacked epochs and edits.
About half of all samples were Ed25519 verification, most of it outside the devices' threads.

Our guess, not tested: all 3,000 commits start at once, answers take longer than the timers of half a second to a second, and every repeat is checked again.
The next thing to try is to have only about 256 groups' revocations under way at a time. That was [half of it](revoking-in-many-groups.md).
