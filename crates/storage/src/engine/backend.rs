//! What the engine needs from the machine.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::fetched::Finding;
use super::tail::Tail;
use crate::{FetchId, Read, Ticket, Values};

/// Why a store stopped. It acknowledges nothing afterwards.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The disk is full or refused an operation. What was synced is still good.
    #[error("the disk failed: {0}")]
    Io(String),
    /// Something that was synced no longer reads back.
    #[error("the store is damaged: {0}")]
    Damaged(String),
}

pub type Outcome<T> = Result<T, Failure>;

/// The two files of the write-ahead log. Generations of the tail take turns in them.
pub trait LogFiles {
    fn read(&mut self, file: usize) -> io::Result<Vec<u8>>;
    /// Until the next sync, a crash may keep any of the write's sectors. What follows the write may be lost.
    fn write(&mut self, file: usize, offset: usize, parts: &[Bytes]) -> io::Result<()>;
    fn sync(&mut self, file: usize) -> io::Result<()>;
}

/// Takes a key with its new value, or with `None` to delete it. Keys must ascend.
pub type Sink<'a> = &'a mut dyn FnMut(&[u8], Option<&[u8]>) -> Outcome<()>;

/// A sorted, checksummed map on disk.
pub trait ReadTable {
    fn get(&self, key: &[u8]) -> Outcome<Option<Bytes>>;
    fn range(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Outcome<(Bytes, Bytes)>>;
    /// The same, for a reader that will take about this much. A disk can then fetch many values at once.
    fn range_of_about(
        &self,
        keys: Range<Vec<u8>>,
        _bytes: usize,
    ) -> impl Iterator<Item = Outcome<(Bytes, Bytes)>> {
        self.range(keys)
    }
}

pub trait Table: ReadTable {
    /// Keys with the lengths of their values, which are not read.
    fn sizes(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Outcome<(Bytes, u64)>>;
    /// Applies all that `fill` writes or none of it, durably. `fill` still reads the old contents.
    fn ingest(&self, fill: impl FnOnce(Sink) -> Outcome<()>) -> Outcome<()>;
}

/// Work for the log's writer, to be done in order.
pub enum Work {
    Commit(Ticket, Bytes),
    /// Ends a generation: once its commits are synced, flush it into the table.
    Seal(Arc<Tail>),
}

/// Does the engine's slow work elsewhere.
pub trait Backend {
    type Table: ReadTable;

    fn table(&self) -> &Self::Table;
    /// Makes a read of the core's own.
    fn watch<R>(&self, read: impl FnOnce() -> R) -> R {
        read()
    }
    fn is_cold(&self, values: Values) -> bool;
    /// There is at least one read.
    fn fetch(&mut self, id: FetchId, reads: Vec<Read>, is_urgent: bool);
    fn poll_fetched(&mut self) -> Option<(FetchId, Vec<Finding>)>;
    fn submit(&mut self, work: Work);
    /// Whether the tail that was sealed last is in the table.
    fn is_flushed(&self) -> bool;
    /// Whether to seal a tail of this size, which is not empty.
    fn is_flush_due(&mut self, tail_bytes: usize) -> bool;
    /// Takes back a flushed tail, since freeing it is slow.
    fn retire(&mut self, _tail: Arc<Tail>) {}
    fn empty_tail(&mut self) -> Tail {
        Tail::default()
    }
    fn stop(&self, failure: Failure) -> !;
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        match error.kind() {
            InvalidData | NotFound | UnexpectedEof => Failure::Damaged(error.to_string()),
            _ => Failure::Io(error.to_string()),
        }
    }
}

impl From<tessellate_wire::Malformed> for Failure {
    fn from(error: tessellate_wire::Malformed) -> Failure {
        Failure::Damaged(error.to_string())
    }
}
