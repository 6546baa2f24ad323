//! Cutting messages into parts, and holding bulk back until the link has room for it.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

use super::window::Window;
use super::{ONE_FLIGHT_BYTES, Part, Then, Took, WHOLE_BYTES};
use crate::{Set, Time, Topic};

/// Small messages that follow a large one are joined up to this, so that each does not cost a part.
const JOINED_BYTES: usize = 16 << 10;
/// A message that is owed more than this lets only small ones go first.
const BORNE_BYTES: usize = 16 << 10;

/// One direction of one connection.
#[derive(Default)]
pub struct Sender {
    window: Window,
    /// Bulk in the order in which it was given.
    waiting: VecDeque<Bulk>,
    /// Each was interrupted by the next.
    begun: Vec<Bulk>,
    /// Of the topics' messages that have left whole: the count of bytes at which the receiver has each.
    ends: VecDeque<(u64, Topic)>,
}

struct Bulk {
    topic: Option<Topic>,
    /// Empty once the message is withdrawn.
    rest: Bytes,
    /// Its share of the line: half of what has gone ahead of it, less what it has sent since.
    owed: usize,
}

impl Bulk {
    fn gives_way_to(&self, other: &Bulk) -> bool {
        other.rest.len() <= self.rest.len() / 2
            && (self.owed <= BORNE_BYTES || other.rest.len() <= WHOLE_BYTES)
    }
}

impl Sender {
    /// The default is a device's, which starts more carefully.
    pub fn of_gateway() -> Sender {
        Sender { window: Window::starting_at(ONE_FLIGHT_BYTES), ..Sender::default() }
    }

    /// Queues an encoded message that others may overtake. Those of one topic keep their order.
    pub fn push(&mut self, topic: Option<Topic>, message: Bytes, now: Time) {
        self.window.forget_if_stale(now);
        if self.is_drained() {
            self.window.begin_transfer();
        }
        self.waiting.push_back(Bulk { topic, rest: message, owed: 0 });
    }

    /// Like [`Sender::push`], for a receiver that takes several messages at once.
    pub fn append(&mut self, topic: Topic, message: &Bytes, now: Time) {
        let last = self.waiting.iter_mut().rfind(|bulk| bulk.topic == Some(topic));
        let Some(last) = last.filter(|last| last.rest.len() + message.len() <= JOINED_BYTES) else {
            return self.push(Some(topic), message.clone(), now);
        };
        let mut joined = BytesMut::from(std::mem::take(&mut last.rest));
        joined.extend_from_slice(message);
        last.rest = joined.freeze();
    }

    /// Whether so many bytes, if they were sent at once, could keep a small message waiting.
    pub fn would_block(&self, bytes: usize, now: Time) -> bool {
        self.window.would_block(bytes, now)
    }

    /// Other frames have shown that the link holds no more than this. The window can grow again.
    pub fn shrink_window_to(&mut self, bytes: usize) {
        self.window.shrink_to(bytes);
    }

    /// Whether a frame of this size would leave the receiver too long without a sign of life.
    pub fn must_cut(&self, bytes: usize, now: Time) -> bool {
        bytes > WHOLE_BYTES && (bytes > self.window.part_bytes() || self.window.is_stale(now))
    }

    /// The parts of a frame that goes at once and in its turn.
    pub fn cut(&mut self, mut frame: Bytes, now: Time) -> Vec<Part> {
        self.window.forget_if_stale(now);
        let (size, mut parts) = (self.window.part_bytes().max(WHOLE_BYTES), Vec::new());
        while !frame.is_empty() {
            let bytes = frame.split_to(size.min(frame.len()));
            self.window.note_sent(bytes.len(), now);
            let then = if frame.is_empty() { Then::End } else { Then::More };
            parts.push(Part { is_first: parts.is_empty(), then, is_bulk: false, bytes });
        }
        parts
    }

