# One tracker for witnesses, and one function for "synced"

## The problem

Two of 70,000 fresh seeds called a board synced without a saved edit. Both had passed through `conclude`, a function of 109 lines that mixed the verdict with retries, blame and repair, and that no test could call.
Nine other files sent `AskWitnesses` too. Eight kept a nonce of their own and checked signatures themselves, and each answer was offered to all of them in turn.

| Seed | What the trace showed |
|---|---|
| 13046616 | A liar and relay 0 had saved the edit. Relay 0 named it to the sync at 6.67 s, and three others answered without it. The device rightly waited, since three are not four. A partition then cut its relay off, which said at 8.73 s that fewer than four could answer. That lowered the bar to three, and the rule that one relay cannot prevent a sync dismissed relay 0. So the very relay that the three stood in for had been heard, and was ignored. |
| 77007277 | Both signers named the edit, at position 6 of a liar's log. The device had confirmed another of that liar's stories to position 8, and had forgotten its hashes. Such a witness "did not count and was not waited for", but one line counted answers less those that were sure to be unread. Four so shrank to three relays that had signed nothing. |

## The design

- `reading/holdings.rs` asks every question and checks every answer once. Questions are numbered, and an answer serves whoever asked that question or an earlier one.
- `reading/synced/` is the verdict: `Reader::reading` compares one answer with the cursor, and `Tally::verdict` takes five such readings and the time.
- `reading/witnesses.rs` keeps what is left: when to ask, and whom to blame.

The verdict has three rules. Only relays that hold nothing new count. A claim is dismissed only if the other four count. A claim outlasts its round and its session, because silence does not take it back.

Its test tries 13 states for each of five relays, with each quorum, with and without stragglers and a pending page, at four moments: 11.9 million verdicts in under a second.
For each "synced" it goes through every pair of signers, with or without a liar among them, that fits the answers.

**It deleted** `board/inquiry.rs` and `board/quickest.rs`, eight nonces, seven signature checks, five tallies, two of the backoffs, and the routing of `FewWitnesses` to boards and downloads.
The direct question to a second relay stays in `link/consulting.rs`, since it goes over another connection and needs no nonce. The code did not get shorter: 680 lines went and 900 came, tests aside.

## What no wait closes

Take two runs. In the first, relays L and H have saved an edit. L lies and denies it, H names it, and all that H sends after its witness is delayed. In the second, there is no edit, L is honest, and H has made up a head and sends nothing more.
The device gets the same messages in both. It must end the second sync at some time, or one relay could stop every sync. So it ends the first at that time too, without the edit.

A witness could carry the other signer's signature for what it claims, which would tell these two runs apart. The origin would have to write its peer's receipt to disk before it reports "saved", which is a second write on every edit's path.
And it would close nothing, since the first run can delay H's witness as well. It then looks like one in which H is down and L is honest, and that sync must end too. Only three signers close it, at twice the time to save.

So the device says what it knows. `BoardStatus::claimed_by`, the provider's `claimed` and a note on the command line tell of the claim. The device asks all five again at doubling intervals.
Each question makes an honest own relay fetch from the claimant. If the own relay is the liar, a second relay soon has the edit too, and two claims make the device leave.

## Options and wrong guesses

| Tried | Outcome |
|---|---|
| A nonce that is a secret plus the time, as `inquiry.rs` had, so that no list of questions is needed | Not built. The own relay sees one nonce, and can collect answers to later ones beforehand. That was harmless for "two relays hold it", and is not for a sync. |
| Only each relay's newest answer | Not built. On a busy board the newest is always a little ahead of the cursor. The tracker keeps up to 16 for 2 s, and a relay is read if any of them is. |
| Let every earlier answer in a sync count as a claim | Not built. A device that leaves a cut-off minority steps back over records that it has merged, and would not sync until the partition heals. Only what was unread when last judged carries over. |
| Wait for every unmatched witness | It failed the script for [seed 310922](names-and-fences.md), in which honest relays keep the trimmed start of a story that nobody can match. A witness now lists the logs that it has trimmed whole, and only those are excused. A probe in 980 seeds with a liar found no sync that failed three rounds for an unmatched head or an old claim. |
| Choose the quickest peer by each relay's last answer time | On a line of 64 kbit/s it chose a far relay, since the near one had been timed behind a queue. Only times from one question compare. |
| Race all peers every 4 s | A typist's slowest key on that line took a median of 2.85 s over 16 worlds, against 2.45 s before. The spread is 1.2 to 3.5 s, so that may be noise. A race now stands for 16 s, or 2 s if lateness caused it. |

## A slow fourth witness

The new timing broke a test that [had passed in half of all worlds](bugs/slow-fourth-disk-stalls-changes.md). The slow relay's witness had missed two writes, which fits commits that queue behind a seal of the log.
A witness waits for the disk so that it can confirm records. The fourth need only say that it has no more. So a relay whose disk is a second behind also answers at once, and marks that answer as not durable. All 64 syncs in 16 worlds now end within the test's 9 s, where 11 took 13.6 to 21.6 s.

## Costs

- A sync that has heard a claim from a relay that then goes down, with a second one down, waits until one of them is back or the board is opened again.
  `a_sync_ends_with_two_relays_down_although_one_of_them_had_claimed_more` shows that with an edit that nobody has saved, and is expected to fail. Its device gets the same answers as that of `a_sync_that_a_partition_interrupts_has_an_edit_that_a_liar_and_one_other_relay_saved`, where the edit is saved and the sync must wait. No device can pass both, and we chose the wait over the wrong answer.
- An open board keeps its last three to five witnesses in memory, which it used to drop after each round.
- A device whose edits build on others' races all peers every 16 s, where that interval used to grow to 256 s.

One thing improved that we did not aim at and did not trace. A tenfold overload cleared in 289 to 338 s in four worlds before, and in two of them under 250 s afterwards, with 264 and 280 s in the others.
