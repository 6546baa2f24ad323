# Two commands on one home waited for each other across a pipe

A model tester piped `board export` into `board import`, and `attachment get` into `attachment add`, which then saved an empty file. A command held its home while it read standard input or wrote to a full pipe.

Input is now read before the home is opened. Commands that may print much write to a pipe only once they have closed it. The test is `a_command_that_waits_for_a_pipe_leaves_its_home_to_others`. A piped attachment, and output over 64 MiB, pass through a temporary file without a name.
