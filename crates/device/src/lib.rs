//! The device's protocol core, free of I/O.
//!
//! A driver owns the sockets, the clock and the disk. Each turn it calls [`Device::set_clock`], feeds in
//! whatever has arrived with the `handle_*` methods and makes the app's calls, calls [`Device::end_turn`],
//! and then drains [`Device::poll_output`] and [`Device::poll_event`]. It takes the next turn when something
//! arrives or at [`Device::deadline`].

mod config;
mod device;
mod document;
mod error;
mod event;
pub mod membership;
mod store;

pub use config::Config;
pub use device::{Context, Device};
#[cfg(feature = "yrs")]
pub use document::YrsDocument;
pub use document::{BadUpdate, Document};
pub use error::Error;
pub use event::{BoardStatus, ConnectionId, Connectivity, EditId, EditState, Edits, Event, Output};
pub use store::{Batch, MemoryStore, Store, StoreError};