    /// The next part of bulk, if the link has room for it.
    pub fn poll(&mut self, now: Time) -> Option<Part> {
        if self.begun.pop_if(|bulk| bulk.rest.is_empty()).is_some() {
            return Some(Part { is_first: false, then: Then::Discard, is_bulk: true, bytes: Bytes::new() });
        }
        let (next, size) = self.next_part()?;
        self.window.room_at(size).filter(|at| *at <= now)?;
        let mut bulk = next.map_or_else(|| self.begun.pop(), |index| self.waiting.remove(index))?;
        if let Some(index) = next {
            for passed in self.waiting.range_mut(..index).chain(&mut self.begun) {
                passed.owed = (passed.owed + bulk.rest.len() / 2).min(2 * BORNE_BYTES);
            }
        }
        bulk.owed = bulk.owed.saturating_sub(size);
        let bytes = bulk.rest.split_to(size);
        self.window.note_sent(size, now);
        let then = if bulk.rest.is_empty() {
            self.ends.extend(bulk.topic.map(|topic| (self.window.sent, topic)));
            Then::End
        } else {
            self.begun.push(bulk);
            Then::More
        };
        Some(Part { is_first: next.is_some(), then, is_bulk: true, bytes })
    }

    /// When to poll again, even if no acknowledgement comes.
    pub fn deadline(&self) -> Option<Time> {
        self.window.room_at(self.next_part()?.1)
    }

    pub fn handle_took(&mut self, took: Took, now: Time) {
        self.window.handle_took(took, now);
        while self.ends.pop_front_if(|(end, _)| *end <= self.window.taken).is_some() {}
    }

    /// Takes back the bulk of these topics that has not left whole. Returns whether there was any.
    pub fn withdraw(&mut self, is_doomed: impl Fn(Option<Topic>) -> bool) -> bool {
        let before = self.unsent_bytes();
        self.waiting.retain(|bulk| !is_doomed(bulk.topic));
        for bulk in self.begun.iter_mut().filter(|bulk| is_doomed(bulk.topic)) {
            *bulk = Bulk { topic: None, rest: Bytes::new(), owed: 0 };
        }
        self.unsent_bytes() < before
    }

    pub fn unsent_bytes(&self) -> usize {
        self.waiting.iter().chain(&self.begun).map(|bulk| bulk.rest.len()).sum()
    }

    pub fn unsent_bytes_of(&self, topic: Topic) -> usize {
        let all = self.waiting.iter().chain(&self.begun);
        all.filter(|bulk| bulk.topic == Some(topic)).map(|bulk| bulk.rest.len()).sum()
    }

    /// Of all parts so far.
    pub fn sent_bytes(&self) -> u64 {
        self.window.sent
    }

    /// Those of them that are acknowledged.
    pub fn taken_bytes(&self) -> u64 {
        self.window.taken
    }

    /// Whether a message of the topic has yet to leave whole.
    pub fn has_unsent(&self, topic: Topic) -> bool {
        self.begun.iter().any(|bulk| bulk.topic == Some(topic)) || self.has_waiting(topic)
    }

    /// Whether a message of the topic has yet to begin.
    pub fn has_waiting(&self, topic: Topic) -> bool {
        self.waiting.iter().any(|bulk| bulk.topic == Some(topic))
    }

    /// How many of the topic's messages the receiver has yet to acknowledge.
    pub fn untaken(&self, topic: Topic) -> usize {
        let unsent = self.waiting.iter().chain(&self.begun).filter(|bulk| bulk.topic == Some(topic));
        unsent.count() + self.ends.iter().filter(|(_, of)| *of == topic).count()
    }

    /// When a part was last acknowledged.
    pub fn moved_at(&self) -> Time {
        self.window.moved_at
    }

    /// Whether that part waited far longer than bulk alone would have made it.
    pub fn is_backed_up(&self) -> bool {
        self.window.is_backed_up()
    }

    /// Whether no bulk is left to send or to discard.
    pub fn is_drained(&self) -> bool {
        self.waiting.is_empty() && self.begun.is_empty()
    }

