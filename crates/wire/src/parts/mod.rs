//! Large messages between a device and its gateway travel in parts, which the other side acknowledges.
//!
//! A browser sees only whole WebSocket messages, and no program sees into the network's buffers. Parts give both
//! ends a sign of life on a slow link, and their acknowledgements show how much is queued on it.
//!
//! A message may interrupt another, and ends before that one goes on. So the unfinished ones form a stack.

mod sender;
mod window;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::sender::Sender;
use crate::limits::MAX_FRAME_BYTES;
use crate::{Malformed, Time};

/// A message or frame up to this size is never cut. It takes a quarter of a second at 64 kbit/s.
pub const WHOLE_BYTES: usize = 2048;
/// Only a message's last part is smaller.
pub const LEAST_PART_BYTES: usize = 1024;
/// Much as in TCP. A gateway's window starts with it, and live records that are no larger go at once. Less would cost
/// each failover a round trip, and 256 kbit/s carries it in under half a second.
pub const ONE_FLIGHT_BYTES: usize = 12 << 10;
/// An honest sender interrupts a message only for one of half its size.
const MAX_UNFINISHED: usize = 32;

/// A slice of one or more encoded messages, none of which is a part.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// If not, it continues the latest unfinished message.
    pub is_first: bool,
    pub then: Then,
    /// Whether other messages overtake this one. If not, they are waiting behind it.
    pub is_bulk: bool,
    pub bytes: Bytes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Then {
    More,
    End,
    /// The sender has withdrawn the message.
    Discard,
}

/// Acknowledges parts, in the turn in which they arrive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Took {
    /// Since the last acknowledgement.
    pub bytes: u32,
    /// On the receiver's clock. It tells a queue on the way there from one on the way back.
    pub at: Time,
}

/// Puts parts together again.
#[derive(Default)]
pub struct Assembler {
    unfinished: Vec<Vec<u8>>,
}

impl Assembler {
    pub fn is_empty(&self) -> bool {
        self.unfinished.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.unfinished.iter().map(Vec::len).sum()
    }

    /// Returns the encoded messages that the part completes. An error ends the connection.
    pub fn take(&mut self, part: Part) -> Result<Option<Bytes>, Malformed> {
        if self.unfinished.len() >= MAX_UNFINISHED || self.bytes() + part.bytes.len() > 2 * MAX_FRAME_BYTES {
            return Err(Malformed("too much of unfinished messages".into()));
        }
        let whole = if part.is_first {
            Vec::from(part.bytes)
        } else {
            let mut begun = self.unfinished.pop().ok_or(Malformed("a part continues no message".into()))?;
            begun.extend_from_slice(&part.bytes);
            begun
        };
        match part.then {
            Then::More => self.unfinished.push(whole),
            Then::End => return Ok(Some(whole.into())),
            Then::Discard => {}
        }
        Ok(None)
    }
}
