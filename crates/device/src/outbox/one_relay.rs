//! Passing edits on where only the own relay can store. Nothing is saved then, so the clock takes the place of receipts.

use tessellate_wire::{Set, Time, Topic};

use super::Outbox;
use super::entry::Entry;
use super::queue::Queue;
use super::timers::STRIDE_EVERY;
use crate::Store;
use crate::context::Context;

/// What may leave at once. A relay's usual rates must allow that.
const STRIDE_BYTES: usize = 16 << 20;
const STRIDE_RECORDS: usize = 16_384;
/// More than this is not sent again for want of receipts. The relay might have forgotten it, and store it twice.
const REPEATED_BYTES: usize = 256 << 10;

/// How far a pass may go for now.
#[derive(Default, Clone, Copy)]
pub(super) struct Stride {
    window: usize,
    entries: usize,
    until: Time,
}

impl Outbox {
    /// Call it when the relay may have said something new of the others.
    pub fn follow_reach<S: Store>(&mut self, context: &mut Context<S>) {
        let is_alone = context.link.is_alone();
        if std::mem::replace(&mut self.is_alone, is_alone) != is_alone {
            self.touch_waiting(context);
            for (topic, queue) in self.queues.iter_mut().filter(|_| is_alone) {
                queue.entries.iter_mut().for_each(|entry| entry.store_stamp(context, *topic));
            }
        }
    }

    /// A marker waits until the edits before it are saved, and would hold up those behind it. So it goes to the back.
    pub(super) fn let_edits_pass_markers<S: Store>(&mut self, context: &mut Context<S>, topic: Topic) {
        let (Topic::Board(board), true) = (topic, context.link.is_alone()) else { return };
        let current = self.streams.get(&board).map(|next| next.0);
        let Some(queue) = self.queues.get_mut(&topic) else { return };
        let Some(first) = queue.next_marker(current) else { return };
        let held = || queue.entries.iter().skip_while(|entry| entry.rows.start < first);
        // An empty edit at the start of a longer stream only looks like a marker.
        let later = held().filter(|it| !it.is_marker()).filter_map(|it| Some(it.numbers()?.first.stream));
        let (streams, pinned) = (Set::from_iter(later.chain(current)), [queue.gate, queue.copy]);
        let may_move = |entry: &Entry| {
            entry.rows.start >= first
                && entry.is_marker()
                && !entry.has_receipts
                && entry.numbers().is_some_and(|it| !streams.contains(&it.first.stream))
                && !pinned.iter().flatten().any(|edit| entry.has_edit(*edit))
        };
        if held().skip_while(|entry| !may_move(entry)).all(may_move) {
            return;
        }
        let markers = Vec::from_iter(held().filter(|it| may_move(it)).map(|it| it.cargo.clone()));
        queue.remove(context, &mut self.awaited, may_move);
        markers.into_iter().for_each(|marker| self.push(context, topic, marker));
    }
}

impl Queue {
    pub fn is_too_long_to_repeat<S: Store>(&self, context: &Context<S>) -> bool {
        self.in_flight > REPEATED_BYTES && context.link.is_alone()
    }

    /// A board's window and the first row that must wait, if the own relay is alone.
    pub fn limits_with_one_relay<S: Store>(&mut self, context: &mut Context<S>) -> Option<(usize, u64)> {
        if !context.link.is_alone() || !matches!(self.topic, Topic::Board(_)) {
            return None;
        }
        if self.has_spent_stride() && self.stride.until <= context.now() {
            let (window, entries) = (self.in_flight + STRIDE_BYTES, self.sent + STRIDE_RECORDS);
            self.stride = Stride { window, entries, until: context.now() + STRIDE_EVERY };
        }
        Some((self.stride.window, self.entries.get(self.stride.entries).map_or(u64::MAX, |it| it.rows.start)))
    }

    pub fn wake_for_next_stride<S: Store>(&self, context: &mut Context<S>) {
        if self.stride.window > 0 && self.has_spent_stride() && context.link.is_alone() {
            context.agenda.wake(self.topic, self.stride.until);
        }
    }

    fn has_spent_stride(&self) -> bool {
        self.has_unsent() && (self.in_flight >= self.stride.window || self.sent >= self.stride.entries)
    }
}
