# A viewer could set another member's awareness state

**Found by** a model tester of 6dba9c2, who was given merging and boards.

**How it showed.** A viewer sent a state under Ada's client id. It replaced her own, which her device then signed. A deeply nested one ended her process when she next encoded it.

**Cause.** `applyAwarenessUpdate` takes any state with a higher clock, the local client's too, and the provider passed it whatever a member sent.

**Fix.** The provider drops entries for its own client, and for one that another user was heard with first. That is remembered after the state has gone, as Yjs remembers its clock.

That first fix let a member who got to a newcomer first hide Ada's cursor there, since nothing ties a client id to a user. The second user who is heard with an id is now shown under a spare one, so neither hides the other.
Deriving every id from its user would have done too, but apps expect an awareness id to be the document's client id.

**Test.** "a viewer cannot speak for another member's awareness client" in `web/tests/provider.test.ts`. Each message is copied once more.
