# A vouch no longer ended the repair after a forced move

**Found by** a model tester, on the real programs, three times of three. It came with [a fix](vouch-fills-an-old-copy.md) in af8ef0bf, and no release had it.

**How it showed.** At three running relays, sign `add-node`, `move-shards --to 1`, `move-shards --to 0` and `drain-node`, all with `--unchecked`, and never run node 1. Vouch at each and restart it. All five voted, but the three stayed unrepaired for good, so `board show` exited with 3 and `status --all --wait` failed.

**Cause.** The shards that had come back were unfilled, and a repair counts no unfilled peer. So each of the three had two peers where it needs three. Only the vouch had ended that, by marking them as filled.

**Fix.** Vouched shards count as after a reboot. The tester's script then passed on the real programs.

**Test.** `vouches_end_the_repair_of_shards_that_were_forced_away_and_back`, which was not seen to fail without the fix.
