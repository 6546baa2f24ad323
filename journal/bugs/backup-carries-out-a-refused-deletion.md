# A backup carried out an account's deletion that had been refused

**Found by** a model tester, on the real programs.

**How it showed.** A last admin asked for the deletion offline, and its store was backed up. The change was refused. After the user had promoted a colleague, the backup synced, ended the account without the key, and deleted a later private board.

**Cause.** The store held the signed end, and nothing of what the device knew. A refusal leaves no trace at relays.

**Fix.** [The end is now the commit point](../calls-of-many-steps.md). Until it is published it is only in memory, and a store that opens with an unpublished deletion refuses it. That also holds for a deletion that release 0.8 had stored.

**Tests.** `a_backup_does_not_carry_out_a_deletion_that_was_refused`, in `crates/sim/tests/membership/owners/ended_users.rs`.

**Cost.** A deletion that is interrupted before the end is published needs the recovery key again.
