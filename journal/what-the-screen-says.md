# What the screen says

The app took a change's state from the promise of the call that made it. With three relays down that promise never ended, so a
removal vanished with its dialog, and a link that was asked for could never be copied. The indicator spoke only of the user's own edits, so it
said "Saved" over a canvas that had not loaded. Both had one cause: the page guessed at state that the device had, and could not ask for.

## The list of changes

| Option | Why not, or why |
|---|---|
| The app notes its calls in `localStorage` | Every app and the command line would write it again, and it cannot learn an outcome that came while no page listened. |
| Derive the list from the groups' stored wishes | It needs no new row, and would describe an old store's changes too. But a wish is a part of a change: revoking a device with no groups has none, an add has one for each user, and all are gone before the last mail is saved. |
| A row for each change, with what was asked | Chosen. It costs two small writes in batches that were synced anyway. A change that 0.3.0 left waiting is listed as unknown. |

The first two were reasoned about and not built. The row stays after the outcome, for the latest 64. Without that, a refusal that comes between a reload and the first listener is lost, and
`Client::outcome(id)` could not tell "committed" from "never heard of". The kept outcomes also tell an admin that a link of theirs was ended by someone else's removal:
it is a link that this device made, that has not expired, that it did not revoke, and that the roster lacks. That needed no message.

A link's secret is now stored on the device that made it. That is safe only because revoking a device ends the group's open links.

## Clearing a group

The first version erased every row of the group. Both of its tests failed: after a restart the group was back, with its title. The inbox had been read again from its last confirmed
cursor, the invitation led to a Welcome that relays still held, and the device joined, followed the epochs and was removed once more. So a cleared group keeps its summary,
emptied but for the status and the last epoch. The rule that a removed device ignores older Welcomes then covers it, with no new state.

The outbox is spared. By then it holds only proofs of saved edits, which other members may need.

## Old invitations

A new device reads every invitation that its user ever got, and follows each for 30 days, since an add may commit long after its invitation. Hiding all groups that are
not joined yet would break `client.sync()` followed by a sync of each listed group, which the command line does. So the SDK lists an invitation until relays deny it, and the package,
whose list people see, only once a relay bears it out.

## The indicator

"Saved" now needs the board to be synced as well. "Saving…" appears at once, which is the truth, and stays for a second after the last save, so steady typing shows one change each way.
Delaying "Saving…" instead would also stop the flicker, but would say "Saved" of an edit that is not. Trouble with the connection is told after 1.5 s, because every start and
every change of relay passes through "offline". Until a board has synced once, that time shows as "Loading…".

Banners sit below the canvas. Above it, one that appears in the middle of a stroke would move the canvas under the pen.

## Double clicks

Guarding each button would miss the next one, and the second click often lands on a different button that has taken the first one's place: "Continue" on the
recovery-key screen, or the confirmation. One listener drops every click with a count above one. A confirmation also takes no answer for half a second, which covers two presses of Enter.

## The cache

The service worker asked the network first and used its cache only on an error, so a network that hangs gave a blank page. Files with a hash in their name now come from the cache. The page and the
federation file get one second. Serving those from the cache too would be quicker, but a new release would then delete the old page's scripts while that page is running.

## A viewer's name

Names lived in presence, which nobody stores, and in the document, which a viewer cannot write. A viewer who came and went while no editor was online stayed "Unnamed". A name beside the
user's key packages would be readable by relays. Mail to the admins would need a new kind of mail, and an admin online to copy it into the document. The roster is the one thing that a viewer can change
alone and that only members can read, so the name goes there, sealed like the title. It costs an intent, and the name's bytes in every Welcome. So the app does it for viewers only. The other two were not built.

## What the tests found

The test of a removed user showed that a removed member's refused edits became `saved` after a reload. The worker dropped the refusal when the stored board already held those edits, and
a former member's board always does, since it is never rebuilt. On a phone, the first layout put Share on a third line of the bar and pushed the list of boards off the screen. Only screenshots showed either.
