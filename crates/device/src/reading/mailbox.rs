//! Following one of the user's own topics: its keys or its invitations.

use tessellate_wire::device::Opening;
use tessellate_wire::log::{Heads, Run};
use tessellate_wire::{Refusal, Topic};

use crate::Store;
use crate::context::{Context, Core};
use crate::reading::cursor::{Arrival, Cursor};
use crate::reading::feed::Feed;
use crate::reading::witnesses::Witnesses;
use crate::rows::Table;

pub(crate) struct Mailbox {
    pub feed: Feed,
    pub witnesses: Witnesses,
    /// Whether the relay has said, since it named its heads, which invitations a revoked device may have.
    is_sifted: bool,
    /// The last session's witnesses stand, if the new relay turns out to hold just what the device has read.
    is_resuming: bool,
}

impl Mailbox {
    pub fn open<S: Store>(context: &Context<S>, topic: Topic) -> Mailbox {
        let cursor = Cursor::at(context.rows.get(&Table::Cursor.of_topic(topic)).unwrap_or_default(), true);
        let mut mailbox = Mailbox {
            feed: Feed::new(topic, cursor),
            witnesses: Witnesses::default(),
            is_sifted: false,
            is_resuming: false,
        };
        mailbox.resync();
        mailbox
    }

    /// Goes with a new subscription.
    pub fn resync(&mut self) {
        self.feed.restart();
        self.witnesses.resync();
        (self.is_sifted, self.is_resuming) = (false, false);
    }

    /// In place of [`Mailbox::resync`], for a device that has had a connection all along. With the same heads at the new
    /// relay, it knows as much as if it had been there since its last round of witnesses.
    pub fn resume(&mut self) {
        let is_read = self.is_resuming || self.feed.is_caught_up();
        if is_read && self.witnesses.is_synced && !self.witnesses.is_asking() && !self.witnesses.has_doubts()
        {
            self.feed.restart();
            self.is_resuming = true;
        } else {
            self.resync();
        }
    }

    pub fn is_resuming(&self) -> bool {
        self.is_resuming
    }

    pub fn handle_heads(&mut self, heads: Heads, trimmed: &Heads) {
        if std::mem::take(&mut self.is_resuming) {
            let read = self.feed.cursor.heads();
            if read.len() != heads.len() || !heads.iter().all(|head| read.contains(head)) {
                self.witnesses.resync();
            }
        }
        self.feed.handle_heads(heads, trimmed);
    }

    pub fn opening<S: Store>(&mut self, core: &mut Core<S>) -> Option<Opening> {
        if core.membership.is_revoked() { None } else { self.witnesses.opening(core, &mut self.feed) }
    }

    /// The user's keys have changed, and with them perhaps what a revoked device may read.
    pub fn sift_again<S: Store>(&mut self, core: &mut Core<S>) {
        if std::mem::take(&mut self.is_sifted) {
            core.context.agenda.touch(self.feed.topic);
        }
    }

    /// The relay has answered a fetch with a refusal, or with a list of invitations in place of a page.
    pub fn handle_no_page<S: Store>(&mut self, core: &mut Core<S>, refusal: Option<&Refusal>) {
        let is_final = refusal.is_none_or(|refusal| *refusal == Refusal::BadCredential);
        self.is_sifted = is_final && self.feed.is_subscribed() && core.membership.is_revoked();
        self.feed.end_fetch(&mut core.context, self.is_sifted, refusal);
        core.context.agenda.touch(self.feed.topic);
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
        // Relays hand a revoked device only some of its user's invitations, so no witness can vouch for those.
        if matches!(topic, Topic::Inbox(_)) && core.membership.is_revoked() {
            if self.is_sifted || self.feed.is_caught_up() {
                core.membership.handle_mail_read(topic);
            } else if self.feed.is_behind() {
                self.feed.fetch(&mut core.context, None);
            }
            return;
        }
        if self.witnesses.advance(core, &mut self.feed, true) {
            if matches!(topic, Topic::Keys(_)) {
                self.report_witnessed(core);
            }
            core.context.rows.put(Table::Cursor.of_topic(topic), &self.feed.cursor.confirmed());
        }
        if self.feed.is_behind() {
            self.feed.fetch(&mut core.context, None);
        }
        if matches!(topic, Topic::Keys(_)) && self.feed.is_caught_up() {
            core.membership.handle_directory_caught_up();
        }
        if self.witnesses.is_synced && !self.is_resuming {
            core.membership.handle_mail_read(topic);
        }
    }

    fn report_witnessed<S: Store>(&mut self, core: &mut Core<S>) {
        let cursor = &self.feed.cursor;
        let before: Heads =
            core.context.rows.get(&Table::Cursor.of_topic(self.feed.topic)).unwrap_or_default();
        let is_loss =
            std::mem::take(&mut self.witnesses.have_lost_records) || cursor.distance_to(&before) > 0;
        let is_confirmed = cursor.unconfirmed().next().is_none();
        core.membership.handle_directory_witnessed(&mut core.context, is_confirmed, is_loss);
    }

    fn deliver<S: Store>(&self, core: &mut Core<S>, arrivals: &[Arrival]) {
        let was_revoked = core.membership.is_revoked();
        for arrival in arrivals {
            core.membership.handle_mail(&mut core.context, self.feed.topic, &arrival.record);
        }
        if was_revoked != core.membership.is_revoked() {
            core.context.agenda.touch(Topic::Inbox(core.membership.identity().user()));
        }
    }
}
