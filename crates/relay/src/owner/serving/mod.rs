//! Devices' requests and subscriptions, and what is sent to them.

pub mod audiences;
pub mod backfill;
mod cursors;
pub mod downlinks;
mod fetches;
pub mod listings;
pub mod lookup;
mod pacing;
mod presence;
mod requests;
pub mod witness;
