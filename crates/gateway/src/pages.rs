//! Writing backfill and epochs to devices a little at a time, between live records.

use std::collections::VecDeque;

use bytes::Bytes;
use tessellate_wire::NodeId;
use tessellate_wire::framing::variant_of;
use tessellate_wire::link::{Down, Pace, Up};

use super::Gateway;
use crate::context::Context;
use crate::scheduler::Class;

/// Honest owners stay far below this. Beyond it, pages no longer wait.
const MAX_WAITING_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Pages {
    /// Each with its owner, and the name of its session.
    waiting: VecDeque<(NodeId, u64, Bytes)>,
    bytes: usize,
}

impl Pages {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn push(&mut self, owner: NodeId, sessions: Vec<u64>, page: Bytes) {
        self.bytes += sessions.len() * cost(&page);
        self.waiting.extend(sessions.into_iter().map(|session| (owner, session, page.clone())));
    }

    fn take(&mut self, cx: &mut Context, class: Class) -> Option<(NodeId, u64, Bytes)> {
        let has_turn = cx.scheduler.has_credit(class) || self.bytes > MAX_WAITING_BYTES;
        let next = self.waiting.pop_front_if(|_| has_turn)?;
        cx.scheduler.charge(class, cost(&next.2));
        self.bytes -= cost(&next.2);
        Some(next)
    }
}

impl Gateway {
    pub fn pass_on_pages(&mut self, cx: &mut Context) {
        while let Some((owner, session, message)) = self.pages.take(cx, Class::Pages) {
            self.uplinks.send(cx, owner, Up::PassedOn { bytes: message.len() as u64 }, 0);
            self.handle_down(cx, owner, Down::Reply { session, pace: Pace::Bulk, message });
        }
        while let Some((owner, session, message)) = self.epochs.take(cx, Class::Parts) {
            self.handle_down(cx, owner, Down::Reply { session, pace: Pace::Now, message });
        }
    }
}

pub fn is_epoch(message: &[u8]) -> bool {
    const EPOCH: usize = 16;
    variant_of(message) == Some(EPOCH)
}

/// A socket write takes as long as copying and encrypting this much more.
fn cost(page: &Bytes) -> usize {
    page.len() + (16 << 10)
}

#[cfg(test)]
mod tests {
    use tessellate_wire::device::ToDevice;
    use tessellate_wire::epoch::EpochReply;
    use tessellate_wire::{GroupId, Topic, encode};

    use super::*;

    #[test]
    fn epochs_are_told_from_backfill() {
        let group = GroupId([1; 32]);
        assert!(is_epoch(&encode(&ToDevice::Epoch { group, reply: EpochReply::Newest(1) })));
        assert!(!is_epoch(&encode(&ToDevice::Page {
            topic: Topic::of_group(group),
            runs: Vec::new(),
            more: false
        })));
    }
}
