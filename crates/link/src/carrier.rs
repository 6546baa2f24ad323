//! Large messages to and from the relay, which travel in [parts](tessellate_wire::parts), and what their progress
//! means for timeouts.
//!
//! An answer is not late while the link is visibly working on it, or on what is ahead of it.

use std::cell::Cell;

use bytes::Bytes;
use tessellate_wire::device::{Request, ToRelay};
use tessellate_wire::parts::{Assembler, Part, Sender, Took, WHOLE_BYTES};
use tessellate_wire::{Malformed, Shards, Time, Topic, codec, encode};

use crate::Link;
use crate::slow_runs::SlowRuns;
use crate::{ConnectionId, Output};
use tessellate_device_base::timers::{
    ASK_CONGESTED_EVERY, CONGESTION_EXCUSES, LONGEST_EXCUSE, LOOK_FOR_PONG_EVERY, NARROW_TIME_PER_BYTE,
    NEXT_PART_WITHIN,
};

#[derive(Default)]
pub struct Carrier {
    /// The driver's time. The device's own stands still during a stall, which would pass for a shorter queue.
    pub real_now: Time,
    /// The session's connection, to which `sender` belongs.
    connection: Option<ConnectionId>,
    sender: Sender,
    /// Those of earlier sessions that are still open, and may be used again.
    resting: Vec<(ConnectionId, Sender)>,
    arriving: Vec<Arriving>,
    /// When the relay last acknowledged a part.
    pub moved_at: Time,
    /// Until then, answers may be waiting behind a large frame.
    clear_at: Time,
    bulk_at: Time,
    part_sent_at: Option<Time>,
    /// When a very narrow line would have carried the session's latest frames.
    carried_at: Time,
    /// Something is overdue, unless its answer is queued on the line.
    wants_pong: Cell<bool>,
    /// When a page or run last brought something new.
    pub helped_at: Time,
    pub slow_runs: SlowRuns,
}

struct Arriving {
    connection: ConnectionId,
    assembler: Assembler,
    unacknowledged: usize,
    frame_began: Time,
}

impl Carrier {
    pub fn begin_session(&mut self, link: &Link) {
        let last = std::mem::replace(&mut self.connection, link.session_id());
        if last != self.connection {
            let rested = self.resting.extract_if(.., |(of, _)| Some(*of) == self.connection).next();
            let sender = std::mem::replace(&mut self.sender, rested.map(|(_, it)| it).unwrap_or_default());
            self.resting.extend(last.map(|last| (last, sender)));
            (self.clear_at, self.bulk_at, self.carried_at) = Default::default();
        }
    }

    /// Nothing that has yet to leave for these shards is sent.
    pub fn restart(&mut self, shards: &Shards) {
        self.sender.withdraw(|of| of.is_some_and(|topic| shards.contains(&topic.shard().0)));
    }

    /// Only submissions are bulk, which later requests overtake. Dropped if there is no session.
    pub fn send(&mut self, link: &mut Link, request: Request, now: Time) {
        if link.relay().is_none() {
            return;
        }
        let size = codec::size_of(&request);
        let encoded = |request| Bytes::from(encode(&ToRelay::Request(request)));
        match request {
            Request::Submit { topic, resend, .. } => {
                if resend {
                    self.withdraw(topic);
                }
                if size > WHOLE_BYTES || self.sender.has_unsent(topic) {
                    return self.sender.push(Some(topic), encoded(request), self.real_now);
                }
            }
            _ if self.sender.must_cut(size, self.real_now) => {
                let parts = self.sender.cut(encoded(request), self.real_now);
                parts.into_iter().for_each(|part| link.send_message(&ToRelay::Part(part)));
                return link.expect_answer(now);
            }
            _ => {}
        }
        link.send(request, now);
    }

    /// Takes back the topic's submissions that have not left whole. Returns whether there were any.
    pub fn withdraw(&mut self, topic: Topic) -> bool {
        self.sender.withdraw(|of| of == Some(topic))
    }

    /// How many of the topic's latest submissions the relay has yet to receive.
    pub fn untaken(&self, topic: Topic) -> usize {
        self.sender.untaken(topic)
    }

    pub fn unsent_bytes(&self, topic: Topic) -> usize {
        self.sender.unsent_bytes_of(topic)
    }

    pub fn has_waiting(&self, topic: Topic) -> bool {
        self.sender.has_waiting(topic)
    }

    pub fn note_frame(&mut self, connection: ConnectionId, bytes: usize, now: Time) {
        if Some(connection) == self.connection {
            let carried_at = self.carried_at.max(now) + NARROW_TIME_PER_BYTE * bytes as u32;
            self.carried_at = carried_at.min(now + NEXT_PART_WITHIN);
        }
    }

