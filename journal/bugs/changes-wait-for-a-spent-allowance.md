# Two seeds whose changes still waited a minute after the last fault

**Found by** a model tester's sweep of 40,000 seeds at 6dba9c2. Both seeds have a liar, which has no part in either failure. In both, a user had spent its [allowance of changes](../allowances-of-changes.md).

**Seed 41014686 was a fault of the simulator.** A viewer floods the group, and the run removes it when the faults end, since its own backlog would last for minutes. The founder asked for that removal from an old epoch,
and it was rightly refused because the group had changed meanwhile. The run ignored the refusal and then waited for the flooder. It now asks once more, and the seed passes at that commit.

**Seed 41032198 is open.** Five copies of one device ran at once, and four of them had rotations to make. Each rotation leaves the other copies behind, and each of those rejoins. After 22 epochs in 10 s the allowance was spent, and further epochs came up to 34 s apart.
The work grows with the copies times the rotations: in the script, five copies with three rotations each had made 94 epochs after 15 minutes, and had not finished. We have not tried a fix. One rotation could serve all that a device was asked for before it was signed.

**Test.** `five_running_copies_that_all_rotate_come_to_rest_within_a_minute`, in `crates/sim/tests/membership/copies.rs`, is expected to fail.
