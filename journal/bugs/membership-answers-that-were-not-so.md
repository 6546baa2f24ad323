# Four answers about membership were not so

**Found by** a model tester of 0.5.0.

| How it showed | Cause | Fix |
|---|---|---|
| A viewer followed an editor's link. The join was committed, and it stayed a viewer. | A join was met by any seat. | It is refused if the open link offers more than the user has. |
| A provider on a board that was never shared said `joining` for ever. | It had no other word for a board that is not listed. | `access` becomes `none`, from what the core already knew. |
| A refusal left `changes` after 64 later outcomes. | All outcomes shared one limit. | Only successes are dropped. A refusal, or an add that left a user out, stays until it is dismissed. |
| A link for `NaN` seconds, or an add of oneself, started a change. | The core took any duration and any list. | It turns down a life under a second or over 100 years, and an add that names nobody else. |

Promoting the viewer would be kinder. But a demoted user still has the link that it joined by, and the roster remembers a demotion for only 256 epochs.

Failures have no limit now. Each takes a call by the app and about 150 bytes, and any limit would hide some in bulk work.

Setting a role, a title or a name to what it is already stays allowed. The device may be out of date, and such a change overrides older ones that are still on their way.

**Tests.** `a_link_that_would_not_give_its_role_is_refused`, `a_failure_stays_listed_until_it_is_dismissed`, `a_senseless_call_is_turned_down_and_starts_nothing` and `web/tests/membership.test.ts`.
