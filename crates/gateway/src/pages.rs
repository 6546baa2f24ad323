//! Writing backfill to devices a little at a time, between live records.

use std::collections::VecDeque;

use bytes::Bytes;
use tessellate_wire::NodeId;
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
}

impl Gateway {
    pub fn pass_on_pages(&mut self, cx: &mut Context) {
        while (cx.scheduler.has_credit(Class::Pages) || self.pages.bytes > MAX_WAITING_BYTES)
            && let Some((owner, session, message)) = self.pages.waiting.pop_front()
        {
            cx.scheduler.charge(Class::Pages, cost(&message));
            self.pages.bytes -= cost(&message);
            self.uplinks.send(cx, owner, Up::PassedOn { bytes: message.len() as u64 }, 0);
            self.handle_down(cx, owner, Down::Reply { session, pace: Pace::Bulk, message });
        }
    }
}

/// A socket write takes as long as copying and encrypting this much more.
fn cost(page: &Bytes) -> usize {
    page.len() + (16 << 10)
}
