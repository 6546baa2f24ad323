//! Following one of the user's own topics: its keys or its invitations.

use tessellate_wire::Topic;
use tessellate_wire::log::Run;

use crate::Store;
use crate::context::{Context, Core};
use crate::cursor::{Arrival, Cursor};
use crate::feed::Feed;
use crate::rows::Table;
use crate::witnesses::Witnesses;

pub(crate) struct Mailbox {
    pub feed: Feed,
    pub witnesses: Witnesses,
}

impl Mailbox {
    pub fn open<S: Store>(context: &Context<S>, topic: Topic) -> Mailbox {
        let cursor = Cursor::at(context.rows.get(&Table::Cursor.of_topic(topic)).unwrap_or_default(), true);
        let mut mailbox = Mailbox { feed: Feed::new(topic, cursor), witnesses: Witnesses::default() };
        mailbox.resync();
        mailbox
    }

    /// Goes with a new subscription.
    pub fn resync(&mut self) {
        self.feed.restart();
        self.witnesses.resync();
    }

    pub fn handle_run<S: Store>(&mut self, core: &mut Core<S>, run: Run) {
        let arrivals = self.feed.handle_run(run);
        self.deliver(core, &arrivals);
    }

    pub fn handle_page<S: Store>(&mut self, core: &mut Core<S>, runs: &[Run]) {
        let (arrivals, _) = self.feed.handle_page(runs);
        let has_helped = !arrivals.is_empty() || !self.feed.is_behind();
        self.feed.end_fetch(&mut core.context, has_helped, None);
        self.deliver(core, &arrivals);
    }

    pub fn advance<S: Store>(&mut self, core: &mut Core<S>) {
        let topic = self.feed.topic;
        // Relays refuse a revoked device its user's invitations.
        if matches!(topic, Topic::Inbox(_)) && core.membership.is_refused_inbox() {
            return core.membership.handle_mail_read(topic);
        }
        if self.witnesses.advance(core, &mut self.feed, true) {
            core.context.rows.put(Table::Cursor.of_topic(topic), &self.feed.cursor.confirmed());
        }
        if self.feed.is_behind() {
            self.feed.fetch(&mut core.context, None);
        }
        if self.witnesses.is_synced {
            core.membership.handle_mail_read(topic);
        }
    }

    fn deliver<S: Store>(&self, core: &mut Core<S>, arrivals: &[Arrival]) {
        let was_refused = core.membership.is_refused_inbox();
        for arrival in arrivals {
            core.membership.handle_mail(&mut core.context, self.feed.topic, &arrival.record);
        }
        if was_refused && !core.membership.is_refused_inbox() {
            core.context.agenda.touch(Topic::Inbox(core.membership.identity().user()));
        }
    }
}
