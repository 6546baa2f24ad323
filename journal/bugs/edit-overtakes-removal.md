# An edit overtook the removal before it

A model tester opened a cached document, called `remove()` and wrote on another board. The removed user read that in 20 of 20 rounds. The removal was parked until the document's catch-up had come, in a queue that edits did not look at.

A removal now waits for nothing, and takes the earlier changes of its group with it, as [the design](../one-place-to-park-calls.md) says. The test is the first in `web/tests/call-order-node.test.ts`. It costs nothing.
