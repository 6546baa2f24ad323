//! Runs the relay core on real sockets and disks.
//!
//! One thread takes the core's turns and runs the trunks. Whatever may be slow happens on other threads, which
//! report through a mailbox: handshakes, a busy node's sockets, the core's jobs, the disk, and watched files.

mod abridging;
mod admin;
mod blocklist;
mod boot;
mod bucket;
pub mod cluster;
pub mod config;
mod devices;
mod driver;
mod endorsements;
pub mod files;
mod home;
mod jobs;
mod mailbox;
mod memory;
mod metrics;
pub mod newest;
mod orders;
mod pace;
mod process;
pub mod report;
mod services;
mod timers;
pub mod trunk;
mod watcher;

/// For the fuzz targets.
#[doc(hidden)]
pub mod handshakes {
    pub use crate::devices::handshake::shake_hands;
    pub use crate::devices::tls::{Opening, Tls, for_devices};
}

pub use blocklist::Blocklist;
pub use config::NodeFile;
pub use endorsements::{Backing, Stance};
pub use home::Home;
pub use orders::OrderRefused;
pub use process::{check, run};
pub use report::{Report, TrunkReport};
