//! The cuts of intents that are to be made or applied.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use tessellate_wire::log::LogId;
use tessellate_wire::{GroupId, Topic};

use crate::context::Context;
use crate::owner::Shared;

const GROUPS_PER_TICK: usize = 64;
const MAX_QUEUED: usize = 16_384;
const MAX_QUEUED_BYTES: usize = 4 << 20;

/// Work that is put off to the next tick, since logs are growing when it comes up. The next cut makes up for any
/// that is lost.
#[derive(Default)]
pub struct CutQueue {
    to_make: BTreeSet<GroupId>,
    to_apply: VecDeque<(GroupId, Bytes)>,
    /// Of those records.
    bytes: usize,
}

impl CutQueue {
    pub fn note_appended(&mut self, group: GroupId, record: &[u8]) {
        if self.bytes < MAX_QUEUED_BYTES {
            self.bytes += record.len();
            self.to_apply.push_back((group, Bytes::copy_from_slice(record)));
        }
    }

    pub fn note_epoch<S>(&mut self, Shared { cx, logs, .. }: &Shared<S>, group: GroupId) {
        let logs = logs.get(&Topic::Intents(group)).into_iter().flat_map(|state| &state.logs);
        let own =
            logs.filter(|span| may_cut(cx, span.log)).map(|span| span.head.position - span.base.position);
        if own.sum::<u64>() >= cx.limits.cut_after_intents && self.to_make.len() < MAX_QUEUED {
            self.to_make.insert(group);
        }
    }

    pub fn take_to_make(&mut self) -> Vec<GroupId> {
        std::iter::from_fn(|| self.to_make.pop_first()).take(GROUPS_PER_TICK).collect()
    }

    pub fn take_to_apply(&mut self) -> Option<(GroupId, Bytes)> {
        self.to_apply.pop_front().inspect(|(_, record)| self.bytes -= record.len())
    }
}

pub fn may_cut(cx: &Context, log: LogId) -> bool {
    log.relay == cx.id.relay && !log.is_branch()
}
