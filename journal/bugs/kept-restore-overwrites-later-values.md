# A restore overwrote later values that were on their way

**Found by** a model tester of 290c7358.

**How it showed.** In 13 of 23 runs, values that Bob set during Ann's restore were the version's again, and in no version.

**Cause.** Of two values for one key the higher client id wins, and the restore's was random.

**Fix.** A restore sets values under an id below 2^22. A writer's random 32-bit id still loses once in 2,048. A smaller range would make it likelier that two restores at once draw one id, which is now one in four million.

**Test.** `a_value_that_crosses_a_restore_keeps_its_key`.
