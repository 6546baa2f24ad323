# The command line called an answer complete while a claim stood

A model reviewer of 230106d0 found it by reading. With one relay naming records that it had not supplied, `board show` and `board export` wrote a note and exited with 0. A script took an answer that lacked saved edits for whole, and an export replaced an older file with it.

**Cause.** The claim was treated as a remark on a sync that had ended.

**Fix.** Such a command prints what it has and exits with 3. An export leaves an existing file alone.

**Test.** `a_command_names_the_relay_whose_claim_its_board_lacks`

**Cost.** A lying relay can make these commands exit with 3. They name it.
