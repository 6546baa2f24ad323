# A device signed out before the one that it linked had its seats

**Found by** a model tester of 0.5.0.

**How it showed.** A user with 300 boards linked a device and signed the old one out. Every call succeeded, and 256 to 300 boards stayed `joining` for good.

**Cause.** There were two. `has_unsaved_work` counted only the changes that the app had asked for, and a code's seats are upkeep. And a code that is used gets no more seats,
since its handover revokes it, so waiting for the code's seats would not have been enough: the new device could only ask a member, and the only member was about to go.

**Fix.** `membership/owed.rs` counts all that the device has begun for others: seats, revocations, shared keys and mail. Only its own keys and name are left out.
A code's maker seats the device that used the code, wherever the roster has yet to hear of that. `Client::sync` and `published()` wait for those seats.

| Other option | Why not |
|---|---|
| `linkDevice()` waits for the seats | The app could show no code offline, or for seconds with many boards. |
| A link is a change with an outcome | It would cover the groups of that moment. Those that the maker enters later, and the seats of the code's user, would need the general rule anyway. |

**Later.** The maker looked for the debt only while the roster had yet to hear of the code's use, so it could forget it. It now seats any device of its own codes that lacks a seat, whenever it reviews a group.
`a_maker_that_was_closed_seats_the_device_whose_code_has_lost_its_seat_meanwhile` closes the maker eight times on the way. We have not seen that test fail on the older code.

**Tests.** `a_device_that_has_no_unsaved_work_is_not_needed_by_the_one_that_it_links`, `a_code_that_is_used_before_it_has_a_seat_passes_the_debt_to_its_device` and `web/tests/membership.test.ts`.
