# Running beside 0.8, and no earlier release

**The problem.** Release 0.9 runs beside 0.8 and tells older devices to upgrade. But a federation of 0.8 may have `teams` off, and nodes and devices of 0.7 then still work in it.

| Option | Verdict |
|---|---|
| Refuse devices by their version number | Programs go by features, never by numbers. Nodes of 0.7 would also remain as peers, with every branch for them. |
| Give the new feature `amendments` the scope `Everyone` | That turns away 0.8 too. |
| Give `teams` that scope, and start no node while it is off | Chosen. Release 0.8 did the same with `safeguards`, and its upgrade's steps already end with turning `teams` on. |

**Cost.** A federation that has left `teams` off needs one more step, which takes all five operators.

**What went.** The checks for `bridging`, `brief` and `spared-peers` at gateways, links and origins, whole rows for 0.7's epochs, and endorsements without `safeguards`. Two tests of peers that lack those features went with them, which a model reviewer confirmed. The features are still announced, since 0.8 looks for them.

**Checked.** `audit/mixed.py --short` from 0.8.0 to commit 16344766 kept all 24 rules, with a longest stall of 0.1 s, in one run on a busy machine. Stores that 0.8.0 wrote are now fixtures of the command line and of the package. They hold unsent sets, files and renamings, but no half-done detach or offboarding, which only a model tester has opened.
