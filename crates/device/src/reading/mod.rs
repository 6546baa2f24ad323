//! Reading any topic from a relay that may be behind or lying. Boards, blobs and mail build on it.

pub mod closed_boards;
pub mod dormant;
pub mod exchange;
pub mod feed;
pub mod holdings;
pub mod lists;
pub mod mailbox;
pub mod news;
mod page_size;
mod prompts;
pub mod subscriptions;
mod synced;
mod timers;
pub mod witnesses;

pub use tessellate_device_base::{cursor, listed, renaming};
