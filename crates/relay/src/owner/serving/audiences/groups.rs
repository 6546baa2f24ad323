//! Who listens to a whole group: the subscribers of its own topic, and those of its first board.

use bytes::Bytes;
use tessellate_wire::device::{Interest, ToDevice};
use tessellate_wire::link::Pace;
use tessellate_wire::{BoardId, GroupId, Set, Topic, encode};

use super::{Audiences, Seat};
use crate::epochs::Caller;

impl Audiences {
    /// The first board, and the others that have listeners.
    pub fn boards_of(&self, group: GroupId) -> Vec<BoardId> {
        [&group.first_board()].into_iter().chain(self.further_boards.range(group.boards())).copied().collect()
    }

    /// Each session once, with the better of its seats.
    pub fn group_listeners(&self, group: GroupId) -> Vec<(Caller, Seat)> {
        let whole = self.listeners(&Topic::Group(group));
        let mut all = [self.listeners(&Topic::of_group(group)), whole].concat();
        if !whole.is_empty() {
            all.sort_by_key(|(caller, seat)| (caller.session, *seat != Seat::Live, *seat == Seat::Waiting));
            all.dedup_by_key(|(caller, _)| caller.session);
        }
        all
    }

    pub fn tell_group(&mut self, group: GroupId, interest: Interest, message: &ToDevice) {
        let (whole, first) = (Topic::Group(group), Topic::of_group(group));
        let sessions = |listeners: &[(Caller, Seat)]| -> Vec<u64> {
            let meant = listeners.iter().filter(|(_, seat)| seat.interest() == Some(interest));
            meant.map(|(caller, _)| caller.session).collect()
        };
        if interest == Interest::Hint {
            return self.tell_each(sessions(&self.group_listeners(group)), message);
        }
        self.fan_out(whole, Pace::Soon, message);
        let told: Set<u64> = sessions(self.listeners(&whole)).into_iter().collect();
        let (twice, untold): (Vec<u64>, _) =
            sessions(self.listeners(&first)).into_iter().partition(|session| told.contains(session));
        if twice.is_empty() {
            self.fan_out(first, Pace::Soon, message)
        } else {
            self.tell_each(untold, message)
        }
    }

    pub fn await_news(&mut self, group: GroupId, session: u64) {
        if self
            .by_session
            .get(&session)
            .is_some_and(|topics| topics.subscribed.contains(&Topic::Group(group)))
        {
            self.awaiting_news.insert((group, session));
        }
    }

    pub fn stop_awaiting_news(&mut self, group: GroupId, session: u64) {
        self.awaiting_news.remove(&(group, session));
    }

    /// The board's own subscribers have no need of it.
    pub fn hint_at_news(&mut self, board: BoardId) {
        let is_elsewhere = |(_, session): &(GroupId, u64)| {
            !self.by_session[session].subscribed.contains(&Topic::Board(board))
        };
        let due = self.awaiting_news.extract_if((board.group, 0)..=(board.group, u64::MAX), is_elsewhere);
        let sessions = due.map(|(_, session)| session).collect();
        self.tell_each(sessions, &ToDevice::Changed { topic: Topic::Group(board.group) });
    }

    fn tell_each(&mut self, sessions: Vec<u64>, message: &ToDevice) {
        if !sessions.is_empty() {
            let message = Bytes::from(encode(message));
            sessions
                .into_iter()
                .for_each(|session| self.links.reply_encoded(session, Pace::Soon, message.clone()));
        }
    }
}
