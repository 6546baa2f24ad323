# published() resolved before a signed-in device listed any board

A model tester saw an empty `client.boards` after `published()` in about half of its sign-ins, so the manual's example would have made a second board. The device had read its invitations, and lists a group only once a relay has borne its invitation out.

While the list is empty, `published()` now also waits for relays to answer for those invitations. It does not wait for all of them, since anyone can send one. The test is in `web/tests/subdocument-work-node.test.ts`. It costs a round trip or two after a sign-in.
