# A link code that relays had refused passed for saved

**Found by** a model tester of 230106d0.

**How it showed.** Past the monthly quota, `device link` exited with 0, and the new device was told that another had used the code.

**Cause.** Mail that belongs to no change had nobody to hear of its refusal. A new device took any end of its claim for a rival's success.

**Fix.** A refused code is dropped from the list of devices and listed as a refused change, and the command fails. A new device whose first mail is refused stays `Linking`, and sends it again until its code expires.

**Tests.** `a_link_code_that_relays_refuse_is_reported_and_not_listed`, `a_device_whose_use_of_a_code_relays_refuse_tries_again`.

**Cost.** None.

A code for which a group has no room passed for done in the same way. It is now listed as refused there, and the command prints it and then fails.
