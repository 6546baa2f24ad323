# One relay can fill the other four's disks

The project has listed this since its first release. It is still open, because a fix needs a new feature. Its effect on [groups' quotas and on the reserve](one-relay-fills-a-quota.md) is fixed.

**How it shows.** A relay sends batches for any topic, even of a group that does not exist, and the others store them until they reach their reserves. `one_relay_stores_only_so_much_at_another` in `crates/relay/tests/hostile` is expected to fail.

**Cause.** Only the relay that a device connects to sees its token. So a liar can make up users, each with real keys, a real group and a month's allowance, and have them write.
What it then sends is just what an honest relay sends while it carries everyone's load. Any rule that sees only today's messages refuses both or neither.

**What was weighed.** Each was worked through against a liar that knows the rule. None was built at first.

| Rule | How it fails |
|---|---|
| Store nothing of an unknown group, or of a group past its quota. | The test would pass and nothing would be gained, since the liar makes groups. |
| A monthly allowance for each relay | One relay may carry the whole peak, which is about 80 MB a second or 200 TB a month. An allowance that high protects no disk. |
| Refuse the largest sender once the disk runs short. | The liar sends to one honest relay, which must pass all of it on and so becomes the largest sender at the other three. |
| Separate allowances for a relay's own logs and for those that it passes on | The liar gets the second kind too, and spends it at one honest relay. That one's is then spent at the others, so it holds records that they will not take. Its later batches build on those, and get no receipts. |
| Take for free what two relays offer. | That leaves the same case, since the liar offers its records to only one. |
| Charge the relay that a log is named after. | Nothing signs a log's name, so the liar uses another's. |
| Let origins sign their heads, and refuse the largest origin once the disk runs short. | A page ends before the signed head, old logs have no signatures, and both need one of the allowances above. The liar would still take most of the disk, since an honest relay may. |
| Refuse only what no batch builds on, so that junk in made-up groups need not spread. | The liar puts its junk in real boards, where the next honest batch builds on it. Bounding each board still leaves it 1.5 million of them. |

In each case, what one honest relay has taken the others must take too. That holds only if the rule looks at the records, and not at who sent them or when.

**What would do it.** A user's admission would be stored with its directory, as a token that names the user. Relays would check the authors of a sample of copies, as they now do for groups' quotas, and charge those users' allowances.
A batch with an author that was never admitted would be signed proof against its origin. Origins would then have to check every signature. With tokens that name no user even that gives nothing, as the guarantees say.

**What is bounded.** What a peer can make a relay hold in memory, the work for each byte, every group's quota, and the reserve, so that the relay goes on voting.

**A second look built nothing either.** Two more obstacles stand before the design above. A liar can shape its junk to miss a sample that digests draw. With a secret sample, an honest relay passes on junk that it has missed and a peer then finds, so blame needs the origin's signature on every pulled run.
Where tokens name no user, no fix exists: the liar has seen one, and can connect to the honest relays as any number of users.

**A third look built two of the rules.** [The patch](one-relay-fills-the-others.patch) gives each peer an allowance of 16 MiB, and `METERED` chooses what counts. Both make the open test pass, and neither is in the code. In two further scripts the liar sends 42 MB to one honest relay.

| What counts | Junk in a group that exists | An honest relay's own devices afterwards |
|---|---|---|
| Records of unknown groups | All four store all of it. | They are served. |
| Every record | All four stop at 16.8 MB. | Their records are no longer saved, since that relay has spent its allowance at the others by passing the junk on. |

The second turns a full disk into a relay that the liar can shut down at will.
