# What the simulator taught us

The Paxos rules are model-checked, so the simulator is aimed at the code around them: it runs whole nodes and whole devices.

## Decisions

**Checks read the wire and the disk, not the cores.** A wrapper round the store notes what each sync made durable, and
every frame is decoded. So "voted before syncing" is caught at the first vote, in seed 0, without needing the crash that
would turn it into a fork. The cores have no hooks for the simulator.

**A liar is an honest core behind a filter that has its key.** Writing a malicious relay would have allowed more, but a
filter keeps up with the protocol by itself. "Helping a removed device" came down to dropping epoch messages.
The weakness: this liar forges single messages and is not consistent about it.

**Each seed enables a few kinds of fault.** A failure then names its own suspects: every seed that stuck on endless epochs
had `CopyDevice` in its plan.

**Real cryptography.** Checking Ed25519 signatures was about 60% of the time. Fake signatures would have been quicker but
would let a forged one through. Instead the thread remembers which signatures it made, and checks only the others. With
livelocks gone as well, a seed went from about 0.3 s to under 0.1 s.

## What it found

The first 300 seeds failed 39 times, with the demo already passing on real processes.

| Kind | Fault needed | Bug |
|---|---|---|
| Lost a saved edit | A liar, then the author's removal | An edit was shown as saved while an earlier one of its stream had been swallowed. |
| Lost a saved edit | The same | A refusal meant for another record dropped the removed author's proof. |
| Lost a saved edit | The same, and a crash | Proofs were kept only in memory. |
| Lost a saved edit | Two stories, removal, adding again | The author continued a stream whose end one reader had set aside. |
| Lost a saved edit | Removal and adding again; no liar | A relay that knew of both signed for a record from before the removal, which no reader counts. |
| Lost a saved edit | The same | The app could edit a board that was about to shed its refused edits, and so build on them. |
| Could have forked | A disk lost while its node gained shards | Peers replaced the old announcement with a wider one of the same number, so the node reused an incarnation. One seed in 70,000; the model check has no shard ranges. |
| Never saved again | A snapshot confirmation asked for twice | Two equal records in an outbox shared one digest, and one was never credited. |
| Boards differed | A liar and a removal | Three ways for a member to keep a removed writer's edit without making it count. |
| Never at rest | One flipped bit from a relay | Honest relays branched each other's branches; see [one record mechanism](one-record-mechanism.md). |
| Never at rest | A wipe and a trimmed log | A fruitless urgent pull kept the topic from the peer that could help. |
| Never at rest | A copied device | The copies locked each other out in turn: 236 epochs in a minute. |
| Never at rest | A liar | Devices waited for ever for an invitation, a Welcome or a snapshot chunk from one relay. |

The last run of 100,000 on that day had 553 failures. One was a fork by a
single liar: the wait for a fourth promise is 200 ms, and São Paulo is 328 ms from Sydney, so distance alone makes two honest
relays late. Waiting 600 ms mends that seed, but was not adopted: it left 22 of the first 3,000 seeds failing against 20, and
no wait helps when the proposer's own relay is the liar and holds promises back. Only requiring four promises would.

Every loss without a copied device involved a removal: the rule for a removed writer's last edits is the most fragile part
of the design, since "saved" and "counts" rest on different evidence.

## Where the checks were wrong

- They took the order of one turn's frames for the order of promises and votes. The check is now free of order: a vote below
  a promised ballot must be reported in that promise.
- A device that was added again, and forgot that in a crash, was accused of holding a later key.
- A removed device was accused of receiving an edit made before any device had been told of the removal, which is allowed.

Twice we loosened the progress check instead of mending the system, and a review reversed both: extra time for readers with
one-record pages, and excuses for copied devices. With them only 27 of 100,000 seeds failed.
