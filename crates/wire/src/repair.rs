//! Messages with which owners find and copy what they lack.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Topic;
use crate::log::{Heads, Records, Run};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RepairMessage {
    AskChanges(AskChanges),
    Changes(Changes),
    Pull {
        id: u64,
        is_urgent: bool,
        cursors: Vec<(Topic, Heads)>,
    },
    /// Topics that did not fit are left out.
    Pulled {
        id: u64,
        pages: Vec<TopicPage>,
    },
}

/// "Which topics in these shards changed since this mark?"
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AskChanges {
    pub id: u64,
    pub shards: Range<u16>,
    pub since: Option<Mark>,
    /// The asker has stored everything before this, so the feed may forget it.
    pub stored: Option<Mark>,
    /// Include the last few seconds, which a routine question leaves to live copying.
    pub up_to_now: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    pub id: u64,
    pub holdings: Vec<Holding>,
    pub next: Mark,
    /// Set on the last page: every change older than this has been listed.
    pub complete_age_us: Option<u64>,
}

/// A place in a node's feed of changed topics.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Which start of the node gave this out. One that the node has forgotten leads to a full listing.
    pub boot: u64,
    pub sequence: u64,
    /// Where a full listing goes on.
    pub listing_from: Option<Vec<u8>>,
}

/// What a node holds of a topic.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub topic: Topic,
    pub epoch: Option<u64>,
    pub heads: Heads,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicPage {
    pub holding: Holding,
    /// Where the peer's logs begin, and the signed notices of the snapshots, or the cuts, that justify it.
    pub trimmed: Heads,
    pub snapshots: Records,
    pub runs: Vec<Run>,
    /// See [`crate::peer::BatchEntry::revoked`].
    pub revoked: u64,
}
