# A leaver could not join by an open link

**Found by** a model tester of 230106d0.

**How it showed.** A user left, and a link that outlasts leavers refused it, saying that the group had changed since it asked.

**Cause.** A join counted as asked when the link was made, and a leaver counted as removed.

**Fix.** Under [version 5](../rules-version-5.md) a leaver's join counts from its own epoch. A user whom an admin has removed is told that it needs a new link.

**Tests.** `a_leaver_joins_by_an_open_link_but_not_by_an_old_request_and_not_once_it_is_removed`.

**Cost.** 32 bytes in the roster for each leaver that it remembers.
