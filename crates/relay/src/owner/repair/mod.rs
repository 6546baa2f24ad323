//! Finding and fetching what live copying has missed, and answering peers that do the same.

pub mod claims;
pub mod feed;
pub mod filling;
pub mod follower;
pub mod notes;
pub mod peer_reads;
mod pull_window;
pub mod pulls;
mod starts;
mod welcomes;
mod withheld;
