# Two relays with the same wrong clock gave devices their date

**Found by** a model tester, in one simulated run, where a new link code had expired. We wrote a script for it, and did not replay that run.

**How it showed.** With all five relays in reach and three of them right, a device's date was eight days off.

**Cause.** A device took the median of the first three answers, and a starting node that of the first three clocks. Two wrong ones are a majority of those.

**Fix.** A median is final once three dates agree with it, or all five are in. Otherwise a device waits until every relay in reach has answered, or its poll times out. A node waits for a second.

**A wrong turn.** With one relay down, two slow clocks tie with two right ones, and the lower date wins. We let each node break that tie by its earlier date, and took it out before running it: the two that have jumped have none, so the relays would disagree two to two and certify nothing.
A script showed that such a tie does give the wrong date. The guarantees ask for a majority in reach with the right one.

**Tests.** `two_relays_with_the_same_wrong_date_give_it_to_no_device`, and `a_node_that_first_hears_a_clock_as_wrong_as_its_own_waits_for_the_others`.

**Cost.** With two relays down and a wrong clock at a third, a node knows the date a second later.
