# A gateway never gets through to owners that answer late

**How it showed.** In [the whole peak](../the-whole-peak-on-0.6.md) and in its copy on one machine, overloaded owners did much work and finished none. Reading the gateway for a loop found this one.

**Cause.** A gateway opens its link to an owner anew after 1.5 s without an answer, and restarts the sessions that used it. It did so again every 1.5 s. Once a round trip through the owners' queues took longer than that, every answer came for a link that was already given up.
Each restart also sent all those sessions' subscriptions and questions again. In a script with 2 s of delay each way, an edit was still unsaved after a minute and 44 restarts.

**Fix.** A link that has timed out is opened anew once, and then waits. Nothing is lost if its first frames were, since the owner answers a frame that it cannot place with `Unlinked`. The script is `a_gateway_gets_through_to_owners_that_all_answer_late`.

**What it does not fix.** The overloaded owners on one machine still collapsed with this change.
