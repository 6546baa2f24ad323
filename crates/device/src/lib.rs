//! The device's protocol core, free of I/O.
//!
//! A driver owns the sockets, the clock and the disk. Each turn it calls [`Device::set_clock`], feeds in
//! whatever has arrived with the `handle_*` methods and makes the app's calls, calls [`Device::end_turn`],
//! and then drains [`Device::poll_output`] and [`Device::poll_event`]. It takes the next turn when something
//! arrives or at [`Device::deadline`].

mod attachment_cache;
mod blob;
mod board;
mod config;
mod context;
mod device;
mod drafts;
mod encrypted;
mod error;
mod event;
mod fragment;
mod moves;
mod obstacles;
mod outbox;
mod own_removals;
mod reading;
mod refusals;
mod roll_call;
mod salvage;
mod sealing;
mod trash;
mod upgrade;

pub use attachment_cache::keys_of_unfinished_downloads;
pub use blob::MAX_BLOB_BYTES;
pub use board::Preloading;
pub use config::Config;
pub use context::Context;
pub use device::Device;
pub use device::attachments::Piece;
pub use device::diagnosis::Finding;
pub use device::import::{MAX_IMPORT_BYTES, check_import};
pub use device::ledger::WorkSoFar;
#[cfg(feature = "yrs")]
pub use device::postponed::{Condition, KeyEdit, Postponed};
pub use device::spaces::{BoardInfo, subdocument_board};
pub use device::versions::{Version, VersionError};
#[cfg(feature = "yrs")]
pub use document::YrsDocument;
#[doc(hidden)]
pub use document::fold as fold_updates;
pub use document::{
    Added, BadUpdate, BoardState, Contest, Document, MapKey, Showing, ValueId, VersionId, merge_updates,
};
pub use encrypted::{Encrypted, StorageKey};
pub use error::Error;
pub use event::{BoardStatus, EditId, EditState, Edits, Event};
#[doc(hidden)]
pub use fragment::fragment_payloads;
pub use salvage::{Salvage, SalvagedBoard};
pub use sealing::unseal;
pub use tessellate_device_base::{
    Batch, Change, Code, KeyRange, MemoryStore, Mirror, Pair, Store, StoreError, is_chunk_key, is_content_key,
};
use tessellate_device_base::{agenda, compression, learned_charter, purged, rows, seeking, timers};
use tessellate_document::{self as document, blob_name};
use tessellate_link::{self as link, calendar, carrier};
pub use tessellate_link::{ConnectionId, Connectivity, DialReason, MoveReason, Output};
pub use tessellate_membership as membership;
pub use upgrade::prepare_upgrade;
