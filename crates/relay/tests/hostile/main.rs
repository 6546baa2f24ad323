//! Well-formed and validly signed, but hostile, messages to running relay cores on the real storage engine.
//! No core may panic, work and memory must stay in proportion to the bytes sent, and each store must open again.

mod arena;
#[allow(dead_code)]
#[path = "../../../epochs/tests/epochs/device.rs"]
mod device;
mod from_devices;
mod from_peers;
mod metered;
mod prompts;
#[allow(dead_code)]
#[path = "../edit_path/rig.rs"]
mod rig;
mod seeded;
mod seeded_epochs;
mod seeded_repair;
