//! Reading ahead of the core, on other threads.
//!
//! The core still reads as ever, and finds what was fetched in memory. So what has changed in between needs no care of
//! it, and a wrong guess of what will be read costs a wait and never an answer.

use std::ops::Range;
use std::sync::Arc;

use tessellate_wire::Topic;
use tessellate_wire::log::{Heads, LogId};

use crate::Rehearsal;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FetchId(pub u64);

/// A read that the core expects to make.
#[derive(Clone)]
pub enum Read {
    Row(Vec<u8>),
    Rows {
        keys: Range<Vec<u8>>,
        limit: usize,
    },
    Logs(Topic),
    Run {
        topic: Topic,
        log: LogId,
        position: u64,
        max_bytes: usize,
    },
    /// The topic's logs, and their records after the cursor.
    Records {
        topic: Topic,
        cursor: Heads,
        max_bytes: usize,
    },
    /// Whatever this reads, for reads that follow from what earlier ones find.
    Rehearsed(Arc<dyn Fn(&mut Rehearsal) + Send + Sync>),
}

impl Read {
    pub fn rehearsed(work: impl Fn(&mut Rehearsal) + Send + Sync + 'static) -> Read {
        Read::Rehearsed(Arc::new(work))
    }
}

/// Small values are few, and often all in memory while large ones are not.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Values {
    /// Most rows, and topics' logs.
    Small,
    /// Records, and rows that grow with a group.
    Large,
}
