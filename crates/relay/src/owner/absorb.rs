//! Fitting a run from a peer into this node's logs, even if some relay has told two stories.

use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::{Hash, RelayId, Topic};

use super::Owner;
use super::topics::hash_at;

/// Bounds what a liar can make of one topic.
const MAX_BRANCHES: usize = 256;

#[derive(Debug, PartialEq, Eq)]
pub enum Absorbed {
    /// Every record of the run is now in a log here.
    Held,
    /// Earlier records of the log must come first.
    Gap,
    /// It lies in a part that has been trimmed or erased.
    Unverifiable,
}

impl<S: Store> Owner<S> {
    /// `digests` are those of the run's records.
    pub(super) fn absorb(&mut self, topic: Topic, teller: RelayId, run: &Run, digests: &[Hash]) -> Absorbed {
        let own_log = self.origin.log;
        let state = self.topic(&topic);
        if state.is_gone() {
            return Absorbed::Unverifiable;
        }
        let log = state.resolve(run.log, teller);
        let span = state.span(log).copied().unwrap_or(LogSpan { log, base: Head::START, head: Head::START });
        let Some(known) = span.head.position.checked_sub(run.after.position) else { return Absorbed::Gap };
        let known = digests.len().min(known as usize);
        let meeting = digests[..known].iter().fold(run.after, |head, digest| head.next(digest));
        let Some(own_hash) = hash_at(&self.store, &topic, &span, meeting.position) else {
            return Absorbed::Unverifiable;
        };
        let has_news = known < digests.len();
        // Nobody else can know more of this node's own log than it does.
        if own_hash != meeting.hash || (has_news && log == own_log) {
            return if self.branch(topic, log, teller) { self.absorb(topic, teller, run, digests) } else { Absorbed::Unverifiable };
        }
        if has_news {
            let head = digests[known..].iter().fold(meeting, |head, digest| head.next(digest));
            self.cx.counters.records_copied += head.position - meeting.position;
            self.append(topic, &Run { log, after: meeting, records: run.records.split_at(known).1 }, head, None);
        }
        Absorbed::Held
    }

    /// Starts an empty log for `teller`'s version of `log`, which from then on is stored and spread like any other.
    pub(super) fn branch(&mut self, topic: Topic, log: LogId, teller: RelayId) -> bool {
        let branch = LogSpan { log: log.as_told_by(teller), base: Head::START, head: Head::START };
        let logs = &mut self.topic(&topic).logs;
        if logs.iter().filter(|span| span.log.is_branch()).count() >= MAX_BRANCHES {
            return false;
        }
        logs.push(branch);
        self.store.trim(&topic, branch.log, Head::START);
        tracing::warn!(?topic, ?log, ?teller, "a relay has told two stories; keeping both");
        true
    }
}
