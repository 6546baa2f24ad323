# Trimming without absent colleagues

**The problem.** Relays trim a board only on two users' word, and after a share one of them must be from before it. So a team [whose colleague stays away](bugs/lone-writer-fills-its-quota.md) fills its quota and then [saves nothing](bugs/full-group-trims-on-one-users-word.md), until an admin makes that colleague a viewer. That takes only plain use.

Bounded storage, saving without end and a second user's check of everything cannot all hold. We gave up as little of the check as we could.

| Option | Verdict |
|---|---|
| Any full group trims on one user's word | Built once and taken out. A colleague who is at lunch would lose its check. |
| Keep the absent writers' records apart, and erase only the others | It keeps every promise for the absent, but logs are trimmed only from their start. Repair, moves and rounds would all have to learn a second store. |
| Wait for nobody who has rotated no key for 30 days | A review's proposal. It drops the check in every group with an idle editor, though most never fill. And a group that fills sooner stops for up to a month. |
| Wait for nobody whom the relay has not seen | Each relay sees other devices, so they would disagree. |
| **Wait for nobody who has missed a weekly rotation, once half of the quota is used** | Chosen. |

Every relay has the keys' dates in the roster, and no writer can age another's key. A device that has been online in the last day has a key that is under eight days old.
Half of the quota leaves room for the snapshot, so the team notices nothing. A relay asks at a half and an hour later than it accepts, which it does from a quarter. So peers whose counts and dates differ a little accept the same notices.

Devices needed no change. They already take a snapshot that one user has signed if two relays endorse it. Relays of 0.8 would not accept one, so the rule waits for the feature `amendments`.

**Cost.** In such a group a lone writer's wrong snapshot, or a presenter's, can destroy an absent colleague's saved edits. An editor with changed code can bring that about by filling the group, though it could erase the board anyway.
Readers still audit, and [the signer now does so too](bugs/signer-never-audits.md) within the day.

**What is left.** A team that writes a whole quota, 10 GiB by default, within eight days of a colleague's last rotation still waits for the rest of those days. `so_does_one_who_fills_the_quota_in_their_first_week_away` is expected to fail.

**Tests.** `a_writer_whose_colleagues_never_connect_goes_on_saving` and `newcomers_trim_a_full_group_while_an_earlier_writer_stays_away` now let nine days pass first. `a_group_with_room_waits_for_a_colleague_however_long` guards the rest.
