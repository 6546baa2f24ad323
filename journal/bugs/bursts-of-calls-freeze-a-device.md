# A thousand links or versions at once froze a device

**Found by** a model tester of 230106d0, in the npm package.

**How it showed.** 2,000 calls of `createInvite` froze the worker for over 37 s. Of 1,100 calls of `saveVersion`, none was listed after 100 s.

**Cause.** Each new link compared every stored link with every live one, which was two thirds of a profile. Each awaited version parsed all drafts and the outbox after every turn.

**Fix.** The live links are a set, and the unsaved versions are found once a turn. In the simulator on a busy machine, 1,100 versions then took 30 s in place of 105, and exactly 1,000 were made.

**Test.** None, since the answers are the same and only processor time differs. The work still grows with the square of the burst.
