# The app misnamed three endings in a space

**Found by** a model tester, in the app.

**How it showed.** A revoked browser's space page said that the user was no longer a member. The last admin besides the owner was told that a space needs an admin, beside an owner who is one. The owner could leave with no word that the space would have none.

**Cause.** The space's page did not ask for the device's standing, as a board's does, and the two texts were older than owners.

**Fix.** The page says that the browser was revoked, and both texts name the owner.

**Tests.** "a space says why its last admin cannot go, that its owner leaves none, and that a browser was revoked", in `web/tests/app-spaces.test.ts`.
