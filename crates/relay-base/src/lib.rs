//! What the gateway, the epochs and the owner of a node share: the clock, the peers, the scheduler, the tables of
//! rows, and the frames that are about to leave.
//!
//! The door is [`context::Context`], which the node lends to each part in turn.

pub mod beats;
pub mod blocked;
pub mod calendar;
pub mod config;
pub mod context;
pub mod heavy_hitters;
pub mod histogram;
pub mod ladder;
pub mod link_end;
pub mod peers;
pub mod rows;
pub mod scheduler;
pub mod status;
pub mod timers;
pub mod traffic;

pub use config::{Boot, Limits, NodeConfig};
pub use context::{Outgoing, SessionId};
pub use heavy_hitters::Heaviest;
pub use histogram::Histogram;
pub use status::{BucketStatus, PeerStatus, Status};
pub use traffic::{Flow, Flows};
