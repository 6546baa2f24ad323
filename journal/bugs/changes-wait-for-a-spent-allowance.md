# Two seeds whose changes still waited a minute after the last fault

**Found by** a model tester's sweep of 40,000 seeds at 6dba9c2. Both seeds have a liar, which has no part in either failure. In both, a user had spent its [allowance of changes](../allowances-of-changes.md).

**Seed 41014686 was a fault of the simulator.** A viewer floods the group, and the run removes it when the faults end, since its own backlog would last for minutes. The founder asked for that removal from an old epoch,
and it was rightly refused because the group had changed meanwhile. The run ignored the refusal and then waited for the flooder. It now asks once more, and the seed passes at that commit.

**Seed 41032198 was a fault of the device.** Five copies of one device ran at once, and four of them had rotations to make. Each rotation leaves the other copies behind, and each of those rejoins. After 22 epochs in 10 s the allowance was spent, and further epochs came up to 34 s apart.
The work grows with the copies times the rotations: in the script, five copies with three rotations each had made 94 epochs after 15 minutes, and had not finished.

**Fix.** A rotation that has lost a race, or that follows a rejoin, now serves all that follow it in a row and were asked for before it was signed, since its keys were drawn after those calls. It does so only if the device's own intent is the one that commits,
because a copy may have signed the same wish earlier. The list is not stored, so after a restart the later rotations take an epoch of their own.
Our first version let every rotation do so. Two scripts that flood a group with rotations then failed, so one device's rotations still take an epoch each.
Our second did so only after a lost race, and 2 of 30 seeds still spent the allowance. Sharing after rejoins too left 6 of 60.

A trace showed the other half of the cause. When four copies are left behind, all ask at once, the first outdates the other three, and those ask again: ten intents, of which six are refused and paid for.
Relays, committers and the author now drop a rejoin that is outdated, and a committer takes only one of a device's rejoins into an epoch.

Each rotation still costs a rejoin for every other running copy, so copies that keep rotating can spend the allowance, as any other changes can.

**Test.** `five_running_copies_that_all_rotate_come_to_rest_within_a_minute`, in `crates/sim/tests/membership/copies.rs`.

**Copies that await each rotation.** A model tester showed on the command line that five copies still stall if each asks for its next rotation only when the last has ended. We had called this fixed on a script that asks for all at once.
`five_running_copies_that_await_each_rotation_come_to_rest_within_a_minute` is expected to fail.

**Since then** that test passes. [Another file](rotating-copies-time-out.md) has the fix, and what is left.
