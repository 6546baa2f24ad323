//! Snapshots that an admin has *presented* to the users whom it is about to let in.
//!
//! Those users start from one although no second writer has confirmed it, and get nothing that lies under it.
//! It trims nothing, and earlier members are not offered it, so a wrong one destroys nobody's work.
//!
//! Nothing takes that back. Whichever snapshot replaces it takes over its users, and its notice is kept and passed on
//! for as long as the records under it are. Only its blob is freed.

use tessellate_group::{Access, Role, Roster};
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::Records;
use tessellate_wire::record::{Endorsement, Header, Record, SnapshotNotice};
use tessellate_wire::release::Features;
use tessellate_wire::{BlobId, BoardId, DeviceId, Set, Topic, UserId};

use super::snapshot_list::{Snapshot, Snapshots};
use super::snapshots::MAX_NOTICES_FROM_PEER;
use crate::owner::shared::Shared;

const MAX_REPLACED_FOR_PEER: usize = 4;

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

    pub(super) fn is_presented_anew(&self, old: &Snapshot) -> bool {
        old.is_only_presented() && self.0.iter().rev().any(|new| new.is_only_presented() && new.replaces(old))
    }

    /// Whether a new round has left it behind without covering it. Its users then have nothing else to start from.
    pub(super) fn is_ahead_of_round(&self, void: &Snapshot) -> bool {
        void.is_confirmed && self.0.iter().any(|later| void.is_void_among([later]) && !later.includes(void))
    }

    /// Those who have joined after this epoch get nothing under the snapshot. That must go on holding for the users
    /// of one that it replaces, and that has no trim of its own.
    pub(super) fn hiding_epoch(&self, snapshot: &Snapshot) -> u64 {
        let has_no_trim = |old: &&Snapshot| match snapshot.is_confirmed {
            true => old.is_only_presented() || self.is_ahead_of_round(old),
            false => old.is_only_presented() && !self.is_replaced(old),
        };
        let replaced = self.0.iter().filter(has_no_trim).filter(|old| snapshot.replaces(old));
        replaced.map(Snapshot::epoch).fold(snapshot.epoch(), u64::min)
    }
}

impl<S: Store> Shared<S> {
    /// Its author must be an admin, or have been one when two relays took it. `offered` is what a peer has sent with it.
    pub(super) fn accepts_presentation(
        &mut self,
        board: BoardId,
        author: DeviceId,
        notice: &SnapshotNotice,
        offered: Option<&Records>,
    ) -> bool {
        let roster = self.with_epochs(|epochs, host| epochs.roster(host, board.group));
        let statement = Endorsement { board, snapshot: SnapshotNotice::presented_digest(notice.digest()) };
        let offered = offered.into_iter().flat_map(Records::iter).take(MAX_NOTICES_FROM_PEER);
        roster.and_then(|roster| roster.role(roster.user_of(author)?)) == Some(Role::Admin)
            || statement.find_in(offered, &self.cx.federation).is_some()
    }

    /// A node of an earlier release would take them for this one's word that they are confirmed.
    pub(super) fn presentations_for_peer<'a>(&self, board: BoardId, listed: &'a Snapshots) -> Vec<&'a [u8]> {
        if !self.cx.federation.features.contains(Features::SAFEGUARDS) || listed.0.is_empty() {
            return Vec::new();
        }
        let mut presented = listed.presented(&self.store.logs(&Topic::Board(board)));
        // The earliest that a snapshot replaces hides records from the most users.
        let mut earlier = Vec::from_iter(listed.0.iter().filter(|one| one.is_only_presented()));
        earlier.sort_by_key(|one| one.epoch());
        let (replaced, mut others): (Vec<_>, Vec<_>) =
            earlier.into_iter().partition(|one| listed.is_replaced(one));
        others.retain(|one| listed.is_presented_anew(one));
        presented
            .extend([replaced, others].into_iter().flat_map(|it| it.into_iter().take(MAX_REPLACED_FOR_PEER)));
        presented.into_iter().flat_map(Snapshot::proof_of_presentation).collect()
    }

    /// The blobs of the presented snapshots that have given way to another, and have yet to be scheduled for freeing.
    pub(super) fn spent_presentations(&self, board: BoardId, listed: &Snapshots) -> Vec<BlobId> {
        let spent = listed.0.iter().filter(|one| listed.is_presented_anew(one)).map(|one| one.notice.blob);
        spent.filter(|blob| !self.is_dropped(board, *blob) && !self.awaits_trim(board, *blob)).collect()
    }

    /// For each presented snapshot, the other writing users that have joined before it, if there are any. Later users only
    /// repeat what it says, so it takes one of these to confirm a snapshot.
    pub(super) fn checkers(&mut self, board: BoardId, roster: &Roster) -> Vec<Set<UserId>> {
        let of_one = |&(presenter, epoch): &(DeviceId, u64)| {
            let joined = roster.joinings();
            let writers = roster.seats().filter(|(device, _)| roster.access(*device) == Access::Write);
            let others =
                writers.map(|(_, seat)| seat.user).filter(|it| Some(*it) != roster.user_of(presenter));
            Set::from_iter(others.filter(|user| joined.get(user).is_some_and(|joined| *joined <= epoch)))
        };
        self.history(board).presenters.iter().map(of_one).filter(|users| !users.is_empty()).collect()
    }
}
