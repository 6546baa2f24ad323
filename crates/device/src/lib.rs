//! The device's protocol core, free of I/O.
