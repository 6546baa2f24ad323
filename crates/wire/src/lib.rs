//! Identifiers, signatures and messages that devices and relays exchange.
//!
//! Everything here is plain data with one encoding, [postcard]. Nothing does I/O or reads a clock.

pub mod activation;
pub mod admission;
mod blob_id;
mod board_id;
pub mod bridge;
pub mod budget;
pub mod buffers;
pub mod charter;
pub mod chooser;
pub mod codec;
pub mod crypto;
pub mod device;
pub mod dormant;
pub mod epoch;
pub mod federation;
pub mod fenced;
pub mod framing;
pub mod hashing;
pub mod hold;
pub mod identity;
pub mod ids;
mod lasting_name;
pub mod lift;
pub mod limits;
pub mod link;
pub mod listing;
pub mod live;
pub mod log;
pub mod merkle;
pub mod news;
pub mod nodes;
mod notice;
pub mod objection;
pub mod outline;
pub mod packed;
pub mod parts;
pub mod peer;
pub mod plan;
pub mod prefetch;
pub mod presence;
mod reader;
pub mod receipt;
pub mod record;
pub mod refusal;
pub mod release;
pub mod repair;
pub mod retired;
pub mod shards;
pub mod shorthand;
pub mod tally;
pub mod tenure;
pub mod time;
mod topic;
pub mod turning_away;

pub use blob_id::BlobId;
pub use board_id::{BoardId, BoardKey};
pub use charter::Charter;
pub use codec::{Malformed, decode, encode};
pub use crypto::{Hash, PublicKey, SecretKey, Signable, Signature};
pub use federation::{Federation, RelaySigned, RelaySigner};
pub use hashing::{Map, Set};
pub use ids::{DeviceId, GroupId, NodeId, RelayId, RelaySet, Shard, StreamId, UserId};
pub use lasting_name::LastingName;
pub use refusal::Refusal;
pub use release::{Features, Release};
pub use shards::Shards;
pub use time::{Clock, Time};
pub use topic::{Topic, TopicKey};

/// The cores' only source of randomness, so that a seed replays a run.
pub type Rng = rand_chacha::ChaCha20Rng;
