# A relay that reboots alone passes on no edits

**Found by** the [audit](../audit.md), whose `alone.py` shows it on the real programs. The guarantees listed it under what cannot hold, until a model reviewer judged its reason to be a choice.

**Cause.** A reboot clears the [proof that a disk is current](../proving-a-disk-current.md). An old disk may have forgotten a removal, so the relay admits no reader until one peer has reported.

**Why that is a choice.** A relay that is cut off from a removal passes edits to the removed device, and so do two that have both forgotten it. A lone one could be allowed the same.

| Option | Verdict |
|---|---|
| Serve readers once all peers have been silent for some seconds | Seed 1118263 showed the leak that follows: a relay that had forgotten a removal handed later edits to the removed device. So it trades a wait for a leak, at a relay that had told the remover that it enforced the removal. |
| Have devices show their newest certificate | They already hand over epochs that the relay lacks. The leak is between two devices that have none, of which one is honest and does not know. |
| A counter in hardware, such as a TPM's | It would tell a reboot from an old disk, and also spare changes their wait for a fourth relay. It is a new feature, and many hosts have none. |

None was built. Edits stay on their devices meanwhile, and a lone relay could not have saved them anyway.

**Test.** `a_relay_that_reboots_alone_passes_edits_on_by_itself` is expected to fail. A fix must still pass `nor_does_such_a_one_that_is_in_touch_with_one_peer_or_none`, which plays the leak.
