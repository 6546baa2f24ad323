//! Fetching the start of a story that is here only as a rootless graft.
//!
//! A liar can plant an empty graft at the head of a story that one honest relay holds. If that passed for a copy, the
//! story's saved edits would never leave that relay.

use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::{Head, LogId, head_of};
use tessellate_wire::repair::{Holding, TopicPage};
use tessellate_wire::{RelayId, Topic};

use crate::owner::Shared;
use crate::owner::topics::passes_through;
use crate::owner::vetting::SPARE_LOGS;

impl<S: Store> Shared<S> {
    /// The teller's logs whose heads only rootless grafts hold here, and of whose starts it may have more.
    pub(in crate::owner) fn wanted_starts(&mut self, teller: RelayId, holding: &Holding) -> Vec<LogId> {
        let topic = holding.topic;
        if !matches!(topic, Topic::Board(_)) || !self.peek(&topic, |state, _| state.has_grafts()) {
            return Vec::new();
        }
        let rootless = self.rootless_stories(topic);
        let is_wanted = |(log, head): &&(LogId, Head)| {
            !self.topic(&topic).startless.contains(&(teller, *log))
                && !self.only_holders(topic, &rootless, *log, *head).is_empty()
        };
        holding.heads.iter().filter(is_wanted).map(|(log, _)| *log).collect()
    }

    /// The grafts that must not pass for a copy of this log, since the page's teller has more of its start.
    pub(in crate::owner) fn outreached_grafts(&mut self, page: &TopicPage, log: LogId) -> Vec<LogId> {
        let topic = page.holding.topic;
        if !self.topic(&topic).has_grafts() {
            return Vec::new();
        }
        let rootless = self.rootless_stories(topic);
        let grafts = self.only_holders(topic, &rootless, log, head_of(&page.holding.heads, log));
        let has_more = grafts.iter().all(|graft| head_of(&page.trimmed, log).position < graft.base.position);
        grafts.iter().filter(|_| has_more).map(|graft| graft.log).collect()
    }

    /// Call it once the page is stored, so that the teller is not asked again for starts that it lacks too. Returns those logs.
    pub(in crate::owner) fn note_startless(&mut self, teller: RelayId, page: &TopicPage) -> Vec<LogId> {
        let mut logs = self.wanted_starts(teller, &page.holding);
        logs.retain(|log| self.outreached_grafts(page, *log).is_empty());
        let state = self.topic(&page.holding.topic);
        let noted = state.startless.iter().filter(|(relay, _)| *relay == teller).count();
        let room = (state.logs.len() + SPARE_LOGS).saturating_sub(noted);
        state.startless.extend(logs.iter().take(room).map(|log| (teller, *log)));
        logs
    }

    /// The logs here that pass through the head, if all of them are among the rootless grafts.
    fn only_holders(
        &mut self,
        topic: Topic,
        rootless: &[(LogId, u64)],
        log: LogId,
        head: Head,
    ) -> Vec<LogSpan> {
        let mut holders: Vec<LogSpan> = self.topic(&topic).kin(log).copied().collect();
        holders.retain(|span| passes_through(&self.store, &topic, span, head));
        let is_rootless =
            |span: &LogSpan| span.log.is_graft() && rootless.iter().any(|(log, _)| *log == span.log);
        if holders.iter().all(is_rootless) { holders } else { Vec::new() }
    }
}
