//! A relay node's disk: a write-ahead log in front of an embedded store.
//!
//! [`Store`] is what the relay core sees. [`Engine`] implements it, free of threads and files, over a
//! backend: real ones for [`DiskStore`], and a disk that can lose power for [`SimStore`].

mod bucket;
mod disk;
mod engine;
mod fetch;
mod memory;
mod simulated;
mod store;

pub use bucket::{Bucket, BucketError, Listed};
pub use disk::{
    Condition, DiskStore, Event, OpenError, Opened, Options, ReadCounts, WriteGauge, WriteLoad,
    evict_from_cache,
};
pub use engine::{Engine, Failure, Rehearsal};
pub use fetch::{FetchId, Read, Values};
pub use memory::MemoryStore;
pub use simulated::{SimDisk, SimStore};
pub use store::{LogSpan, Store, Ticket};
