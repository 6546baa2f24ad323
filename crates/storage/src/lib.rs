//! A relay node's disk: a write-ahead log in front of an embedded store.

mod memory;
mod store;

pub use memory::MemoryStore;
pub use store::{LogSpan, Store, Ticket};
