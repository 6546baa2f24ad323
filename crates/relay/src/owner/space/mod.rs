//! Bounding what is stored: quotas, the reserve on the disk, and the snapshots that let logs be trimmed.

pub mod allowances;
pub mod closed_boards;
pub mod cut_queue;
mod cuts;
mod endorsements;
pub mod erasing;
pub mod erasures;
pub mod history;
pub mod joins;
mod objections;
mod orphans;
pub mod quota;
pub mod reserve;
pub mod reserve_share;
mod retention;
pub mod retired_logs;
mod samples;
pub mod shedding;
pub mod snapshot_list;
pub mod snapshot_questions;
mod snapshots;
mod stories;
mod tallies;
pub mod trims;
mod unbound_snapshots;
pub mod usage;
mod versions;
