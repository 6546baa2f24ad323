//! Waiting for the turn to renew a group's boards, since another sharer's snapshots may do for this one too.

use std::time::Duration;

use tessellate_wire::device::Request;
use tessellate_wire::epoch::EpochRequest;
use tessellate_wire::{BoardId, GroupId, Time, Topic};

use crate::Store;
use crate::agenda::up_to;
use crate::context::Context;
use crate::membership::Host;
use crate::timers::{TURN_ASKED_EVERY, TURN_WITHIN};

#[derive(Clone, Copy)]
pub(super) enum Turn {
    /// The group has few admins.
    Needless,
    Awaited {
        ask_at: Time,
        /// Known once it has asked.
        ends_at: Option<Time>,
    },
    Given,
}

impl Turn {
    pub fn asked_for_in(wait: Duration, now: Time) -> Turn {
        Turn::Awaited { ask_at: now + wait, ends_at: None }
    }

    pub fn hasten(&mut self, at: Time) {
        if let Turn::Awaited { ask_at, .. } = self {
            *ask_at = at.min(*ask_at);
        }
    }
}

impl<S: Store> Context<S> {
    /// Call it only when the board needs a snapshot.
    pub(crate) fn has_turn_to_renew(&mut self, board: BoardId) -> bool {
        let (group, topic, now) = (board.group, Topic::Board(board), self.now());
        let Some(&mut Turn::Awaited { ask_at, ends_at }) = self.embargoes.turn(group) else { return true };
        if ends_at.is_some_and(|at| at <= now) {
            return true;
        }
        if self.is_due(topic, ask_at) {
            let ends_at = ends_at.or_else(|| Some(now + TURN_WITHIN + up_to(TURN_WITHIN, &mut self.rng)));
            let ask_at = now + TURN_ASKED_EVERY;
            self.embargoes.turn(group).into_iter().for_each(|turn| *turn = Turn::Awaited { ask_at, ends_at });
            self.agenda.wake(topic, ask_at);
            self.send(Request::Epoch { group, request: EpochRequest::AskToRenew });
        }
        false
    }

    pub(super) fn handle_turn_to_renew(&mut self, group: GroupId) {
        match self.embargoes.turn(group) {
            Some(turn) => *turn = Turn::Given,
            None => self.end_turn_to_renew(group, Turn::Given),
        }
    }

    pub(super) fn end_turn_to_renew(&mut self, group: GroupId, turn: Turn) {
        if matches!(turn, Turn::Given) {
            self.send(Request::Epoch { group, request: EpochRequest::EndRenewing });
        }
    }
}
