//! Live records on their way from an origin to the other relays, and the receipts that come back.

pub mod absorb;
pub mod copies;
pub mod forwards;
pub mod new_logs;
mod open_batch;
pub mod origin;
pub mod parked;
pub mod pledges;
mod progress;
mod receiving;
pub mod repeats;
pub mod rereading;
mod signers;
