//! Large messages to and from one device, which travel in [parts](tessellate_wire::parts).

use bytes::Bytes;
use tessellate_wire::device::{ToDevice, ToRelay};
use tessellate_wire::parts::{Assembler, ONE_FLIGHT_BYTES, Part, Sender, Took};
use tessellate_wire::{Refusal, Time, Topic, codec, encode};

use super::Gateway;
use crate::context::Context;
use crate::{Outgoing, SessionId};

/// For all devices together. Past it, one that holds more than a few records is sent away.
const MAX_UNFINISHED_BYTES: usize = 256 << 20;
const HARMLESS_BYTES: usize = 256 << 10;

/// A session has this only while large messages are under way, and for a little longer.
pub struct Parts {
    pub sender: Sender,
    pub assembler: Assembler,
}

impl Default for Parts {
    fn default() -> Parts {
        Parts { sender: Sender::of_gateway(), assembler: Assembler::default() }
    }
}

impl Parts {
    pub fn is_idle(&self, now: Time) -> bool {
        self.sender.is_idle(now) && self.assembler.is_empty()
    }

    /// Whether a topic's live records must wait for room on the link, as pages do, or behind others that do.
    pub fn holds_back(parts: &mut Option<Box<Parts>>, topic: Topic, bytes: usize, now: Time) -> bool {
        (bytes > ONE_FLIGHT_BYTES && parts.get_or_insert_default().sender.would_block(bytes, now))
            || parts.as_ref().is_some_and(|parts| parts.sender.has_unsent(topic))
    }

    /// Whether bulk waits, and its parts find the link full of other frames.
    pub fn is_crowded_out(&self) -> bool {
        self.sender.is_backed_up() && self.sender.unsent_bytes() > 0
    }

    /// Writes a frame that nothing overtakes.
    pub fn write(&mut self, cx: &mut Context, id: SessionId, frame: Bytes, is_probe: bool) -> usize {
        if is_probe || self.sender.must_cut(frame.len(), cx.now()) {
            return self.sender.cut(frame, cx.now()).into_iter().map(|part| write_part(cx, id, part)).sum();
        }
        output(cx, id, frame)
    }

    /// Writes as much of the waiting bulk as the link has room for.
    pub fn write_bulk(&mut self, cx: &mut Context, id: SessionId) -> usize {
        let now = cx.now();
        std::iter::from_fn(|| self.sender.poll(now)).map(|part| write_part(cx, id, part)).sum()
    }
}

impl Gateway {
    pub(super) fn handle_part(&mut self, cx: &mut Context, id: SessionId, part: Part) -> Result<(), Refusal> {
        let Some(session) = self.sessions.get_mut(id) else { return Ok(()) };
        let assembler = &mut session.parts.get_or_insert_default().assembler;
        let (took, before) = (Took { bytes: part.bytes.len() as u32, at: cx.now() }, assembler.bytes());
        let whole = assembler.take(part);
        self.unfinished_bytes = self.unfinished_bytes + assembler.bytes() - before;
        if self.unfinished_bytes > MAX_UNFINISHED_BYTES && assembler.bytes() > HARMLESS_BYTES {
            return Err(Refusal::Later { retry_ms: 1000 });
        }
        self.answer(cx, id, &ToDevice::Took(took));
        let Some(whole) = whole.map_err(|error| Refusal::Malformed(error.0))? else { return Ok(()) };
        match codec::decode(&whole).map_err(|error| Refusal::Malformed(error.0))? {
            request @ (ToRelay::Request(_) | ToRelay::Unknown(_)) => {
                self.handle_message(cx, id, request, whole.len())
            }
            _ => Err(Refusal::Malformed("only a request travels in parts".into())),
        }
    }
}

fn write_part(cx: &mut Context, id: SessionId, part: Part) -> usize {
    output(cx, id, encode(&ToDevice::Part(part)).into())
}

/// Returns the frame's size.
pub fn output(cx: &mut Context, id: SessionId, frame: Bytes) -> usize {
    let bytes = frame.len();
    cx.outputs.push_back(Outgoing::Device { session: id, frame });
    bytes
}
