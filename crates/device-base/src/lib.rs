//! What the parts of a device share: its stored rows, its place in each log, what is due when, and the codes of failures.
//!
//! The door is [`rows::Rows`], through which every part reads and writes the [`Store`].

pub mod agenda;
pub mod census;
mod code;
pub mod compression;
pub mod cursor;
pub mod learned_charter;
pub mod listed;
mod mirror;
pub mod purged;
pub mod question;
pub mod renaming;
pub mod rows;
pub mod seeking;
mod store;
pub mod timers;

pub use code::Code;
pub use mirror::{Change, KeyRange, Mirror};
pub use rows::{is_chunk_key, is_content_key};
pub use store::{Batch, MemoryStore, Pair, Store, StoreError};
