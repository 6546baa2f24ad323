# An edit that built on a colleague's waited after a one-way cut

**Found by** a model tester of 0.8, on the real programs. The save took 3.3 to 3.8 s, or 21 s if only the board's owner was cut off.

**Cause.** The colleague's edit was read first in the cut relay's log, and again in the log of the colleague's standby. The device kept only the first place. After its move the record looked as if the new relay lacked it, and that relay would never deliver it again. So the device waited for witnesses, and then published a copy.

**Fix.** A kept record also remembers where it was repeated. Either place counts for witnesses, and the second replaces the first at a move.

**Cost.** A repeat is looked for among the last 1,024 kept records. The second place is not stored.

**Test.** `an_answer_to_a_colleague_is_saved_promptly_after_a_one_way_cut`.
