# The lab again reported saved edits as missing at light guests

**How it showed.** One run of `burst` on 0.7 said that [a guest lacked two saved edits](../what-the-fixes-of-0.7-cost.md#the-violation). No history was kept.

**Reproducing it.** We played eight teams of 30 writers for 12 s, with six adds and six removals in 2 s, and a relay killed just after. Most admins were light, so guests started from an older snapshot. The programs of 0.7.0 had the violation in 4 of 8 groups, and in 1 of 16 smaller ones with no kill. Each was at a light guest.

**Causes.** All three were in the light device, which only the lab uses. We traced them with a line for each snapshot and each dropped record.

| Cause | Groups of 16 that it broke |
|---|---|
| After a skip, a stream began at the first record that was read. If its writer had changed relay, earlier ones came later from another log, and were dropped. | 3 |
| A removed writer's edits travel unmerged in a snapshot, until the evidence for them comes. A light device reported only what the snapshot had merged. | 1 |
| A snapshot that had given way to its successor was given up. | None, though it happened once |

The second fits the first report: its writer was removed in the same burst, and its edits lay under the snapshot. Without that run's history we cannot prove it.

**Fix.** A light device starts each stream at the snapshot's count, reports the records that the snapshot carries, and asks for the successor of one that is gone. With the fix switched on and off in one build, 0 and 4 of 16 groups had the violation. The second and third cases each occurred with it on.

**Test.** `a_light_guest_reports_what_a_snapshot_carries_unmerged_and_what_follows_in_any_log`.
