//! The membership rules, through the public API.

mod epochs;
mod world;
