//! Asking an admin for the board that a user under an [embargo](super::embargoes) waits for.

use std::time::Duration;

use tessellate_group::Role;
use tessellate_storage::Store;
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::link::Pace;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{BoardId, DeviceId, GroupId, Map, Refusal, Time, Topic, UserId};

use crate::epochs::Caller;
use crate::owner::Owner;
use crate::owner::serving::audiences::Seat;
use crate::owner::shared::Shared;
use crate::owner::timers::{LIFT_ASKED_EVERY, LIFT_WITHIN, NEXT_ADMIN_AFTER};

/// Further ones are only refused, and wait for their turn in the admin's order.
const MAX_WAITS: usize = 4_096;

/// Since when each user has waited here for each board, and when admins were last asked.
#[derive(Default)]
pub struct LiftQuestions(Map<(BoardId, UserId), (Time, Time)>);

impl LiftQuestions {
    fn ask(&mut self, shared: &mut Shared<impl Store>, board: BoardId, user: UserId) {
        let now = shared.cx.now();
        let is_current = |asked_at: Time| now - asked_at < LIFT_WITHIN;
        if self.0.len() >= MAX_WAITS {
            self.0.retain(|_, (_, asked_at)| is_current(*asked_at));
        }
        let since = match self.0.get(&(board, user)) {
            Some((_, asked_at)) if now - *asked_at < LIFT_ASKED_EVERY / 4 => return,
            Some((since, asked_at)) if is_current(*asked_at) => *since,
            _ if self.0.len() >= MAX_WAITS => return,
            _ => now,
        };
        self.0.insert((board, user), (since, now));
        let waited_ms = (now - since).as_millis() as u32;
        let wanted = PeerMessage::LiftWanted { board, user, waited_ms };
        for relay in shared.cx.id.relay.others() {
            shared.cx.send(shared.cx.federation.owner(relay, board.shard()), Lane::Live, &wanted);
        }
        shared.ask_for_lift(board, user, waited_ms);
    }

    /// Has these users' devices subscribe again.
    pub(super) fn answer(
        &mut self,
        shared: &mut Shared<impl Store>,
        board: BoardId,
        users: &[(UserId, u64)],
    ) {
        let topic = Topic::Board(board);
        let waiting =
            Vec::from_iter(users.iter().filter(|(user, _)| self.0.remove(&(board, *user)).is_some()));
        for (caller, seat) in shared.audiences.listeners(&topic).to_vec() {
            if seat == (Seat::Hint { is_told: true }) && waiting.iter().any(|(user, _)| *user == caller.user)
            {
                shared.audiences.links.reply(caller.session, Pace::Now, &ToDevice::Changed { topic });
            }
        }
    }
}

impl<S: Store> Owner<S> {
    /// Call it before a member is given any of the topic's records.
    pub(in crate::owner) fn check_embargo(&mut self, device: DeviceId, topic: Topic) -> Result<(), Refusal> {
        let Some(board) = topic.board() else { return Ok(()) };
        let Some(user) = self.shared.embargoed_user(device, board) else { return Ok(()) };
        self.lift_questions.ask(&mut self.shared, board, user);
        // Peers can be asked meanwhile.
        _ = self.check_newcomer(device, topic);
        Err(Refusal::Embargoed { epoch: self.shared.group(board.group).epoch().unwrap_or(0) })
    }

    /// Refuses a live subscription, if need be, and returns whether it has. The device still hears of epochs.
    pub(in crate::owner) fn seat_if_embargoed(&mut self, caller: Caller, topic: Topic) -> bool {
        let (Err(refusal), Some(group)) = (self.check_embargo(caller.device, topic), topic.group()) else {
            return false;
        };
        self.shared.audiences.seat(topic, caller, Seat::Hint { is_told: true });
        self.shared.refuse(caller.session, topic, Operation::Subscribe, refusal);
        self.run_epochs(|epochs, host| epochs.handle_subscribed(host, caller, group));
        true
    }
}

impl<S: Store> Shared<S> {
    /// Asks the device that is at work on it, if that is here. Other admins would only race it, so they are asked late.
    /// Relays take no turns at that: the user's device soon leaves its relay, and its wait then counts from zero.
    pub(in crate::owner) fn ask_for_lift(&mut self, board: BoardId, user: UserId, waited_ms: u32) {
        if !self.cx.owns(board.shard()) {
            return;
        }
        let Some(embargo) = self.embargoes_on(board).into_iter().find(|it| it.user == user) else { return };
        let is_late = Duration::from_millis(waited_ms.into()) >= LIFT_WITHIN;
        let listeners = self.audiences.group_listeners(board.group).into_iter();
        let present = listeners.filter(|(_, seat)| *seat != Seat::Waiting).map(|(caller, _)| caller);
        let (sharers, mut others): (Vec<_>, Vec<_>) = present.partition(|it| it.device == embargo.sharer);
        others.retain(|_| is_late);
        self.keep_admins(board, &mut others);
        others.sort_unstable_by_key(|caller| caller.device);
        let turn = (self.cx.clock.unix_s / NEXT_ADMIN_AFTER.as_secs()) as usize % others.len().max(1);
        for caller in sharers.iter().chain(others.get(turn)) {
            self.audiences.links.reply(caller.session, Pace::Now, &ToDevice::LiftWanted { board, user });
        }
    }

    /// Asks the first admin among these. The users may come when nobody else is online, and that admin may be about to
    /// leave.
    pub(in crate::owner) fn ask_about_abandoned_embargoes(
        &mut self,
        group: GroupId,
        mut callers: Vec<Caller>,
    ) {
        let (board, mut abandoned) = (group.first_board(), self.embargoes(group).standing);
        abandoned.retain(|it| self.cx.clock.unix_s.abs_diff(it.since_unix_s) > LIFT_WITHIN.as_secs());
        callers.retain(|_| !abandoned.is_empty());
        self.keep_admins(board, &mut callers);
        for caller in callers.iter().take(1) {
            for user in abandoned.iter().map(|embargo| embargo.user) {
                self.audiences.links.reply(caller.session, Pace::Now, &ToDevice::LiftWanted { board, user });
            }
        }
    }

    /// Those that can read the board themselves.
    fn keep_admins(&mut self, board: BoardId, callers: &mut Vec<Caller>) {
        self.leave_out_embargoed(board, callers);
        let roster = self
            .with_epochs(|epochs, host| (!callers.is_empty()).then(|| epochs.roster(host, board.group))?);
        callers.retain(|caller| roster.as_ref().and_then(|it| it.role(caller.user)) == Some(Role::Admin));
    }
}
