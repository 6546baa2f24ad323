# A list never synced while an unproven board was open

Seed 120002571 ran for ever, with no simulated time passing. A board that only relays list is shown once a page has proved that a writer made it. Each look at the list queued that check, and the end of the turn dropped it,
because the board was open. So the list was synced until it was looked at, and the SDK's `sync_boards` has the same loop as the simulator.

A check is now queued only if it can start. The test of a board that a liar makes up now also opens that board, and the simulator gives up after 1,000 looks.
