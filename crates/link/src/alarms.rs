//! Moving to the standby with no round trip first, because the session has closed or the standby's relay misses it.
//!
//! That relay may be wrong, or lie. So the former session stays open and is pinged, and its answer undoes the move.

use tessellate_wire::chooser::Condition;
use tessellate_wire::device::ToRelay;
use tessellate_wire::{NodeId, Rng, Time};

use super::Link;
use super::connection::Connection;
use super::relays::Relays;
use super::timers::SLACK;
use crate::{ConnectionId, Output};

impl Link {
    pub fn handle_unheard(&mut self, id: ConnectionId, silent: NodeId, now: Time) {
        let session = self.session.as_mut().filter(|session| session.connection.node == silent);
        if let Some((session, standby)) = session.zip(self.standby.as_mut().filter(|one| one.id == id)) {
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

    /// Returns whether the standby has become the session.
    pub(super) fn fail_over(&mut self, now: Time, rng: &mut Rng) -> bool {
        let is_gone = self.session.as_ref().is_none_or(|session| session.suspected_at.is_some());
        let Some(mut standby) = self.standby.take_if(|standby| is_gone && is_fit(standby, &self.relays, now))
        else {
            return false;
        };
        let former = self.session.take().map(|session| session.connection);
        self.lost = former.as_ref().map(|former| (former.node.relay, now)).or(self.lost);
        let in_use = standby.node;
        standby.ping_unless_awaited(now);
        self.adopt(standby, now, rng);
        self.former = former.map(|former| (former, in_use.relay));
        if let Some((former, _)) = &mut self.former {
            former.send(&ToRelay::StandBy { in_use }, &mut self.outputs);
            former.ping_unless_awaited(now);
        }
        true
    }

    /// Acts on the former session's answer. Returns whether that is the session again.
    pub(super) fn undo_false_alarm(&mut self, now: Time, rng: &mut Rng) -> bool {
        let Some((former, warner)) = self.former.take_if(|(former, _)| !former.awaits_pong) else {
            return false;
        };
        let is_well = former.reach() == Condition::Ready && !former.says_it_is_busy();
        // After a real pause it has some catching up to do, and the chooser knows when that is done.
        let goes_back = is_well && former.queue() <= SLACK;
        if is_well {
            self.relays.note_false_alarm(warner, now);
        }
        match self.in_use().filter(|_| !goes_back) {
            Some(own) if self.standby.is_none() => self.stand_by(former, own.node),
            Some(_) => self.outputs.push_back(Output::Close { connection: former.id }),
            None => {
                self.adopt(former, now, rng);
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
