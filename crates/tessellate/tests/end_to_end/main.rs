//! The command and the SDK against real relay processes on loopback.
//!
//! No test measures speed. Waits end on a condition, and fail only after [`harness::PATIENCE`].

mod availability;
mod bad_input;
mod boards;
mod commands;
mod durability;
mod faulty_members;
mod federation;
mod harness;
mod membership;
mod old_stores;
mod operations;
mod secrecy;
mod upkeep;
mod users;
