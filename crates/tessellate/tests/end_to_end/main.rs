//! The command and the SDK against real relay processes on loopback.
//!
//! No test measures speed. Waits end on a condition, and fail only after [`harness::PATIENCE`].

mod any_order;
mod applying;
mod availability;
mod bad_input;
mod boards;
mod buckets;
mod catching_up;
mod commands;
mod damaged_stores;
mod devices;
mod durability;
mod failing_disks;
mod faulty_members;
mod federation;
mod fleet;
mod group_rules;
mod harness;
mod limits;
mod membership;
mod moves;
mod node_folders;
mod old_stores;
mod operations;
mod outsiders;
mod packaging;
mod platforms;
mod presence;
mod repeated_commands;
mod rotations;
mod secrecy;
mod single_commands;
mod slow_links;
mod snapshots;
mod spaces;
mod storage_key;
mod tokens;
mod trimming;
mod unsaved_work;
mod unsent_edits;
mod upgrades;
mod upkeep;
mod users;
mod versions;
mod waiting;
