# A removal kept a link that its user had used

**Found by** a model tester of 230106d0.

**How it showed.** A user's phone got in by a link while its own request for a seat was waiting. A removal that keeps links left that one open. So it did for a user who had left and been added again.

**Cause.** Only a seat tied a user to a link, and to one at most.

**Fix.** Under [version 5](../rules-version-5.md) the roster lists each open link's users.

**Tests.** `a_removal_ends_a_link_whose_commit_has_seated_a_device_at_its_earlier_request`, `a_removal_ends_the_links_of_a_user_who_has_since_revoked_a_device_or_left_and_come_back`.

**Cost.** 32 bytes in the roster for each user of a link, while it is open.
