//! Why the device came to its session, and why it has dialled.

use tessellate_wire::chooser::Condition;
use tessellate_wire::{NodeId, Time};

use super::{ConnectionId, Link};

/// For load tests, since any 1% of devices that is at a far relay sets the slowest 1% of waits.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum MoveReason {
    /// It had no session, and had lost none.
    #[default]
    Start,
    /// The app has said that the network has changed, or is back.
    NewNetwork,
    Closed,
    /// The standby missed the gateway, which then left a ping unanswered.
    Warned,
    Overdue,
    NoMajority,
    /// The relay was full, or sent something false.
    Useless,
    Stuck,
    SentAway,
    /// Answers were slow, and the relay said that it is busy.
    Busy,
    /// The relay's node for the board in focus had lately been in trouble.
    Avoided,
    /// The app prefers this relay, or it may have what the last one lacked.
    Wanted,
    /// It is the nearest relay that the device knows.
    Home,
    /// It is only nearer than the last.
    Nearer,
    /// This gateway of the same relay has the board in focus.
    Board,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum DialReason {
    /// The connection may become the session.
    Move(MoveReason),
    /// There was no standby.
    Standby,
    /// The session has gone to another cell.
    StandbyFollows,
    /// Its relay has asked for that, or no longer does for this board.
    StandbySpreads,
    /// Another relay is nearer.
    BetterStandby,
    SecondOpinion,
}

impl Link {
    /// Those that have reached a node.
    pub fn dials(&self) -> &[(DialReason, u32)] {
        &self.dials
    }

    pub(super) fn count_dial(&mut self, id: ConnectionId) {
        let Some(reason) = self.connection(id).and_then(|connection| connection.reason.take()) else {
            return;
        };
        match self.dials.iter_mut().find(|(it, _)| *it == reason) {
            Some((_, count)) => *count = count.wrapping_add(1),
            None => self.dials.push((reason, 1)),
        }
    }

    pub(super) fn reason_to_dial(&self, to: NodeId, now: Time) -> DialReason {
        match &self.standby {
            _ if self.relay() == Some(to.relay) || self.may_replace_session(to.relay, now) => {
                DialReason::Move(self.reason_to_move(to, now))
            }
            None => DialReason::Standby,
            Some(standby) if self.is_out_of_cell(standby) => DialReason::StandbyFollows,
            Some(_) if self.is_standby_misplaced(now) => DialReason::StandbySpreads,
            Some(_) => DialReason::BetterStandby,
        }
    }

    pub fn move_reason(&self) -> MoveReason {
        self.move_reason
    }

    /// Call it while the last session still stands.
    pub(super) fn reason_to_move(&self, to: NodeId, now: Time) -> MoveReason {
        if self.is_network_new {
            return MoveReason::NewNetwork;
        }
        let Some(session) = &self.session else {
            return if self.lost.is_some() { MoveReason::Closed } else { MoveReason::Start };
        };
        match () {
            _ if self.is_overdue(now) && session.is_suspected => MoveReason::Warned,
            _ if self.is_overdue(now) || self.is_mute(now) => MoveReason::Overdue,
            _ if session.connection.reach() > Condition::Ready => MoveReason::NoMajority,
            _ if session.is_wrong(now) || self.lacks_signers(now) => MoveReason::Useless,
            _ if session.is_stuck(now) => MoveReason::Stuck,
            _ if now < session.unwanted_until => MoveReason::SentAway,
            _ if session.condition(now) > Condition::Ready => MoveReason::Busy,
            _ if session.connection.node.relay == to.relay => MoveReason::Board,
            _ if self.is_in_trouble(now) => MoveReason::Avoided,
            _ if self.relays.standing(to.relay, Condition::Ready, now).is_preferred => MoveReason::Wanted,
            _ if self.relays.nearest() == Some(to.relay) => MoveReason::Home,
            _ => MoveReason::Nearer,
        }
    }
}
