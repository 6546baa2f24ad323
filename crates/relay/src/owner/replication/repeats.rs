//! Finding the records that a device submits again, so that they are signed for where they lie and not appended.
//!
//! Overload makes devices resend. If each copy were a new record, every relay would store it, every viewer read it,
//! and the next receipt need it, which would keep the overload up.

use std::collections::VecDeque;

use smallvec::SmallVec;
use tessellate_storage::Store;
use tessellate_wire::device::Stub;
use tessellate_wire::log::{LogId, Records, Run};
use tessellate_wire::prefetch::prefetch;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{Hash, Topic};

use super::rereading::Rereading;
use crate::epochs::Caller;
use crate::owner::Owner;
use crate::scheduler::LOOKUP_BYTES;

/// Of each log. An older record is appended once more.
const REMEMBERED: usize = 2048;
const MAX_PASSES: usize = 64;

/// Short marks of the records that a topic has gained since it came into the cache.
#[derive(Default)]
pub struct Recent {
    logs: SmallVec<[Marks; 1]>,
    /// The sessions that have begun to send again, and have not come to anything new yet.
    passes: Vec<u64>,
}

struct Marks {
    log: LogId,
    /// The position after the last.
    end: u64,
    marks: VecDeque<u32>,
}

impl Recent {
    pub fn note(&mut self, run: &Run, digests: &[Hash]) {
        let index = self.logs.iter().position(|known| known.log == run.log).unwrap_or_else(|| {
            self.logs.push(Marks { log: run.log, end: 0, marks: VecDeque::new() });
            self.logs.len() - 1
        });
        let Marks { end, marks, .. } = &mut self.logs[index];
        if std::mem::replace(end, run.after.position) != run.after.position {
            marks.clear();
        }
        for digest in digests {
            if marks.len() == REMEMBERED {
                marks.pop_front();
            }
            marks.push_back(mark_of(&digest.0));
            *end += 1;
        }
    }

    pub fn prefetch(&self) {
        match &self.logs[..] {
            [only] => _ = only.marks.back().inspect(|last| prefetch(*last)),
            several => prefetch(several),
        }
    }

    /// Whether to look for repeats in the session's next records.
    pub fn may_repeat(&self, session: u64) -> bool {
        self.passes.contains(&session)
    }

    fn set_passing(&mut self, session: u64, is_passing: bool) {
        self.passes.retain(|known| *known != session);
        self.passes.drain(..self.passes.len().saturating_sub(MAX_PASSES));
        self.passes.extend(is_passing.then_some(session));
    }

    /// Where the record probably lies.
    fn find(&self, stub: Stub) -> Option<(LogId, u64)> {
        let mark = mark_of(&stub.digest);
        self.logs.iter().find_map(|Marks { log, end, marks }| {
            Some((*log, end - 1 - marks.iter().rev().position(|known| *known == mark)? as u64))
        })
    }
}

impl<S: Store> Owner<S> {
    /// Takes records of which some may be here already. The session gets receipts for its own either way, and for
    /// any chunk. Others' edits it only hands in, as every writer does that comes from a failed relay.
    pub(in crate::owner) fn take_again(&mut self, caller: Caller, topic: Topic, records: &Records) {
        let (mut new, mut has_new_own, mut rereading) = (Vec::new(), false, Rereading::default());
        for record in records.iter() {
            let header = Header::of(record).filter(|header| {
                matches!(header.kind, Kind::Edit | Kind::Chunk | Kind::Retired | Kind::Mail)
            });
            let is_own =
                header.is_some_and(|header| header.author == caller.device || header.kind == Kind::Chunk);
            match header.and_then(|_| self.find_recalled(&mut rereading, &topic, stub_of(&topic, record))) {
                Some(run) if is_own => {
                    // What is new goes first, since a repeat's receipt must cover all that came before it.
                    self.take_all(topic, Records(std::mem::take(&mut new).into()), Some(caller.session));
                    self.vouch_again(topic, &run, caller.session);
                }
                Some(_) => {}
                None => Records::push(&mut new, record),
            }
            has_new_own = is_own && !new.is_empty();
        }
        self.take_all(topic, Records(new.into()), Some(caller.session));
        self.shared.topic(&topic).recent.set_passing(caller.session, !has_new_own);
    }

    pub(in crate::owner) fn find_stored(&mut self, topic: &Topic, record: &[u8]) -> Option<Run> {
        self.find_recalled(&mut Rereading::default(), topic, stub_of(topic, record))
    }

    /// A run of just that record.
    pub(in crate::owner) fn find_recalled(
        &mut self,
        rereading: &mut Rereading,
        topic: &Topic,
        stub: Stub,
    ) -> Option<Run> {
        let state = self.shared.topic(topic);
        // After a lie, a peer may refuse the story that holds it.
        let is_plain =
            |log: &LogId| state.logs.iter().all(|span| span.log.relay != log.relay || !span.log.is_branch());
        let (log, position) = state.recent.find(stub).filter(|(log, _)| is_plain(log))?;
        let run = rereading.record(&self.shared.at_hand(), topic, log, position);
        self.shared.cx.scheduler.charge_unqueued(LOOKUP_BYTES * std::mem::take(&mut rereading.reads));
        run.filter(|run| run.records.iter().all(|record| stub_of(topic, record) == stub))
    }
}

/// Anyone can make two records with one mark, which only gets the first of them appended twice.
fn mark_of(digest: &[u8]) -> u32 {
    u32::from_le_bytes(*digest.first_chunk().expect("a stub has more"))
}

fn stub_of(topic: &Topic, record: &[u8]) -> Stub {
    Stub::of(&Record::digest(topic, record), record)
}
