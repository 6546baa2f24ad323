# Commands panicked when their reader had gone

**Fixed.** `operator status --json | head -0` panicked, as did every operator's command, the demo, and any command whose standard error was closed. A model tester found it.

All commands now write through `output.rs`, and clippy denies the printing macros in the crate. A result that cannot be written is an error, and so is a recovery key. A note is dropped.

Test: `no_command_panics_when_its_reader_has_gone`.
