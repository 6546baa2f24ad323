//! A second connection, kept ready while a board is open, so that a failover needs no handshake.

use tessellate_wire::chooser::{Condition, choose};
use tessellate_wire::{BoardId, Federation, RelayId, Rng, Time};

use super::Link;
use super::connection::Connection;
use super::timers::{CALM_AFTER, CROWD_SPREAD, PING_WHEN_IDLE, STEP_WITHIN};
use crate::Output;
use crate::agenda::up_to;

impl Link {
    pub fn set_open_boards(&mut self, boards: impl Iterator<Item = BoardId>) {
        self.open_boards.clear();
        self.open_boards.extend(boards);
        self.open_boards.sort_unstable();
    }

    pub fn open_boards(&self) -> &[BoardId] {
        &self.open_boards
    }

    /// Where a standby should be, if one is wanted and there is none in the right place.
    pub(super) fn standby_relay(&self, now: Time) -> Option<RelayId> {
        let is_due = self.standby_at.is_some_and(|at| at <= now) || self.follows_until(now).is_some();
        // It would be left behind at once.
        let is_about_to_move = self.gateways.move_at().is_some_and(|at| at < now + 2 * CALM_AFTER);
        (is_due && !is_about_to_move && self.lacks_standby(now)).then(|| self.next_best(now)).flatten()
    }

    fn lacks_standby(&self, now: Time) -> bool {
        self.standby.as_ref().is_none_or(|standby| self.is_out_of_cell(standby))
            || self.better_standby.is_some_and(|better| self.next_best(now) == Some(better))
            || self.is_standby_misplaced(now)
    }

    pub(super) fn is_out_of_cell(&self, standby: &Connection) -> bool {
        self.gateways.beside(standby.node.relay).is_some_and(|right| right != standby.node)
    }

    /// A new session has left the standby in another cell, and its successor is dialled at once.
    pub(super) fn follows_until(&self, now: Time) -> Option<Time> {
        let (session, standby) = self.session.as_ref().zip(self.standby.as_ref())?;
        Some(session.began + CALM_AFTER).filter(|until| now < *until && self.is_out_of_cell(standby))
    }

    /// Keeps a connection to a relay that is no gain, in place of any other.
    pub(super) fn stand_by(&mut self, connection: Connection, federation: &Federation) {
        self.relays.unpause(connection.node.relay);
        self.better_standby = None;
        self.outputs
            .extend(self.standby.replace(connection).map(|last| Output::Close { connection: last.id }));
        self.brief_standby(federation);
    }

    /// Tells the standby which gateway to watch. If even one device in a hundred had it watch another cell's directly,
    /// every two nodes would need a trunk. So unless it can ask a sibling, it watches the same relay's gateway in its
    /// own cell, which shows when the whole relay fails.
    fn brief_standby(&mut self, federation: &Federation) {
        let Some((standby, own)) = self.standby.as_ref().zip(self.in_use().map(|own| own.node)) else {
            return;
        };
        let has_sibling = || federation.node(own).is_some_and(|it| !it.shards.is_empty());
        let watched = match standby.watches.filter(|watched| watched.relay == own.relay) {
            _ if !self.is_out_of_cell(standby) || has_sibling() => own,
            Some(watched) => watched,
            None => self.gateways.facing(federation, standby.node, own.relay).unwrap_or(own),
        };
        let (rank, boards) = (self.spreading.rank, &self.open_boards);
        self.standby
            .iter_mut()
            .for_each(|standby| standby.stand_by(watched, rank, boards, &mut self.outputs));
    }

    /// Makes the standby a candidate once its relay would be dialled.
    pub(super) fn tend_standby(&mut self, federation: &Federation, now: Time, rng: &mut Rng) {
        if self.open_boards.is_empty() && self.used_at().is_none_or(|at| now - at >= PING_WHEN_IDLE) {
            self.drop_standby();
        } else if self.lacks_standby(now)
            && self.session.is_some()
            && self.standby_at.is_none_or(|at| at <= now && self.next_best(now).is_none())
        {
            // Devices that need one at the same moment must not all dial then, nor when its relay comes back.
            self.standby_at = Some(now + CALM_AFTER + up_to(CROWD_SPREAD, rng));
        }
        self.brief_standby(federation);
        // The standby would always win the race against a relay that the device is to visit.
        let is_called_elsewhere =
            self.relays.visited(now).is_some_and(|it| self.relay().is_some_and(|own| own != it));
        let may_be_gain = |standby: &Connection| {
            let is_next =
                || self.next_dial(now).is_some_and(|(at, it)| at <= now && it == standby.node.relay);
            self.may_replace_session(standby.node.relay, now)
                && (self.is_in_trouble(now) && !is_called_elsewhere || is_next())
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

    /// The best relay may have been away when the standby was dialled, or have had no room.
    pub(super) fn review_standby(&mut self, now: Time) {
        let standing = |relay| self.relays.as_candidate(relay, Condition::Ready, now);
        let is_gain = |best: &RelayId| {
            self.standby
                .as_ref()
                .is_some_and(|it| standing(*best).is_clear_gain_over(&standing(it.node.relay)))
        };
        let better = self.next_best(now).filter(|best| is_gain(best) && !self.settling.is_loaded(now));
        if std::mem::replace(&mut self.better_standby, better) != better && better.is_some() {
            self.standby_at = None;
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
                && self.gateways.shunned.get(self.gateways.beside(*relay)).until() <= now
        };
        let fault = |relay: &RelayId| {
            let is_barred = self.relays.has_missed(*relay) && word.reachable.contains(*relay);
            let was_busy = now < self.gateways.shunned.get(self.gateways.beside(*relay)).busy_until;
            (is_barred || was_busy, self.spreading.shortfall(*relay, now))
        };
        let own = self.relay()?;
        let least = own.others().map(|relay| fault(&relay)).min()?;
        let standing = |relay| (relay, self.relays.standing(relay, Condition::Ready, now));
        // While that one is away none takes its place, since all its standbys would dial the relay that has its devices.
        choose(None, own.others().filter(|relay| fault(relay) == least).map(standing)).filter(is_sound)
    }
}
