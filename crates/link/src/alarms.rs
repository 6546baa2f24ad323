//! Moving to the standby with no round trip first, because the session has closed or its gateway has fallen silent.
//!
//! The standby's relay may be wrong about that, or lie. So its warning only has the session pinged, and shortens the
//! wait for the answer. The standby [bridges](super::bridging) that time.

use tessellate_wire::chooser::Condition;
use tessellate_wire::device::ToRelay;
use tessellate_wire::{Federation, NodeId, Rng, Time};

use super::Link;
use super::connection::Connection;
use super::relays::Relays;
use crate::ConnectionId;

impl Link {
    pub fn handle_unheard(&mut self, id: ConnectionId, silent: NodeId, now: Time) {
        let standby = self.standby.as_mut().filter(|one| one.id == id && one.watches == Some(silent));
        if let Some((session, standby)) = self.session.as_mut().zip(standby) {
            session.is_suspected = true;
            session.connection.ping_unless_awaited(now);
            session.connection.send(&ToRelay::Warned, &mut self.outputs);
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

    /// Whether the device would be warned if its gateway failed.
    pub(super) fn is_watched(&self, now: Time) -> bool {
        let own = self.in_use().map(|own| own.node);
        self.standby
            .as_ref()
            .is_some_and(|standby| standby.watches == own && is_fit(standby, &self.relays, now))
    }

    /// Returns whether the standby has become the session.
    pub(super) fn fail_over(&mut self, federation: &Federation, now: Time, rng: &mut Rng) -> bool {
        let is_gone = self.session.as_ref().is_none_or(|it| it.is_suspected && self.is_overdue(now));
        let Some(mut standby) = self.standby.take_if(|standby| is_gone && is_fit(standby, &self.relays, now))
        else {
            return false;
        };
        self.note_move(standby.node, now);
        let former = self.session.take().map(|session| session.connection);
        self.lost = former.as_ref().map(|former| (former.node.relay, now)).or(self.lost);
        standby.ping_unless_awaited(now);
        self.adopt(standby, federation, now, rng);
        // If it was only paused, the way back needs no handshake.
        if let Some(mut former) = former {
            self.gateways.shunned.note_busy(former.node, now, rng);
            former.ask_anew(now);
            self.stand_by(former, federation);
        }
        true
    }
}

fn is_fit(standby: &Connection, relays: &Relays, now: Time) -> bool {
    standby.word.is_some()
        && standby.reach() == Condition::Ready
        && !relays.strikes(standby.node.relay).is_avoided(now)
}
