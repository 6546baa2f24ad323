# A removed device fetched empty pages without a pause

**How it showed.** Seed 160036262 ended in a storm of traffic at c82da240, with about 1,000 fetches a second. The message named another device's waiting change, which had nothing to do with it.

**Cause.** A removed device asks each relay for what it was last sent, until a page is empty. It took an empty page for the end only if it had no subscription. A relay that had not heard of the removal granted one, so the device asked again at once. An honest relay soon hears, but this one lied, and also repeated its pages.

**Fix.** An empty page is the end unless the relay has named records that the device lacks. The script is `it_stops_asking_a_relay_that_has_not_heard_of_the_removal`.