    /// Whether a new sender would do just the same.
    pub fn is_idle(&self, now: Time) -> bool {
        self.is_drained() && self.window.is_stale(now)
    }

    /// The waiting message that it begins, if any, and its size.
    fn next_part(&self) -> Option<(Option<usize>, usize)> {
        let next = self.next_to_begin();
        let bulk = next.map(|index| &self.waiting[index]).or(self.begun.last())?;
        Some((next, self.window.part_bytes().min(bulk.rest.len())))
    }

    /// The oldest goes next, unless a later one has half its size. Likewise that interrupts one that has begun.
    fn next_to_begin(&self) -> Option<usize> {
        let mut passed: Set<Topic> = self.begun.iter().filter_map(|bulk| bulk.topic).collect();
        let (mut next, mut to_beat) = (None, self.begun.last());
        for (index, bulk) in self.waiting.iter().enumerate() {
            if bulk.topic.is_none_or(|topic| passed.insert(topic))
                && to_beat.is_none_or(|it| it.gives_way_to(bulk))
            {
                (next, to_beat) = (Some(index), Some(bulk));
            }
        }
        next
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::GroupId;
    use crate::parts::Assembler;

    #[test]
    fn a_large_message_keeps_a_share_beside_an_endless_run_of_smaller_ones() {
        let (mut sender, mut assembler, mut now) = (Sender::default(), Assembler::default(), Time(0));
        let [large, small] = [0, 1].map(|group| Topic::of_group(GroupId([group; 32])));
        sender.push(Some(large), vec![0; 200_000].into(), now);
        while sender.has_unsent(large) {
            assert!(sender.sent_bytes() < 700_000, "the large one starves");
            if !sender.has_waiting(small) {
                sender.push(Some(small), vec![0; 10_000].into(), now);
            }
            now = Time(now.0 + 300_000);
            let part = sender.poll(now).unwrap();
            sender.handle_took(Took { bytes: part.bytes.len() as u32, at: now }, now);
            assembler.take(part).unwrap();
        }
    }

    proptest! {
        /// Each step queues bulk, cuts a frame or withdraws a topic, and then lets the link run for a while.
        #[test]
        fn each_topic_arrives_whole_and_in_order_but_for_what_is_withdrawn(
            steps in vec((0..8u8, 0..3u8, 1..40_000usize, 0..6), 1..40),
        ) {
            let (mut sender, mut assembler, mut now) = (Sender::default(), Assembler::default(), Time(0));
            let mut owed: [VecDeque<Bytes>; 4] = Default::default();
            let last = steps.len() - 1;
            for (nth, (step, lane, size, polls)) in steps.into_iter().enumerate() {
                let topic = Some(Topic::of_group(GroupId([lane; 32])));
                let message = |lane| (0..size).map(|at| if at == 0 { lane } else { (at + nth) as u8 }).collect();
                let mut parts = Vec::new();
                match step {
                    0 => prop_assert_eq!(sender.withdraw(|of| of == topic), owed[lane as usize].drain(..).count() > 0),
                    1 => {
                        owed[3].push_back(message(3));
                        parts = sender.cut(message(3), now);
                    }
                    _ => {
                        owed[lane as usize].push_back(message(lane));
                        sender.push(topic, message(lane), now);
                    }
                }
                for _ in 0..if nth == last { 2_000 } else { polls + 1 } {
                    now = Time(now.0 + 300_000);
                    for part in parts.drain(..).chain(sender.poll(now)) {
                        sender.handle_took(Took { bytes: part.bytes.len() as u32, at: now }, now);
                        if let Some(whole) = assembler.take(part).unwrap() {
                            prop_assert_eq!(owed[whole[0] as usize].pop_front(), Some(whole));
                        }
                    }
                }
            }
            prop_assert!(owed.iter().all(VecDeque::is_empty) && assembler.is_empty());
        }
    }
}
