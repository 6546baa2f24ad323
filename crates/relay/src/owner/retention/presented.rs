//! Snapshots that an admin has *presented* to the users whom it is about to let in.
//!
//! Those users start from one although no second writer has confirmed it, and get nothing that lies under it.
//! It trims nothing, and earlier members are not offered it, so a wrong one destroys nobody's work.
//!
//! Nothing takes that back. Whichever snapshot replaces it takes over its users, and its notice is kept and passed on
//! for as long as the records under it are. Only its blob is freed. But a few stay in force for the writers among their
//! users, who could not otherwise check what a later one has made of their edits.

use tessellate_group::{Role, Roster};
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::{Records, records_under};
use tessellate_wire::record::{Endorsement, Header, Record, SnapshotNotice};
use tessellate_wire::{BlobId, BoardId, DeviceId, GroupId, Map, Topic, UserId};

use super::seconders::awaited_writers;
use super::snapshot_list::{Snapshot, Snapshots};
use super::snapshots::MAX_NOTICES_FROM_PEER;
use crate::owner::shared::Shared;

const MAX_REPLACED_FOR_PEER: usize = 4;
/// Of those that a later one replaces. None is kept in a group that has used half its quota.
const MAX_KEPT_FOR_WRITERS: usize = 3;

pub(super) fn is_presentation(record: &[u8]) -> bool {
    Header::of(record).is_some_and(|header| header.sequence == SnapshotNotice::PRESENTS)
}

/// Whether a peer that offers these records calls the presented snapshot confirmed. It then has a second notice of it.
pub(super) fn is_confirmed_among(presentation: &[u8], offered: &Records) -> bool {
    let Ok(Record::Authored(presented)) = Record::parse(presentation) else { return false };
    let mut others = offered.iter().filter(|record| !is_presentation(record)).map(Record::parse);
    others.any(|other| matches!(other, Ok(Record::Authored(other)) if other.body == presented.body))
}

impl Snapshot {
    /// The record by which an admin has presented it. One that a peer has merely vouched for does not count.
    pub(super) fn presentation(&self, board: BoardId) -> Option<&[u8]> {
        let (_, digest) = self.signers.first()?;
        let mut records = self.records.iter().map(|record| &record[..]);
        records.find(|it| is_presentation(it) && Record::digest(&Topic::Board(board), it) == *digest)
    }

    pub(super) fn is_only_presented(&self) -> bool {
        self.is_presented && !self.is_confirmed
    }

    /// What shows a peer that it was presented, and does not vouch for any more.
    pub(super) fn proof_of_presentation(&self) -> impl Iterator<Item = &[u8]> {
        let records = self.records.iter().map(|record| &record[..]);
        records.filter(|record| is_presentation(record) || Endorsement::parse(record).is_some())
    }
}

impl Snapshots {
    /// Those that no later snapshot has made needless. None on a board of which a relay has told two stories:
    /// no later snapshot might ever be seen to include it, and a liar can hand out any record anyway.
    pub(super) fn presented(&self, logs: &[LogSpan]) -> Vec<&Snapshot> {
        let is_in_force = |one: &&Snapshot| {
            one.is_only_presented()
                && !self.is_replaced(one)
                && !self.is_presented_anew(one)
                && logs.iter().all(|span| !span.log.is_branch())
        };
        self.0.iter().filter(is_in_force).collect()
    }

    /// Whether a later one has taken over its users.
    pub(super) fn is_presented_anew(&self, old: &Snapshot) -> bool {
        old.is_spent && self.presented_after(old).next().is_some()
    }

    /// Of the presented ones that a snapshot takes over from, the earliest stands for the users of all.
    pub(super) fn follows_another(&self, one: &Snapshot) -> bool {
        let order = |it: &Snapshot| (it.epoch(), it.notice.blob);
        let is_replaced = self.is_replaced(one);
        let earlier = self.0.iter().filter(|old| old.is_only_presented() && order(old) < order(one));
        let last = earlier.filter(|old| self.is_replaced(old) == is_replaced).max_by_key(|old| order(old));
        last.is_some_and(|last| is_replaced || last.is_spent)
    }

    fn presented_after(&self, old: &Snapshot) -> impl Iterator<Item = &Snapshot> {
        let later = self.0.iter().rev().filter(|_| old.is_only_presented());
        later.filter(|new| new.is_only_presented() && new.replaces(old))
    }

    /// Whether a new round has left it behind without covering it. Its users then have nothing else to start from.
    pub(super) fn is_ahead_of_round(&self, void: &Snapshot) -> bool {
        void.is_confirmed && self.0.iter().any(|later| void.is_void_among([later]) && !later.includes(void))
    }

    /// Those who have joined after this epoch get nothing under the snapshot. That must go on holding for the users
    /// of one that it replaces, and that has no trim of its own.
    pub(super) fn hiding_epoch(&self, snapshot: &Snapshot) -> u64 {
        let is_kept = |one: &&Snapshot| one.is_only_presented() && !one.is_spent && snapshot.replaces(one);
        let kept = Vec::from_iter(self.0.iter().filter(is_kept));
        let has_no_trim = |old: &&Snapshot| match snapshot.is_confirmed {
            true => old.is_only_presented() || self.is_ahead_of_round(old),
            false => {
                old.is_only_presented()
                    && old.is_spent
                    && !self.is_replaced(old)
                    && !kept.iter().any(|one| one.replaces(old))
            }
        };
        let replaced = self.0.iter().filter(has_no_trim).filter(|old| snapshot.replaces(old));
        replaced.map(Snapshot::epoch).fold(snapshot.epoch(), u64::min)
    }
}

