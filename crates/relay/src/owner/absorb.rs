//! Fitting a run from a peer into this node's logs, even if some relay has told two stories.
//!
//! A second story is kept as a branch. Relays that met the stories in another order name them differently,
//! so wherever a branch is involved, logs are matched by their hashes. A story that is already held is then
//! never stored again, and the number of branches is bounded by the number of lies.

use smallvec::SmallVec;
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::{Hash, Topic};

use super::Owner;
use super::topics::hash_at;

#[derive(Debug, PartialEq, Eq)]
pub enum Absorbed {
    /// Every record of the run is now in a log here.
    Held,
    /// Earlier records of its story must come first.
    Gap,
    /// It lies in a part that has been trimmed or erased.
    Unverifiable,
}

impl<S: Store> Owner<S> {
    /// `digests` are those of the run's records.
    pub(super) fn absorb(&mut self, topic: Topic, run: &Run, digests: &[Hash]) -> Absorbed {
        let state = self.topic(&topic);
        if state.is_gone() {
            return Absorbed::Unverifiable;
        }
        let kin: SmallVec<[LogSpan; 1]> = state.kin(run.log).copied().collect();
        let (mut extendable, mut is_trimmed) = (None, false);
        for span in kin {
            let Some(known) = span.head.position.checked_sub(run.after.position) else { continue };
            let known = digests.len().min(known as usize);
            let meeting = chain(run.after, &digests[..known]);
            match hash_at(&self.store, &topic, &span, meeting.position) {
                None => is_trimmed |= span.log == run.log,
                Some(hash) if hash != meeting.hash => {}
                Some(_) if known == digests.len() => return Absorbed::Held,
                // Nobody else can know more of this node's own log than it does.
                Some(_) if span.log == self.origin.log => {}
                Some(_) if extendable.is_none() || span.log == run.log => {
                    extendable = Some((span.log, meeting))
                }
                Some(_) => {}
            }
        }
        match extendable {
            Some((log, meeting)) => self.extend(topic, log, meeting, run, digests),
            None if is_trimmed => Absorbed::Unverifiable,
            None if run.after == Head::START => self.start_log(topic, run, digests),
            None => Absorbed::Gap,
        }
    }

    /// Stores a run from the start as a new log, under a branch's name if its own is taken.
    pub(super) fn start_log(&mut self, topic: Topic, run: &Run, digests: &[Hash]) -> Absorbed {
        let is_own = run.log == self.origin.log;
        let state = self.topic(&topic);
        let mut log = run.log;
        if is_own || state.span(log).is_some() {
            log = log.branch(&chain(Head::START, digests).hash);
            tracing::warn!(?topic, log = ?run.log, "a relay has told two stories; keeping both");
        }
        if state.span(log).is_some() {
            return Absorbed::Unverifiable;
        }
        self.extend(topic, log, Head::START, run, digests)
    }

    /// Appends the part of the run after `meeting`, which is the head of `log`.
    fn extend(&mut self, topic: Topic, log: LogId, meeting: Head, run: &Run, digests: &[Hash]) -> Absorbed {
        let known = (meeting.position - run.after.position) as usize;
        let head = chain(meeting, &digests[known..]);
        self.cx.counters.records_copied += head.position - meeting.position;
        if known == 0 && log == run.log {
            self.append(topic, run, head, None);
        } else {
            self.append(
                topic,
                &Run { log, after: meeting, records: run.records.split_at(known).1 },
                head,
                None,
            );
        }
        Absorbed::Held
    }
}

pub fn chain(after: Head, digests: &[Hash]) -> Head {
    digests.iter().fold(after, |head, digest| head.next(digest))
}
