//! The relay's protocol core, free of I/O.
//!
//! A driver owns the sockets, the clock and the threads. Each turn it calls [`Node::set_clock`], feeds in
//! whatever has arrived with the `handle_*` methods, calls [`Node::end_turn`], and carries out every
//! [`Output`]. It takes the next turn when something arrives or at [`Node::deadline`].

mod admissions;
mod beats;
mod blocked;
mod calendar;
mod config;
mod context;
pub mod epochs;
mod gateway;
mod heavy_hitters;
mod histogram;
mod intake;
mod job;
mod link_end;
mod node;
mod owner;
mod peers;
mod rows;
mod scheduler;
mod status;
mod timers;
mod traffic;

pub use config::{Boot, Limits, NodeConfig};
pub use heavy_hitters::Heaviest;
pub use histogram::Histogram;
pub use job::{Job, JobDone, Pool};
pub use node::{Node, Output, SessionId};
pub use owner::bucket::{BucketDone, BucketJob, BucketSettings, objects};
pub use status::{BucketStatus, PeerStatus, Status};
pub use traffic::{Flow, Flows};
