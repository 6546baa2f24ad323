//! Who may confirm a snapshot. It takes a second user, but a group that is filling up waits for nobody who is away.

use std::time::Duration;

use tessellate_group::Roster;
use tessellate_storage::Store;
use tessellate_wire::release::Features;
use tessellate_wire::{BoardId, DeviceId, GroupId, Map, UserId};

use crate::owner::shared::Shared;

/// A device that is online rotates its keys once they are a week old.
const AWAY_AFTER: Duration = Duration::from_hours(8 * 24);

/// Relays differ a little in their dates and counts. So each accepts well before any asks.
#[derive(Clone, Copy)]
pub(super) enum Occasion {
    Asking,
    Accepting,
}

impl<S: Store> Shared<S> {
    /// Tells which writers may confirm the author's snapshot: another user's devices where two users write, and else
    /// any. The author itself does so with a second record, since its user's other devices may be gone for good.
    /// So does the author of a presented snapshot that nobody else could check.
    pub(super) fn seconders(
        &mut self,
        board: BoardId,
        author: DeviceId,
        is_presented: bool,
        occasion: Occasion,
    ) -> impl Fn(DeviceId) -> bool + use<S> {
        let is_alone = self.group(board.group).standing.is_some_and(|standing| standing.writers == 1);
        let roster =
            self.with_epochs(|epochs, host| (!is_alone).then(|| epochs.roster(host, board.group))?);
        let away_since_s = self.away_since_s(board.group, occasion);
        let awaited = roster.as_ref().map(|roster| awaited_writers(roster, away_since_s)).unwrap_or_default();
        let shared = roster.filter(|roster| {
            let is_writer = |user: &UserId| roster.regular_writers().any(|(_, seat)| seat.user == *user);
            let own = roster.user_of(author).filter(|user| Some(*user) == roster.owner() || is_writer(user));
            let mut users = awaited.keys().copied().chain(own);
            users.next().is_some_and(|first| users.any(|other| other != first))
        });
        let checkers =
            shared.as_ref().map(|roster| self.checkers(board, roster, awaited)).unwrap_or_default();
        let is_unchecked = is_presented
            && checkers.is_empty()
            && self.history(board).presenters.iter().any(|(presenter, _)| *presenter == author);
        let shared = shared.filter(|_| !is_unchecked);
        move |device| {
            shared.as_ref().is_none_or(|roster| {
                let pair = [author, device].map(|signer| roster.user_of(signer));
                pair[0] != pair[1] && checkers.are_among(pair)
            })
        }
    }

    /// A user whose newest key is from before this date is not waited for. Zero while the group has room to wait.
    fn away_since_s(&self, group: GroupId, occasion: Occasion) -> u64 {
        let (part_of_quota, margin_s) = match occasion {
            Occasion::Asking => (2, 3600),
            Occasion::Accepting => (4, 0),
        };
        let is_filling = self.group_usage(group) >= self.cx.limits.group_stored_bytes / part_of_quota
            && self.cx.federation.features.contains(Features::AMENDMENTS);
        let date = self.cx.calendar.agreed_unix_s().filter(|_| is_filling);
        date.map_or(0, |unix_s| unix_s.saturating_sub(AWAY_AFTER.as_secs() + margin_s))
    }
}

/// The epoch since which each user has been a member who has a writing device with a key from this date on.
pub(super) fn awaited_writers(roster: &Roster, since_s: u64) -> Map<UserId, u64> {
    let (joined, writers) = (roster.joinings(), roster.regular_writers());
    let present = writers.filter(|(_, seat)| seat.keyed_unix_s >= since_s);
    present.filter_map(|(_, seat)| Some((seat.user, *joined.get(&seat.user)?))).collect()
}
