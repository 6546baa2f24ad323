//! Asking other relays about boards that are not open, one at each idle check.
//!
//! Nothing else would show that the own relay hides their epochs, the device's removal among them.

use rand::RngExt;
use tessellate_wire::device::Request;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::receipt::Witness;
use tessellate_wire::{GroupId, Time, Topic};

use super::timers::DELIVERY_WITHIN;
use crate::Store;
use crate::context::Core;
use crate::membership::Host;
use crate::reading::subscriptions::Subscriptions;

#[derive(Default)]
pub(crate) struct ClosedBoards {
    last: Option<GroupId>,
    /// Of the question about `last`.
    nonce: u64,
    /// No other relay has answered it yet.
    is_awaited: bool,
    due: Option<Time>,
}

impl ClosedBoards {
    /// A new session owes no answer.
    pub fn restart(&mut self) {
        self.is_awaited = false;
    }

    pub fn handle_witness<S: Store>(&mut self, core: &mut Core<S>, witness: &Witness) {
        if let Some(group) = self.last
            && (witness.statement.topic, witness.statement.nonce) == (Topic::Board(group), self.nonce)
            && Some(witness.relay) != core.context.relay()
            && witness.is_current(core.context.federation())
        {
            witness.statement.epoch.into_iter().for_each(|epoch| core.hear_of_epoch(group, epoch));
            self.rest(core);
        }
    }

    /// Returns when to be called again.
    pub fn advance<S: Store>(&mut self, core: &mut Core<S>, subscriptions: &Subscriptions) -> Option<Time> {
        let (now, own) = (core.context.now(), core.context.relay()?);
        if self.due.is_some_and(|due| now < due) {
            return self.due;
        }
        let is_time = self.due.is_some() && core.context.reachable().len() >= MAJORITY;
        let is_member = |group: &GroupId| core.epoch(*group).is_some();
        let next = subscriptions
            .closed_boards()
            .filter(is_member)
            .min_by_key(|next| (Some(*next) <= self.last, *next));
        if is_time && self.is_awaited {
            if self.last.as_ref().is_some_and(is_member) {
                core.context.report_stuck();
            }
            self.rest(core);
        } else if let Some(group) = next.filter(|_| is_time) {
            let context = &mut core.context;
            (self.last, self.nonce, self.is_awaited) = (next, context.rng.random(), true);
            let (topic, relays) = (Topic::Board(group), own.others().collect());
            context.send(Request::AskWitnesses { topic, nonce: self.nonce, relays, is_routine: true });
            self.due = Some(now + context.patience(2 * DELIVERY_WITHIN));
        } else {
            self.rest(core);
        }
        self.due
    }

    fn rest<S: Store>(&mut self, core: &Core<S>) {
        let due = core.context.now() + core.context.config.idle_check_every;
        (self.is_awaited, self.due) = (false, Some(due));
    }
}
