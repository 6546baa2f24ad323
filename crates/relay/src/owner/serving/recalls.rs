//! Recalls of boards' records that wait until a repeat can be signed for in time.
//!
//! Devices recall when receipts are late, which is when peers have the least time, and a repeat costs all five owners a
//! read. Taken as they came, recalls would make their own receipts late, and be made again. So an owner repeats only as
//! fast as peers sign. A recall that waits here costs nothing, however often its device makes it.

use std::collections::VecDeque;

use tessellate_storage::Store;
use tessellate_wire::device::{Request, Stub};
use tessellate_wire::limits::MAX_RECALLED_RECORDS;
use tessellate_wire::{Map, Time, Topic};

use super::downlinks::LinkNumber;
use crate::epochs::Caller;
use crate::owner::Owner;
use crate::scheduler::{Class, LOOKUP_BYTES};

/// So many repeated records may await their receipts.
const MOST_AWAITED: usize = 1024;
/// Beyond these a recall is dropped, as if its receipts were lost. The first is of one session and board.
const MOST_STUBS: usize = 32 * MAX_RECALLED_RECORDS;
const MOST_BYTES: usize = 32 << 20;
/// Repeating one record, once it has been read.
const RECORD_BYTES: usize = 512;

#[derive(Default)]
pub struct Recalls {
    /// By session.
    stubs: Map<(u64, Topic), Vec<Stub>>,
    line: VecDeque<(Caller, Topic)>,
    bytes: usize,
}

impl Recalls {
    fn push(&mut self, caller: Caller, topic: Topic, mut named: Vec<Stub>) {
        if self.bytes > MOST_BYTES {
            return;
        }
        let stubs = self.stubs.entry((caller.session, topic)).or_insert_with(|| {
            self.line.push_back((caller, topic));
            self.bytes += 2 * size_of::<(Caller, Topic)>();
            Vec::new()
        });
        named.retain(|stub| stubs.len() < MOST_STUBS && !stubs.contains(stub));
        self.bytes += size_of_val(&named[..]);
        stubs.append(&mut named);
    }

    /// The first request's worth. A device's backlog stays first until it is done, since it is saved only in order.
    fn pop(&mut self) -> Option<(Caller, Topic, Vec<Stub>)> {
        let (caller, topic) = *self.line.front()?;
        let stubs = self.stubs.get_mut(&(caller.session, topic)).expect("each in the line has stubs");
        let some: Vec<Stub> = stubs.drain(..stubs.len().min(MAX_RECALLED_RECORDS)).collect();
        self.bytes -= size_of_val(&some[..]);
        if stubs.is_empty() {
            self.stubs.remove(&(caller.session, topic));
            self.line.pop_front();
            self.bytes -= 2 * size_of::<(Caller, Topic)>();
        }
        assert_eq!(self.bytes == 0, self.line.is_empty());
        Some((caller, topic, some))
    }
}

impl<S: Store> Owner<S> {
    pub(super) fn admit_recall(&mut self, caller: Caller, topic: Topic, stubs: Vec<Stub>) {
        let is_due = self.recalls.line.is_empty()
            && self.shared.cx.scheduler.has_credit(Class::Recalls)
            && self.can_repeat();
        // One that is too long is refused.
        match is_due || stubs.len() > MAX_RECALLED_RECORDS {
            true => self.serve_recall(caller, topic, stubs),
            false => self.recalls.push(caller, topic, stubs),
        }
    }

    pub(in crate::owner) fn serve_recalls(&mut self) {
        while self.recalls_deadline().is_some()
            && self.shared.cx.scheduler.has_credit(Class::Recalls)
            && let Some((caller, topic, stubs)) = self.recalls.pop()
        {
            if self.shared.audiences.links.is_open(LinkNumber::of(caller.session)) {
                self.serve_recall(caller, topic, stubs);
            }
        }
    }

    /// A receipt or a tick brings the next turn otherwise.
    pub(in crate::owner) fn recalls_deadline(&self) -> Option<Time> {
        (!self.recalls.line.is_empty() && self.can_repeat()).then(|| self.shared.cx.now())
    }

    fn can_repeat(&self) -> bool {
        self.origin.awaited_repeats(self.shared.cx.now()) < MOST_AWAITED
    }

    fn serve_recall(&mut self, caller: Caller, topic: Topic, stubs: Vec<Stub>) {
        self.shared.cx.scheduler.charge(Class::Recalls, 2 * LOOKUP_BYTES + stubs.len() * RECORD_BYTES);
        self.serve(caller, Request::Recall { topic, stubs });
    }
}
