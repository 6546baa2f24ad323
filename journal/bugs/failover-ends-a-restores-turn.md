# One relay's crash made restores skip their turns

**Found by** a model tester of 0.8.0. Three editors restored one version as their relay was killed, and "Plan" became "PlanPlanPlan" in 6 of 17 rounds.

**Cause.** A restore went ahead as soon as its device had no majority, or its board had no sync that still counted. Both are so for the instant in which a device changes relay.

**Fix.** A restore goes ahead without its turn only once the majority has been gone for 5 s, or at once if it has none and has never synced the board.

**Cost.** A restore in the first 5 s of an outage waits for their end. One of a board that has yet to sync waits for that, for 10 s at most.

**Test.** `restores_keep_their_turns_while_their_devices_change_relay`.

## A bid that two relays had

A bid counted once it was saved. A sync that four relays answer can then have only one of its two signers among them, who may lie, and one that three answer can have neither.
The sync now begins once a third relay has signed, which costs that relay's round trip. `a_turn_waits_for_a_third_relay_to_sign_for_the_bid` shows it.
A liar that also keeps a sync to three relays can still hide a bid. Nothing tells that from two relays being down.

## A restore that is made offline still doubles text

It must show at once, so it inserts copies under ids of its own, and the other restore cannot know them. [Shared ids and dropping one copy](../restoring-in-turn.md#options) were both built, and both lost work.
What is left is to make no restore without a majority. That breaks the promise that edits go on, for an edit whose worst result is visible and loses nothing, so we have not done it.
