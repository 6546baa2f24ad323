# What a share cannot hide

Model testers and reviewers of 0.8.0 left five leaks that need no changed relay. This entry says why each is still open, and what would end it.

## Text that was deleted beside two relays

An editor deletes a password while it reaches only relays A and B. An admin who reaches only C, D and E adds a user, who gets the password.

**Three relays cannot do better.** Let the password be written while all five are in touch, and deleted after the split. C, D, E, the admin and the newcomer then see exactly what they would if A and B were down and nobody had deleted anything. In that second run the password is live content. So either the newcomer reads it in both runs, or it reads the board in neither.

| Option | Result |
|---|---|
| A share waits for four relays' witnesses, one of which has any saved edit | Tried, with [this patch](what-a-share-cannot-hide.patch). The script's add then never ends on the side of three, so nothing leaks. But nor does any add or link end while two relays are down, and `a_member_saves_edits_at_two_relays_that_missed_its_add` fails. |
| Relays keep records from before a user's joining from it until a renewal has covered them | Not built. It cannot help in the run above, where the newcomer has the password before any late record exists. Where the password too lies only on A and B, it withholds saved edits until a writer returns, and a record can hold both the password and text that stays. Relays would also need the heads that the sharer has read, for every board. |
| The newcomer's device stores no deleted content | It would pass a search of the store, and hide nothing from changed code. |

We kept adds working with two relays down. A share already waits for four whenever its relay has four in reach.

## A link that is used soon after a deletion

Suppose that a deletion is saved and every member is then gone. Relays hold ciphertext in which the deleted content is mixed with the rest, and a guest has every key. It gets both or neither. [Giving it neither](holding-a-links-guests.md) was built, and left guests waiting in the most ordinary use of a link.
So the leak ends only if no deletion is saved before its renewal, which makes every drag upload the board. We made no new attempt.

## A deleted subdocument

A cut whose paste is still offline looks to every other device and relay exactly like a deletion. A newcomer that is added meanwhile, and comes online after the paste with nobody else there, must read the content. So relays must hold it in a form that the newcomer can open with the reference alone, and an app's reference is only a `guid`, which need not be secret. [Ending this](deleting-subdocuments.md) takes a new call or a new kind of reference. We made no new attempt.

## Old titles and the names of versions

Neither is impossible to hide. For titles we worked out a design that differs from the [last](bugs/names-and-titles-reach-newcomers.md), and did not build it.

- The founder draws a *title secret*. Each new title replaces it by a hash of it with that epoch's key, and is sealed under the result. A title gives way to any other, so the chain has no branches.
- A newcomer gets only the present secret, in the encrypted part of its Welcome, and cannot go back from it. A removed member lacks the epoch's key, and cannot go on.
- It needs a new field in every member's stored state, a way for a link's seat to pass the secret on, and a repair for a committer that hands over a wrong one.

Names must leave the catalogue, which writers of 0.8 fold to the same bytes as those of 0.9.

## A relay that is over 2 s late

We weighed a lease: a relay delivers only while a peer has lately told it that no removal is under way. Edits must go on at a relay that is cut off, so the lease has to lapse into serving after some time T. Until its late messages come, a late relay sees just what a cut-off one does. So it serves after T too, and the lease only moves the limit from 2 s to T, while every cut-off relay stalls its editors for that long.
It would help a relay that is steadily late and knows so. But when all five are starved, none would deliver. It was not built. The [earlier entry](bugs/late-relay-serves-a-removed-device.md) has the other options.
