//! Moving to the standby with no round trip first, because the session has closed or the standby's relay misses it.
//!
//! That relay may be wrong, or lie. So the former session stays open and is pinged, and its answer undoes the move.
//! It keeps its subscriptions for as long as that answer could still be prompt.

use tessellate_wire::chooser::Condition;
use tessellate_wire::device::ToRelay;
use tessellate_wire::{Features, Federation, NodeId, Rng, Time};

use super::Link;
use super::connection::Connection;
use super::relays::Relays;
use super::timers::SLACK;
use crate::{ConnectionId, Output};

impl Link {
    pub fn handle_unheard(&mut self, id: ConnectionId, silent: NodeId, now: Time) {
        let standby = self.standby.as_mut().filter(|one| one.id == id && one.watches == Some(silent));
        if let Some((session, standby)) = self.session.as_mut().zip(standby) {
            session.suspected_at = Some(now);
            if !is_fit(standby, &self.relays, now) {
                // It must then answer a ping, and the session must not.
                standby.ask_anew(now);
            }
        }
    }

    /// Whether the session has begun in this turn, on a connection that was open beside the last.
    pub fn has_just_swapped(&self, now: Time) -> bool {
        self.swapped_at == Some(now)
    }

    /// Whether the device would be moved at once if its gateway failed.
    pub(super) fn is_watched(&self, now: Time) -> bool {
        let own = self.in_use().map(|own| own.node);
        self.standby
            .as_ref()
            .is_some_and(|standby| standby.watches == own && is_fit(standby, &self.relays, now))
    }

    /// The former session, while its subscriptions stand.
    pub fn kept_session(&self) -> Option<ConnectionId> {
        self.kept().map(|former| former.id)
    }

    /// If the device goes back there, it will be as to any standby.
    pub fn give_up_kept_session(&mut self) {
        let in_use = self.in_use().map(|own| own.node);
        match (self.former.as_mut().filter(|(former, _)| former.watches.is_none()), in_use) {
            (Some((former, _)), Some(in_use)) => {
                former.stand_by(in_use, self.spreading.rank, &mut self.outputs)
            }
            (Some(_), None) => self.drop_former(),
            (None, _) => {}
        }
    }

    pub(super) fn kept_until(&self) -> Option<Time> {
        self.kept().map(|former| former.pinged_at + former.least_round_trip + SLACK)
    }

    fn kept(&self) -> Option<&Connection> {
        self.former.as_ref().map(|(former, _)| former).filter(|former| former.watches.is_none())
    }

    /// Returns whether the standby has become the session.
    pub(super) fn fail_over(&mut self, federation: &Federation, now: Time, rng: &mut Rng) -> bool {
        let is_gone = self.session.as_ref().is_none_or(|session| session.suspected_at.is_some());
        let Some(mut standby) = self.standby.take_if(|standby| is_gone && is_fit(standby, &self.relays, now))
        else {
            return false;
        };
        let former = self.session.take().map(|session| session.connection);
        self.lost = former.as_ref().map(|former| (former.node.relay, now)).or(self.lost);
        let in_use = standby.node;
        standby.ping_unless_awaited(now);
        self.adopt(standby, federation, now, rng);
        self.former = former.map(|former| (former, in_use.relay));
        if let Some((former, _)) = &mut self.former {
            if former.release.is_some_and(|release| release.features.contains(Features::KEPT_SESSIONS)) {
                former.send(&ToRelay::Warned, &mut self.outputs);
            } else {
                former.stand_by(in_use, self.spreading.rank, &mut self.outputs);
            }
            former.ping_unless_awaited(now);
        }
        true
    }

    /// Acts on the former session's answer. Returns whether that is the session again.
    pub(super) fn undo_false_alarm(&mut self, federation: &Federation, now: Time, rng: &mut Rng) -> bool {
        let Some((former, warner)) = self.former.take_if(|(former, _)| !former.awaits_pong) else {
            return false;
        };
        let is_well = former.reach() == Condition::Ready && !former.says_it_is_busy();
        // After a real pause it has some catching up to do, and the chooser knows when that is done.
        let goes_back = is_well && former.queue() <= SLACK;
        if is_well {
            self.relays.note_false_alarm(warner, now);
        }
        if !goes_back && former.reach() == Condition::Ready {
            self.gateways.shunned.note_busy(former.node, now, rng);
        }
        match self.in_use().filter(|_| !goes_back) {
            Some(_) if self.standby.is_none() => self.stand_by(former, federation),
            Some(_) => self.outputs.push_back(Output::Close { connection: former.id }),
            None => {
                self.adopt(former, federation, now, rng);
                return true;
            }
        }
        false
    }

    pub(super) fn drop_former(&mut self) {
        self.outputs.extend(self.former.take().map(|(former, _)| Output::Close { connection: former.id }));
    }
}

fn is_fit(standby: &Connection, relays: &Relays, now: Time) -> bool {
    standby.word.is_some()
        && standby.reach() == Condition::Ready
        && relays.is_believed(standby.node.relay, now)
}
