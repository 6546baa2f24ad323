# Six of 3,000 fresh seeds fail around a removal

**Open.** A sweep of seeds 6,400,000 to 6,403,000 at 1d26e1b found them. Seeds 6,200,000 to 6,203,000 had all passed at 57f97db, before members entered a removal's epoch at once, and before the checks of removal ran with a liar. Neither kind has been traced to its end.

| Seeds | What fails | What is known |
|---|---|---|
| 6401917, 6402449, 6402788, 6402881 | A removed device shows an edit that was made after the honest relays enforced its removal. | Each has a relay that ignores removals, and this check used to be off with a liar. In 6402881 that relay handed over the last records, which were sealed in the epoch before the removal. So this is probably the leak through a liar that 0.4.0 had too. The check may also blame honest relays for it. |
| 6401345, 6401897 | A device reports a removal's epoch, and did not report the one before. | In 6401897 there is no liar. The device reported epochs 3 and 5, after it was told that 5 was withheld. Events now wait for a removal's release, so one may be lost or overtaken, or the check may see them in the wrong order. This kind is probably new. |

**Tests.** `a_removed_device_is_handed_nothing_beside_a_relay_that_ignores_removals` and `a_device_reports_every_epoch_before_a_withheld_removal`, in `crates/sim/tests/seeds.rs`, play one seed each and are expected to fail. They should become scripts.