impl<S: Store> Shared<S> {
    pub(super) fn is_admin(&mut self, group: GroupId, device: DeviceId) -> bool {
        let roster = self.with_epochs(|epochs, host| epochs.roster(host, group));
        roster.and_then(|roster| roster.role(roster.user_of(device)?)) == Some(Role::Admin)
    }

    /// Its author must be an admin, or have been one when two relays took it. `offered` is what a peer has sent with it.
    pub(super) fn accepts_presentation(
        &mut self,
        board: BoardId,
        author: DeviceId,
        notice: &SnapshotNotice,
        offered: Option<&Records>,
    ) -> bool {
        let statement = Endorsement { board, snapshot: SnapshotNotice::presented_digest(notice.digest()) };
        let offered = offered.into_iter().flat_map(Records::iter).take(MAX_NOTICES_FROM_PEER);
        self.is_admin(board.group, author) || statement.find_in(offered, &self.cx.federation).is_some()
    }

    pub(super) fn presentations_for_peer<'a>(&self, board: BoardId, listed: &'a Snapshots) -> Vec<&'a [u8]> {
        if listed.0.is_empty() {
            return Vec::new();
        }
        let mut presented = listed.presented(&self.store.logs(&Topic::Board(board)));
        // The earliest that a snapshot replaces hides records from the most users.
        let mut earlier = Vec::from_iter(listed.0.iter().filter(|one| one.is_only_presented()));
        earlier.sort_by_key(|one| one.epoch());
        let (replaced, mut others): (Vec<_>, Vec<_>) =
            earlier.into_iter().partition(|one| listed.is_replaced(one));
        others.retain(|one| listed.is_presented_anew(one));
        others.sort_by_cached_key(|one| listed.follows_another(one));
        presented
            .extend([replaced, others].into_iter().flat_map(|it| it.into_iter().take(MAX_REPLACED_FOR_PEER)));
        presented.into_iter().flat_map(Snapshot::proof_of_presentation).collect()
    }

    /// Has later presented snapshots take over from earlier ones. Returns the blobs that are then to be freed.
    pub(super) fn spend_presentations(&mut self, board: BoardId, listed: &mut Snapshots) -> Vec<BlobId> {
        let is_due = |one: &Snapshot| !one.is_spent && listed.presented_after(one).next().is_some();
        let mut places = Vec::from_iter((0..listed.0.len()).filter(|place| is_due(&listed.0[*place])));
        places.sort_by_key(|place| records_under(&listed.0[*place].notice.covers));
        let roster = self
            .with_epochs(|epochs, host| (!places.is_empty()).then(|| epochs.roster(host, board.group))?);
        let joinings = roster.map(|roster| awaited_writers(&roster, 0)).unwrap_or_default();
        let (mut spent, mut room) = (Vec::new(), MAX_KEPT_FOR_WRITERS);
        for place in places {
            let (old, blob) = (&listed.0[place], listed.0[place].notice.blob);
            let since = listed.hiding_epoch(old);
            let until = listed.presented_after(old).map(Snapshot::epoch).min().unwrap_or(since);
            if room > 0
                && self.group_usage(board.group) < self.cx.limits.group_stored_bytes / 2
                && joinings.iter().any(|(_, joined)| since < *joined && *joined <= until)
                && !listed.is_replaced(old)
                && !self.store.logs(&Topic::Blob(board, blob)).is_empty()
            {
                room -= 1;
            } else {
                listed.0[place].is_spent = true;
                self.write_off(Topic::Blob(board, blob), |all| all);
                spent.push(blob);
            }
        }
        spent
    }

    pub(super) fn checkers(
        &mut self,
        board: BoardId,
        roster: &Roster,
        joinings: Map<UserId, u64>,
    ) -> Checkers {
        if self.history(board).presenters.is_empty() {
            return Checkers::default();
        }
        let latest = self.before_embargoes(board, u64::MAX);
        let presenters = self.history(board).presenters.iter();
        let mut presenters =
            Vec::from_iter(presenters.map(|&(device, epoch)| (roster.user_of(device), epoch.min(latest))));
        presenters.retain(|one| joinings.iter().any(|(user, joined)| can_check(*user, *joined, *one)));
        Checkers { joinings, presenters }
    }
}

/// For each presented snapshot, the other writing users that have joined before it, if there are any. Later users only
/// repeat what it says, so it takes one of these to confirm a snapshot.
#[derive(Default)]
pub(super) struct Checkers {
    joinings: Map<UserId, u64>,
    /// Each with the last epoch whose newcomers can check its snapshot.
    presenters: Vec<(Option<UserId>, u64)>,
}

impl Checkers {
    pub fn is_empty(&self) -> bool {
        self.presenters.is_empty()
    }

    /// Whether each snapshot has a checker among these.
    pub fn are_among(&self, users: [Option<UserId>; 2]) -> bool {
        let users = users.map(|user| Some((user?, *self.joinings.get(&user?)?)));
        let has_one = |one| users.iter().flatten().any(|(user, joined)| can_check(*user, *joined, one));
        self.presenters.iter().copied().all(has_one)
    }
}

fn can_check(user: UserId, joined: u64, (presenter, epoch): (Option<UserId>, u64)) -> bool {
    joined <= epoch && Some(user) != presenter
}
