//! The device's protocol core, free of I/O.

pub mod membership;
