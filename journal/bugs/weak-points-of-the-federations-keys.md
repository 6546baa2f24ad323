# The federation's keys have three weak points

**Found by** a model, when [changes to the federation](../federation-changes.md) were designed. The second cannot be mended, and is in the guarantees' "What cannot hold", as is what remains of the first. The third is fixed.

## One lying operator can fork the chain of amendments

Two pairs of honest operators each endorse another proposal, and the liar endorses both. The federation outlives two operators, so three must be able to replace them. A pair that endorses with the liar cannot tell whether the other two are gone or are endorsing something else. These ways round were reasoned through:

| Design | Why not |
|---|---|
| Four endorsements, under a new signing purpose so that the liar cannot use the old form | It works. But two operators that are gone could never be replaced, and a liar could stop the replacement of one, or of a stolen key. Every operator's procedure would change too. |
| Three of the four *other* seats, with a chain for each seat | Two such sets share two seats, so one seat's chain cannot fork. But amendments of different seats must then merge in any order, so retired keys could endorse a "concurrent" one for ever. |
| `endorse` first tells the running relays, and refuses if they know a rival | A fork would then also need the pairs to be cut off from each other, as a group's does. The proof still applies, and keys could no longer sign offline. It is a new protocol, and was not built. |
| The branch with more endorsements wins later | Certificates name a key by its place in the seat's list, so the losing branch's epochs would stop verifying. |

**Fix.** The proof covers only operators who believe that two others are gone, and they can say so. Otherwise `endorse` tells its own nodes first, and then needs three other relays to answer that their operators have endorsed no rival.
Silence counts against the proposal, which is what the third row had missed. The last of the four honest operators finds only its partner and the liar, and refuses. No format changes, and three endorsements still do.
The nodes' notes also stop an operator who has lost its own ledger. `endorse` used to go by its file if none of its nodes answered, and now refuses. [A new node lacked the notes](endorsement-forgotten-by-new-node.md), which has been fixed since.

**Cost.** Signing offline, or with two relays down, takes `--unchecked`. Nodes of 0.6 cannot answer, so the check waits for `safeguards`.

**Tests.** `one_lying_operator_cannot_fork_the_keys` now runs the real commands. It used to merge two charters with three endorsements each, which must both pass. `the_two_sides_of_a_fork_refuse_each_others_keys` shows that a fork is noticed.

## Three retired keys mislead a device with an old file

That device knows nothing that the thief does not. An expiry date on the file would only narrow the window, and would lock out every app that is not updated. Keys that erase their past by themselves are the same as destroying retired keys, which the manual asks for.

## The key that signs tokens could not be changed

A stolen one admitted users to the relays for good, though to no group. Three operators can now [replace it](../limits-on-tokens.md).
