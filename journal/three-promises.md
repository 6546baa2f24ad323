# When three promises are enough

## The problem

Two majorities of five can share one relay. If that relay hides its vote, a proposer that hears only three promises
proposes a second value. The first release waited 200 ms for a fourth promise. Seed 64269 of 100,000 (commit 1d0d630)
forked with no faulty link, because the two honest voters were simply further away than that. And the wait was the
device's own, so a liar that was the device's relay could run it out by dropping two promises.

Four promises always suffice, but three live relays must still commit. No rule can tell a dead relay from a late one, so
the best possible is a bound: how long, and in whose judgement.

## Options

| Option | Verdict |
|---|---|
| A longer wait on the device | Its relay can still drop promises for any length of time. Every change with two relays down pays the whole wait. |
| Always four promises | Safe, but two relays down stop all changes. |
| The acceptor checks: on an `Accept` with three promises it asks the other two itself before voting | **Forks.** See below. |
| Each promise names the relays that are silent to its signer, and three count only if all three name the other two | Chosen. |

The third was the first plan, and failed on paper. The proposer has already signed its second value when the acceptors
refuse it. That signature is all that a reported vote needs. So the liar reports it in the next ballot, where it is the
highest vote among four promises, and honest acceptors then take it. The check has to come before the proposer signs.
Putting it in the promises does that, and keeps `is_justified` a pure function that the model can run.

## What else it took

- **A quorum of three holds for its own slot only.** Carried over, it would rest on a silence that ended long ago.
- **Silence is counted in ticks and questions, not read off a clock.** Otherwise a pause or a clock jump at two relays
  makes the others look silent at once.
- **Heartbeats are not enough.** With one relay down and one whose disk hangs, nobody is silent and there is no fourth
  promise. In a ring of links, likewise. So an acceptor that sees no proposal for 500 ms asks its peers, passes their
  promises on, and counts eight unanswered questions as silence.
- **An inquiry is always answered,** even if the ballot is being held back. A liar could otherwise use the limit on new
  ballots to make an honest relay look silent.
- **A promise under an old incarnation is now told so,** as a vote was. With one relay down, no vote would ever be cast.

## Cost

Nothing with five or four relays up: no message is added, and between the five regions the fourth promise was already
awaited. With two down, the first change waits until they have been silent for 4 s, also after a restart. Later ones are
200 ms faster than before, since nothing waits. A liar that answers with useless promises, while another relay is down,
can now hold changes up; before, it could fork them.

4 s is a choice: over three times what makes a peer count as down, and over ten times the longest round trip.
