# A space's card leads to its first board until its list has loaded

A test in `web/tests/app-spaces.test.ts` clicked a space's card just after a sign-in, and came to a board in place of the space's page. The home page tells a space from a single board by its list, and takes it for a board until that has loaded.

This is open, and has no test of its own. That test is about a revoked browser, and now waits until the card is a space's.
