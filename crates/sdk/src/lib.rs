//! Tessellate Sync for Rust applications.
//!
//! A [`Client`] is one device of one user. It reaches its [`Group`]s, each of which has one or more [`Board`]s:
//! [`yrs`] documents that every member edits. One background task keeps the connection, and changes relay
//! when it has to.
//!
//! Calls that change something never wait for the network. They take effect on the device, survive a
//! restart, and go out when they can. Waiting for the relays is a separate step, such as [`Board::saved`]
//! or awaiting a [`Pending`]. Those waits have no deadline and may be cancelled freely, so wrap them in
//! [`tokio::time::timeout`] as the app sees fit.
//!
//! `examples/notes.rs` is a whole program.

mod attachments;
mod board;
mod boards;
mod changes;
mod client;
mod detaching;
mod driver;
mod ending;
mod error;
mod event;
mod group;
mod link;
mod options;
mod outside_edits;
mod owning;
mod postponed;
mod shared;
mod storage;
mod tcp;
mod tokens;
mod trash;
mod versions;
mod view;
mod waits;

pub use board::{Board, document_of};
pub use client::{Client, generate_recovery_key, next_recovery_key};
pub use error::{Error, Result};
pub use event::Event;
pub use group::{Group, Pending};
pub use link::{Dialer, Socket};
pub use options::Options;
#[doc(hidden)]
pub use postponed::Unmade;
pub use storage::{MemoryStorage, SqliteStorage, Storage, unlock};
pub use tessellate_device::membership::{
    Asked, Change, ChangeId, ChangeInfo, Committed, DeviceInfo, DeviceStanding, DeviceState, Enrolment,
    Event as MembershipEvent, GroupInfo, InviteInfo, InviteLink, LinkCode, LinkTerms, MemberInfo,
    RecoveryKey, Refused, Revoking, Role, Status, Vault, VaultError, VaultSecret, check_device_name,
};
pub use tessellate_device::{
    Batch, BoardInfo, BoardStatus, Code, Config, Connectivity, EditId, EditState, Edits, Encrypted, Finding,
    MAX_BLOB_BYTES, MAX_IMPORT_BYTES, Piece, Salvage, SalvagedBoard, StorageKey, Store, StoreError, Version,
    VersionError, VersionId, check_import,
};
#[doc(hidden)]
pub use tessellate_device::{Condition, DialReason, KeyEdit, MapKey, MoveReason, Postponed, merge_updates};
pub use tessellate_trust::FederationFile;
pub use tessellate_wire::{
    BlobId, BoardId, BoardKey, DeviceId, Federation, GroupId, NodeId, RelayId, UserId,
};
pub use yrs;

/// Compiles the manual's examples with the tests.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/sdk.md")]
struct Manual;