    /// Returns the encoded messages that the part completes.
    pub fn handle_part(
        &mut self,
        link: &mut Link,
        connection: ConnectionId,
        part: Part,
        now: Time,
    ) -> Result<Option<Bytes>, Malformed> {
        let index =
            self.arriving.iter().position(|from| from.connection == connection).unwrap_or_else(|| {
                let (assembler, unacknowledged, frame_began) = Default::default();
                self.arriving.push(Arriving { connection, assembler, unacknowledged, frame_began });
                self.arriving.len() - 1
            });
        let from = &mut self.arriving[index];
        from.unacknowledged += part.bytes.len();
        if part.is_bulk {
            self.bulk_at = now;
            link.note_bulk(now);
        } else if part.is_first {
            from.frame_began = now;
        } else {
            // On a fast link this is next to nothing.
            self.clear_at = self.clear_at.max(now + (4 * (now - from.frame_began)).min(NEXT_PART_WITHIN));
            if 4 * (now - from.frame_began) > NEXT_PART_WITHIN {
                link.note_bulk(now);
            }
        }
        from.assembler.take(part)
    }

    pub fn handle_took(&mut self, took: Took, now: Time) {
        self.sender.handle_took(took, self.real_now);
        if self.sender.moved_at() == self.real_now {
            self.moved_at = now;
            if self.sender.is_backed_up() {
                self.clear_at = now + NEXT_PART_WITHIN;
            }
        }
    }

    /// From a connection that is no longer the session.
    pub fn handle_late_took(&mut self, connection: ConnectionId, took: Took) {
        let resting = self.resting.iter_mut().filter(|(of, _)| *of == connection);
        resting.for_each(|(_, sender)| sender.handle_took(took, self.real_now));
    }

    /// When an answer is overdue that would be so at `due` on a clear link.
    ///
    /// Repeats on a line that is full of answers would keep it so. Only the pong to a later ping shows that this
    /// answer was not among them.
    pub fn allowing_for_link(&self, link: &Link, due: Time, now: Time) -> Time {
        if link.is_congested() && (due..due + CONGESTION_EXCUSES).contains(&now) {
            let is_word_old = !link
                .has_answered_ping_since(Time(now.0.saturating_sub(ASK_CONGESTED_EVERY.as_micros() as u64)));
            self.wants_pong.set(self.wants_pong.get() || is_word_old);
            return now + LOOK_FOR_PONG_EVERY;
        }
        let is_full = self.may_be_full(now) || link.has_queue(now);
        let may_be_queued = due <= now && is_full && !link.has_answered_ping_since(due);
        self.wants_pong.set(self.wants_pong.get() || may_be_queued);
        let clear_at =
            if may_be_queued { self.clear_at.max(now + LOOK_FOR_PONG_EVERY) } else { self.clear_at };
        due.max(clear_at.min(due + LONGEST_EXCUSE))
    }

    /// The same for records, which take their turn among the other bulk.
    pub fn allowing_for_bulk(&self, link: &Link, due: Time, now: Time) -> Time {
        // A message that has begun may give way to other frames for long, but it will end.
        let has_begun = self.arriving.iter().any(|from| Some(from.connection) == self.connection);
        let bulk_at = if has_begun { now } else { self.bulk_at };
        let excused = (bulk_at + NEXT_PART_WITHIN).min(due.max(self.helped_at) + LONGEST_EXCUSE);
        self.allowing_for_link(link, due.max(excused), now)
    }

    /// On the device's clock.
    pub fn deadline(&self, now: Time) -> Option<Time> {
        self.sender.deadline().map(|at| now + (at - self.real_now))
    }

    /// Acknowledges what has arrived, and puts as much bulk as fits behind the turn's small messages.
    pub fn end_turn(&mut self, link: &mut Link, now: Time) {
        if self.wants_pong.take() {
            link.probe();
        }
        self.resting.retain(|(connection, _)| link.node_of(*connection).is_some());
        self.arriving.retain_mut(|from| {
            let is_open = link.node_of(from.connection).is_some();
            if is_open && from.unacknowledged > 0 {
                let took = Took { bytes: std::mem::take(&mut from.unacknowledged) as u32, at: self.real_now };
                let frame = encode(&ToRelay::Took(took));
                link.outputs.push_back(Output::Send { connection: from.connection, frame });
            }
            is_open && !from.assembler.is_empty()
        });
        while let Some(part) = self.sender.poll(self.real_now) {
            link.send_message(&ToRelay::Part(part));
            link.expect_answer(now);
            link.note_bulk(now);
            self.part_sent_at = Some(now);
        }
    }

    /// Whether a move would now lose part of a large record.
    pub fn is_uploading(&self, now: Time) -> bool {
        self.part_sent_at.is_some_and(|at| now - at < NEXT_PART_WITHIN)
    }

    fn may_be_full(&self, now: Time) -> bool {
        self.carried_at - now > NARROW_TIME_PER_BYTE * WHOLE_BYTES as u32
    }
}
