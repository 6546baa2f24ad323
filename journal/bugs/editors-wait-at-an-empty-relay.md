# Editors waited over 3 s at an empty relay after an outage

**Found by** `with_two_good_relays_and_an_empty_one`, whose seed waited 3.03 s after a change of timing. We first [loosened the script](scripts-that-fail-in-two-epochs.md#how-much-of-a-script-is-luck), and two model reviewers objected.

**How it showed.** Two relays that had missed 6 s of typing came back beside an empty one. In 4 of 24 runs the furthest editor waited 3 s or more.

**Wrong guess.** We had read the trace as dead dials, a handshake, a recall and a resend, none of which could go. But the trace lists a large message only when its last part leaves, and the resend was mostly other editors' records.

**Causes.** There were two, and the first hid the second.

- Every editor handed in the same 26 kB that the returning relays lacked, and its own edits waited behind them. On a new connection that takes four round trips, or a second. By then its first page had long shown that another editor had brought them.
- An edit that builds on recent records waits for two witnesses, so the device asked its own relay and the quickest peer. An empty relay bears no witness, and the device asked all only a second later.

**Fix.** A device starts its pass over once the relay lacks under half of what has yet to leave. Each new start at least halves the rest, so a liar cannot bring many about. A device also asks all relays until its own has borne witness in this session.

| Change | Median of 24 runs, s | Worst, s |
|---|---|---|
| None | 2.6 | 3.2 |
| The pass starts over. | 2.2 | 3.2, in one run |
| Both | Not recorded | Under 3 |

A larger first window would have saved a round trip too, but it is sized for 64 kbit/s, so we did not try it.

**Test.** The script demands 3 s of each of 24 seeds again, its old one included.

**Cost.** While a hand-in is on its way, each turn looks through the kept records. At a relay that is catching up, such a question costs up to five signatures in place of two.

**A mistake on the way.** The first form also started over when the device had dropped the records for a copy of its own. `an_edit_stays_unsaved_while_a_full_quota_keeps_out_the_copy_of_its_premise` then failed, because the shorter upload let the copy in. A pass that awaits such a copy is now left alone.
