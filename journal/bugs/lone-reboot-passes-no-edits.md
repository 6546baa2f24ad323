# A relay that reboots alone cannot pass on edits

**Found by** the [audit](../audit.md), whose `alone.py` shows it on the real programs. It is listed under [what cannot hold](../../docs/guarantees.md#what-cannot-hold).

**Cause.** A reboot clears the [proof that a disk is current](../proving-a-disk-current.md). An old disk may have forgotten a removal, so the relay admits no reader until one peer has reported.

**The attempt.** A model reviewer judged that to be a choice, since a relay that is cut off from a removal passes edits on too. So we built it: [the patch](lone-reboot-passes-no-edits.patch) serves readers once every peer is silent.
The edit is then seen within the minute in which it was not before. But `nor_does_such_a_one_that_is_in_touch_with_one_peer_or_none` fails: a removed device is handed a later edit, by a relay that the remover had been told enforces the removal.

**Why nothing does both.** Take one run in which the relay loses power, and one in which it first learns of a removal and then boots from the same disk as in the first. A sender that was offline meanwhile and the reader send it the same bytes in both.
It must pass the edit on in the first and must not in the second, because a node with an old disk has to catch up before it answers. A relay that is merely cut off has forgotten nothing, and has been reported as not enforcing the removal.

| Other evidence | Why it does not help |
|---|---|
| Devices show their newest certificate. | They already hand over epochs that the relay lacks. Here the honest one has none, and the removed one need not show its own. |
| The disk says when it was last written. | A short gap bounds what was forgotten only if clocks are right, and a removal takes under a second. |
| A counter in hardware, such as a TPM's | It would tell the runs apart, and also spare changes their wait for a fourth relay. It is a new feature, and many hosts have none. |

Edits stay on their devices meanwhile, and a lone relay could not have saved them anyway.

**Tests.** The one above, and `a_relay_that_reboots_alone_passes_edits_on_once_one_peer_is_back`.
