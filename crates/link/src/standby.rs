//! A second connection, kept ready while a board is open, so that a failover needs no handshake.

use tessellate_wire::chooser::{Condition, choose};
use tessellate_wire::device::ToRelay;
use tessellate_wire::{NodeId, RelayId, Rng, Time};

use super::Link;
use super::connection::Connection;
use super::timers::{CALM_AFTER, CROWD_SPREAD, PING_WHEN_IDLE, STEP_WITHIN};
use crate::Output;
use crate::agenda::up_to;

impl Link {
    pub fn set_has_open_board(&mut self, has_open_board: bool) {
        self.has_open_board = has_open_board;
    }

    /// Where a standby should be, if one is wanted and there is none in the right place.
    pub(super) fn standby_relay(&self, now: Time) -> Option<RelayId> {
        let is_wanted = self.standby_at.is_some_and(|at| at <= now) && self.lacks_standby(now);
        is_wanted.then(|| self.next_best(now)).flatten()
    }

    fn lacks_standby(&self, now: Time) -> bool {
        self.standby.is_none() || self.is_standby_misplaced(now)
    }

    /// Keeps a connection to a relay that is no gain.
    pub(super) fn stand_by(&mut self, mut connection: Connection, own: NodeId) {
        connection.send(&ToRelay::StandBy { in_use: own }, &mut self.outputs);
        self.relays.unpause(connection.node.relay);
        self.outputs
            .extend(self.standby.replace(connection).map(|last| Output::Close { connection: last.id }));
    }

    /// Makes the standby a candidate once its relay would be dialled.
    pub(super) fn tend_standby(&mut self, now: Time, rng: &mut Rng) {
        if !self.has_open_board && self.used_at().is_none_or(|at| now - at >= PING_WHEN_IDLE) {
            self.drop_standby();
        } else if self.lacks_standby(now)
            && self.session.is_some()
            && self.standby_at.is_none_or(|at| at <= now && self.next_best(now).is_none())
        {
            // Devices that need one at the same moment must not all dial then, nor when its relay comes back.
            self.standby_at = Some(now + CALM_AFTER + up_to(CROWD_SPREAD, rng));
        }
        // The standby would always win the race against a relay that the device is to visit.
        let is_called_elsewhere =
            self.relays.visited(now).is_some_and(|it| self.relay().is_some_and(|own| own != it));
        let may_be_gain = |standby: &Connection| {
            self.next_dial(now).is_some_and(|(at, relay)| at <= now && relay == standby.node.relay)
                || self.is_in_trouble(now)
                    && !is_called_elsewhere
                    && self.is_worth_dialling(standby.node.relay, now)
        };
        if self.standby.as_ref().is_some_and(may_be_gain) {
            let mut connection = self.standby.take().expect("checked above");
            // It may have failed together with the relay in use.
            let predates_trouble = self.in_use().is_some_and(|own| connection.answered_ping < own.heard_at);
            if predates_trouble || now - connection.answered_ping > STEP_WITHIN {
                connection.ask_anew(now);
            }
            self.candidates.push(connection);
        } else if self.standby_ping_due().is_some_and(|due| due <= now) {
            self.standby.iter_mut().for_each(|standby| standby.ping(now));
        }
    }

    pub(super) fn standby_ping_due(&self) -> Option<Time> {
        self.standby.as_ref().filter(|one| !one.awaits_pong).map(|one| one.pinged_at + PING_WHEN_IDLE)
    }

    /// The best relay may have been away when the standby was dialled.
    pub(super) fn review_standby(&mut self, now: Time) {
        let standing = |relay| self.relays.as_candidate(relay, Condition::Ready, now);
        let both = self.next_best(now).zip(self.standby.as_ref());
        if both
            .is_some_and(|(best, standby)| standing(best).is_clear_gain_over(&standing(standby.node.relay)))
        {
            self.drop_standby();
        }
    }

    pub(super) fn drop_standby(&mut self) {
        self.outputs.extend(self.standby.take().map(|standby| Output::Close { connection: standby.id }));
        self.standby_at = None;
    }

    pub(super) fn next_best(&self, now: Time) -> Option<RelayId> {
        // A standby is no help against load, and adds to it.
        let word = self.word().filter(|_| !self.is_slow())?;
        let is_sound = |relay: &RelayId| {
            word.reachable.contains(*relay)
                && !word.busy.contains(*relay)
                && !self.relays.strikes(*relay).is_avoided(now)
        };
        let standing = |relay| {
            let is_barred = self.relays.has_missed(relay) && word.reachable.contains(relay);
            let condition = if is_barred { Condition::Silent } else { Condition::Ready };
            (relay, self.relays.standing(relay, condition, now))
        };
        // While that one is away none takes its place, since all its standbys would dial the relay that has its devices.
        choose(None, self.relay()?.others().map(standing)).filter(is_sound)
    }
}
