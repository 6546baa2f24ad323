//! Short names for the ids that a trunk carries again and again: those of boards and authors, above all.
//!
//! It knows nothing of messages. An id is encoded as its length and 32 bytes, so the [`Writer`] looks at what follows
//! each such length. A string that it meets twice gets a number, which stands for it once the [`Reader`] has said that it
//! knows it. So frames may be lost, repeated or overtaken. A number means one string for good within its *edition*.
//!
//! The core gets back the very frames that were sent, and a peer can say nothing this way that it could not say in full.

mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::time::Instant;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::codec::{self, Fields};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{Features, Map, NodeId};

use self::reader::Reader;
use self::writer::Writer;

/// An id with its length, and what usually follows it, such as an author's stream.
const NAMED_BYTES: usize = 48;
/// In one edition.
const NAMES: usize = 1 << 14;
/// A larger frame is bulk, which has few ids for its size.
const MAX_FRAME_BYTES: usize = 32 << 10;

type Named = [u8; NAMED_BYTES];

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Edition([u8; 4]);

/// What a reader tells its writer. It rides with a frame that goes the other way.
#[derive(Debug, Serialize, Deserialize)]
enum Word {
    Learned(Edition, Vec<u16>),
    /// A frame has used a name that the reader lacks, as after a restart, and is lost.
    Lacks(Edition),
}

/// Follows the bytes that come before it. The last bytes of a frame have none.
#[derive(Serialize, Deserialize)]
struct Mark {
    number: [u8; 2],
    /// How much of the named string stands here. With zero, the frame's next bytes get that name.
    bytes: u8,
}

pub struct Abridging {
    writers: Map<NodeId, Writer>,
    readers: Map<NodeId, Reader>,
    complaints: Vec<(NodeId, Edition)>,
    /// That of [`PeerMessage::Abridged`].
    variant: u64,
    scratch: Vec<u8>,
}

impl Default for Abridging {
    fn default() -> Abridging {
        let variant = tessellate_wire::framing::variant_of(&codec::encode(&PeerMessage::Abridged));
        Abridging {
            writers: Map::default(),
            readers: Map::default(),
            complaints: Vec::new(),
            variant: variant.expect("a message has a variant") as u64,
            scratch: Vec::new(),
        }
    }
}

impl Abridging {
    /// A peer that has been silent has no `features`, and starts afresh when it is back.
    pub fn abridge(&mut self, to: NodeId, features: Features, frame: Bytes, now: Instant) -> Bytes {
        if !features.contains(Features::BRIEF) {
            self.writers.remove(&to);
            return frame;
        }
        if frame.len() > MAX_FRAME_BYTES {
            return frame;
        }
        let word = self.readers.get_mut(&to).and_then(Reader::take_word);
        self.begin(word);
        self.writers.entry(to).or_insert_with(|| Writer::new(now)).write(&frame, &mut self.scratch, now);
        self.finish()
    }

    /// Any other frame stays as it is. One that cannot be read comes back empty.
    pub fn expand<'a>(&'a mut self, from: NodeId, frame: &'a [u8]) -> &'a [u8] {
        let mut body = Fields(Fields(frame).bytes().unwrap_or_default());
        if body.number() != Some(self.variant) {
            return frame;
        }
        self.scratch.clear();
        if self.read(from, body).is_none() {
            self.scratch.clear();
        }
        &self.scratch
    }

    /// A frame to send at once, since all from that peer are lost until it arrives.
    pub fn poll_complaint(&mut self) -> Option<(NodeId, Bytes)> {
        let (to, edition) = self.complaints.pop()?;
        self.begin(Some(Word::Lacks(edition)));
        Some((to, self.finish()))
    }

    fn read(&mut self, from: NodeId, mut body: Fields) -> Option<()> {
        match (body.value()?, self.writers.get_mut(&from)) {
            (Some(Word::Learned(edition, numbers)), Some(writer)) if writer.edition == edition => {
                writer.handle_learned(&numbers)
            }
            (Some(Word::Lacks(edition)), Some(writer)) if writer.edition == edition => {
                self.writers.remove(&from);
            }
            _ => {}
        }
        let edition = body.value()?;
        let outcome = self.readers.entry(from).or_default().read(edition, body, &mut self.scratch);
        if outcome.is_none() && self.complaints.iter().all(|(peer, _)| *peer != from) {
            self.complaints.push((from, edition));
        }
        outcome
    }

    fn begin(&mut self, word: Option<Word>) {
        self.scratch.clear();
        codec::encode_into(&(self.variant, word), &mut self.scratch);
    }

    fn finish(&self) -> Bytes {
        codec::encode(serde_bytes::Bytes::new(&self.scratch)).into()
    }
}

/// The string that begins here, filled up with zeros at the frame's end.
fn named_at(rest: &[u8]) -> Named {
    rest.first_chunk()
        .copied()
        .unwrap_or_else(|| std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0)))
}
