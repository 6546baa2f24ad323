# The SDK's `sync` ended offline

**Found by** a model tester of 230106d0.

**How it showed.** Every `client.sync()` after the first ended at once, without the invitations that relays held.

**Cause.** It asked only whether the user's mail had been read since the store was opened.

**Fix.** It waits until the mail has been read in the present session, with a majority in reach. The npm package's `published()` promises less, and is unchanged.

**Tests.** `an_account_is_not_synced_while_it_may_lack_invitations`.

**Cost.** A later `sync` now waits while the device is offline.
