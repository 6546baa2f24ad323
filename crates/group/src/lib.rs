//! Membership rules and MLS state, computed alike by members and relays.
//!
//! A device asks for a change with an [`Intent`]. A committer folds the waiting intents into an
//! [`EpochValue`] with [`Member::propose`]. Relays check it with [`Observer::validate`] before they
//! vote. Once it is chosen, members call [`Member::process`] and newcomers [`Member::join`].
//! All of them run the one rule in [`Roster`], so each intent has the same [`Outcome`] everywhere.
//!
//! Nothing here does I/O or reads a clock, and all randomness, MLS's too, comes from the caller's
//! generator. Certificates are the caller's to check.

mod chapter;
mod content;
mod error;
#[cfg(feature = "faults")]
pub mod faults;
mod handover;
mod history;
mod identity;
mod intent;
mod invite;
#[cfg(test)]
mod made_up_welcomes;
mod mailbox;
mod member;
mod mls;
mod names;
mod observer;
mod package;
mod premise;
mod renewals;
mod restating;
mod revocation;
mod roster;
mod sparing;
mod step;
mod stored;
mod trust;
mod value;

pub use chapter::{CHAPTER_EPOCHS, Chapter, Chapters};
pub use content::{ContentKey, KeyLink, SealStamp};
pub use error::Error;
pub use handover::HandoverStep;
pub use history::MAX_SHARED_LINKS;
pub use identity::Identity;
pub use intent::{Action, FreshRejoin, Intent, IntentId, KeyUpdate, Outcome, Reason, Role};
pub use invite::{InviteLink, LinkTerms};
pub use mailbox::{Directory, InboxAccess, Mail};
pub use member::{Member, Roots, Status};
pub use mls::Standby;
pub use names::MAX_NAME_BYTES;
pub use observer::Observer;
pub use package::{KeyPackage, Keyring, PackageKind};
pub use premise::{Assumption, Premise};
pub use renewals::Renewals;
pub use revocation::{MAX_SPARED, Revocation};
pub use roster::{
    Access, AccessChange, AsOf, DELETED_KEPT_S, Effect, Inheritance, Invite, MAX_BOARDS_PER_PURGE, MAX_MOVES,
    MAX_ROLES_PER_INHERIT, Move, Moves, Payer, Progress, Purged, Roster, Seat, SeatKind, Subject, Transition,
    Unseen, WriteRight, can_be_purged, has_room_for_key, role_after, rules_in_use,
};
pub use value::{EpochHeader, EpochValue};

/// The newest version of the rules. Every epoch names the one that it was made under.
pub const RULES_VERSION: u16 = 7;
/// Every device that can reach the relays follows this version, so no new epoch is made under an older one.
pub const BASE_RULES: u16 = 4;
/// An intent can be decided until the group is this many epochs past the one that it names.
pub const INTENT_WINDOW_EPOCHS: u64 = 256;
pub const MAX_INTENTS_PER_EPOCH: usize = 4096;
/// Leaves room in a frame for the commit and the Welcome.
pub const MAX_INTENT_BYTES_PER_EPOCH: usize = 2 * 1024 * 1024;
/// Devices, recovery keys and invite links in one group. Rules before version 6 allow half as many.
pub const MAX_SEATS: usize = 10_000;
/// How many seats a user can take without an admin adding them.
pub const MAX_SEATS_PER_USER: usize = 128;
pub const MAX_TITLE_BYTES: usize = 1024;
