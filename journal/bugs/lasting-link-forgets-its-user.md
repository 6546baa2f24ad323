# A removal kept the link that its user had joined by

**Found by** a model tester, before the release.

**How it showed.** Bob joined by a link that outlasts leavers, linked a phone and revoked his first device. An admin then removed him and kept the links, which should end those that he joined by. His stayed open.

**Cause.** Only the seat that joined remembers its link, and it had to forget that, or the link would have ended with the seat.

**Fix.** Another of the user's devices takes the link over. One that already stands for an open link cannot, so a user who joins by two links and revokes one device is tied to just one of them.
Version 5 of the rules covers that with [a list of each link's users](used-link-outlives-removal.md).

**Test.** `a_removal_ends_the_link_that_its_user_joined_by_with_a_device_that_is_gone`.
