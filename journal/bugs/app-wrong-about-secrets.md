# The app said untrue things about recovery keys, device codes and links

**Found by** a model tester of 9551f289, whose part was the whiteboard app in Chromium.

| What it said | Cause | Fix |
|---|---|---|
| A new key that had not taken effect "was replaced". | The core had one standing for every key that is not the current one. | `KeyUnconfirmed` is a standing of its own. |
| The old key, which alone worked, was "not your current recovery key". | One pattern turned every message that names a recovery key into that sentence, including "replace it again". | Each message has its own wording. |
| Nothing, when a replacement ended after a reload. | Only the dialog's promise told of it. | The list of changes shows it until the user has seen it. |
| Nothing, when a replacement ended invite links. | Only the revocation of a device looked for links. | Both warn with the same list, and the notice counts those that ended. |
| A cancelled device code "was used already", with advice to look for a thief. | The core had one standing for both. | `CodeCancelled` is a standing of its own. |
| A link that had yet to commit "has expired or was ended". | Relays have no Welcome in either case. | The page names both causes, and tries again until it is let in. |
| It asked for the recovery key after every reload, for a board that the key cannot open. | The app guessed from "began by recovery" and "some board is waiting". | The core says when the key has opened all that it can, and the package remembers that. |

**Rejected by reading.** A link could carry the epoch in which it was made. If that is still the newest epoch, the link has surely not committed, but after any other change the holder is as unsure as before.
The app could also hold a link back until it commits, which would stop an admin from sending one while three relays are out of reach.

**Cost.** An open page with a dead link asks relays for its Welcome a few times in every quarter of a minute.

**Tests.** `web/tests/secrets.test.ts`, and the last two in `crates/sim/tests/membership/recovery_keys.rs`.
