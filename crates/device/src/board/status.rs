//! How current a board is. A sync is a past event, and the status also counts what the device has learnt since.

use tessellate_wire::Time;

use super::Board;
use super::timers::LAG_BORNE_FOR;
use crate::context::{Context, Core};
use crate::{BoardStatus, Document, Event, Store};

/// Whether the device knows of records that it has yet to merge.
#[derive(Default, Clone, Copy, PartialEq)]
pub(super) enum Lag {
    #[default]
    None,
    /// Records are often on their way for a moment, which the app need not hear of.
    Since(Time),
    Lasting,
    /// It has lasted, and witnesses have been asked whether it is over.
    Ending,
}

impl Lag {
    pub fn has_lasted(self) -> bool {
        matches!(self, Lag::Lasting | Lag::Ending)
    }
}

/// Counts of the calls for a sync.
#[derive(Default)]
pub(super) struct Calls {
    made: u64,
    /// Before the last sync began.
    served: u64,
    /// Before a sync began that has ended.
    answered: u64,
}

impl Calls {
    pub fn note_sync_begun(&mut self) {
        self.served = self.made;
    }

    /// Returns whether that answers every call.
    pub fn note_sync_ended(&mut self) -> bool {
        self.answered = self.served;
        self.answered == self.made
    }
}

impl<D: Document> Board<D> {
    /// Fills in all that concerns reading.
    pub fn status(&self, rest: BoardStatus) -> BoardStatus {
        let (stays_synced, is_current) = (self.stays_synced(), !self.lag.has_lasted());
        let was_synced = stays_synced || self.is_synced;
        // Before a sync has ended, only the own relay counts for being caught up.
        let follows_relay =
            is_current || (!was_synced || self.lag == Lag::Ending) && self.feed.is_caught_up();
        BoardStatus {
            is_open: true,
            is_caught_up: follows_relay && (stays_synced || self.is_caught_up),
            has_all_in_reach: self.calls.served == self.calls.made
                && (stays_synced || self.has_all_in_reach()),
            is_synced: was_synced && is_current,
            claimed_by: self.claimant(),
            syncs_asked: self.calls.made,
            syncs_ended: self.calls.answered,
            ..rest
        }
    }

    /// Returns whether to subscribe again. A round that an earlier call awaits is not dropped if it `may_succeed`, or
    /// frequent calls would keep every sync from ending.
    pub fn call_for_sync(&mut self, may_succeed: bool) -> bool {
        let is_awaited = self.calls.answered < self.calls.served;
        let is_under_way = self.witnesses.is_asking() || self.witnesses.is_synced;
        self.calls.made += 1;
        let begins = !(is_awaited && is_under_way && may_succeed);
        if begins {
            self.sync_again();
        }
        if !may_succeed {
            // They would have failed at any relay.
            self.witnesses.forget_failures();
        }
        begins
    }

    /// Begins the sync that later calls wait for, once the last has ended or failed. Returns whether to subscribe again.
    pub fn serve_later_calls(&mut self) -> bool {
        let has_failed = !self.witnesses.is_asking() && (!self.witnesses.is_synced || self.has_judged_doubts);
        let begins = self.calls.served < self.calls.made && (self.is_synced || has_failed);
        if begins {
            self.sync_again();
        }
        begins
    }

    /// Whether the witnesses of the last sync have agreed.
    pub fn is_witnessed(&self) -> bool {
        self.witnesses.is_synced
    }

    /// Witnesses overtake the records that are on their way, and so show whether the device is behind.
    pub fn handle_slow_run<S: Store>(&mut self, context: &mut Context<S>) {
        self.witnesses.ask_by(context.now());
        context.agenda.touch(self.feed.topic);
    }

    /// `is_complete` says that all which is read is merged.
    pub(super) fn review_lag<S: Store>(&mut self, core: &mut Core<S>, is_complete: bool) {
        let context = &mut core.context;
        if self.feed.is_behind() || self.witnesses.are_ahead() || !is_complete {
            if self.lag == Lag::None && (self.is_caught_up || self.is_resumed) {
                self.lag = Lag::Since(context.now());
            }
            if matches!(self.lag, Lag::Since(at) if context.is_due(self.feed.topic, at + LAG_BORNE_FOR)) {
                self.lag = Lag::Lasting;
            }
            if self.lag == Lag::Ending && self.witnesses.is_synced {
                self.lag = Lag::Lasting;
            }
        } else if !self.feed.is_subscribed() {
            // The next heads lead back here.
        } else if !self.lag.has_lasted() || !self.is_synced {
            self.lag = Lag::None;
        } else if self.lag == Lag::Lasting {
            // The relay may only have taken back what it said, and a record that is read may await its verdict.
            self.lag = Lag::Ending;
            self.witnesses.resync_at_same_relay();
            context.agenda.touch(self.feed.topic);
        } else if self.witnesses.is_synced && self.is_settled(core) {
            self.lag = Lag::None;
            core.context.emit(Event::Synced { board: self.id });
        }
    }

    pub(super) fn is_settled<S: Store>(&mut self, core: &mut Core<S>) -> bool {
        self.full.as_ref().is_none_or(|full| full.is_settled(core, &self.feed, &mut self.witnesses))
    }
}
