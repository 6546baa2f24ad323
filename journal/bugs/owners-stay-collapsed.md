# After one pause, a shard's five owners saved nothing more

**Found by** a model tester of 230106d0. It is probably what broke [the whole peak](../the-whole-peak-on-0.6.md).

**How it showed.** Owners at two thirds of their capacity, with separate gateways and 2,600 devices, were paused for 15 s. Of 100 edits a second, none was saved 70 to 90 s later, and the run ended with 2,600 violations.

**Cause.** Every session began again at once, and owners handled all requests as they came. That made heartbeats late, so briefings began again, gateways changed owner and devices changed relay. Each of those brought the same requests again.

**Fix.** Subscriptions and questions wait at the owner for their share of a turn. An owner does not send gateways away for want of time unless its peers have some. A link's end does not count its own absence as the other's silence.
[The design](../owners-recover-by-themselves.md) has what each step gains. The same case was back at its rate within 20 s, with no violation.

**Test.** `owners_recover_from_a_pause_from_a_storm_and_from_a_burst`.

**Cost.** A busy owner opens boards later, and keeps up to 128 MiB of requests. A device that has been told to expect a wait stays up to 15 s longer with a relay that does not answer its subscription.
