//! The relay's protocol core, free of I/O.
//!
//! A driver owns the sockets, the clock and the threads. Each turn it calls [`Node::set_clock`], feeds in
//! whatever has arrived with the `handle_*` methods, calls [`Node::end_turn`], and carries out every
//! [`Output`]. It takes the next turn when something arrives or at [`Node::deadline`].

mod admissions;
mod door;
mod intake;
mod job;
mod node;
mod owner;
mod questions;

pub use beats::Haste;
pub use door::{Door, Rates};
pub use job::{Job, JobDone, Pool};
pub use node::{Lag, Node, Output};
pub use owner::bucket::{BucketDone, BucketJob, BucketSettings, objects};
pub use tessellate_epochs as epochs;
use tessellate_gateway as gateway;
pub use tessellate_relay_base::{
    Boot, BucketStatus, Flow, Flows, Heaviest, Histogram, Limits, NodeConfig, PeerStatus, SessionId, Status,
};
use tessellate_relay_base::{
    beats, blocked, calendar, context, ladder, link_end, peers, rows, scheduler, timers,
};
