//! Devices' requests and subscriptions, and what is sent to them.

pub mod audiences;
pub mod backfill;
pub mod bridges;
mod cursors;
mod directory_fold;
mod dormant;
pub mod downlinks;
mod fetches;
mod intents;
mod keys_mail;
pub mod last_sent;
pub mod listings;
pub mod lookup;
mod news;
pub mod own_edits;
mod pacing;
mod presence;
mod proofs;
pub mod recalls;
mod requests;
pub mod waiting_room;
pub mod witness;
