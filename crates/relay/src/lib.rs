//! The relay's protocol core, free of I/O.
//!
//! A driver owns the sockets, the clock and the threads. Each turn it calls [`Node::set_clock`], feeds in
//! whatever has arrived with the `handle_*` methods, calls [`Node::end_turn`], and carries out every
//! [`Output`]. It takes the next turn when something arrives or at [`Node::deadline`].

mod config;
pub mod epochs;
mod node;

pub use config::{Boot, Limits, NodeConfig};
pub use node::{Job, JobDone, Node, Output, PeerStatus, SessionId, Status};
