# An expired invite link was listed as open

**Found by** a model tester of 230106d0, by reading.

**How it showed.** `invite list` and `invite show` gave a link after its expiry.

**Cause.** The roster drops it only at the next commit.

**Fix.** The list goes by the agreed date.

**Tests.** `an_expired_link_is_not_listed`.

**Cost.** None.
