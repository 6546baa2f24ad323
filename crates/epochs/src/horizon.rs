//! Dropping a group's old epochs.
//!
//! Everyone can start from a checkpoint's Welcome, so the epochs before one go once it has stood for
//! `keep_epochs_s`. That is looked at whenever the group gains an epoch, so an idle one needs no timer.

use serde::{Deserialize, Serialize};
use tessellate_storage::Store;
use tessellate_wire::epoch::{EpochPeerMessage, EpochReply, Seating, Trimmed};
use tessellate_wire::{DeviceId, GroupId, RelaySigned};

use super::busy::Group;
use super::{Host, rows};

const DELETIONS_PER_EPOCH: u64 = 256;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    /// The first epoch that is served. Unless it is zero, it is a checkpoint.
    pub first: u64,
    /// The rows of the epochs below this one have been deleted.
    cleared: u64,
    /// The checkpoint that is to be first next, and the agreed date when this node learned it. A date in the future
    /// stands for one that was not known. The Welcomes of later ones are not kept.
    next: Option<(u64, u64)>,
}

impl Horizon {
    /// Those whose Welcome must stay.
    pub fn checkpoints(&self) -> impl Iterator<Item = u64> {
        self.next.map(|(epoch, _)| epoch).into_iter().chain(Some(self.first).filter(|first| *first > 0))
    }

    pub fn move_to(&mut self, first: u64) {
        self.first = first;
        self.next.take_if(|(epoch, _)| *epoch <= first);
    }
}

/// This node's word on what it has dropped, if anything. It names `device` only if that has had no seat since.
pub fn notice(
    host: &mut impl Host,
    group: GroupId,
    device: Option<DeviceId>,
) -> Option<RelaySigned<Trimmed>> {
    let first = Some(rows::horizon(host.store(), group).first).filter(|first| *first > 0)?;
    let unseated = device.filter(|device| is_unseated(host.store(), group, *device, first));
    // Reading the roster is too dear to do for any stranger.
    let former = unseated.filter(|device| rows::SEATS.get(host.store(), group, device).is_some());
    let unseen = former.and_then(|device| super::state_rows::roster(host.store(), group)?.unseen_by(device));
    let unseen = unseen.map(|unseen| tessellate_wire::encode(&unseen).into()).unwrap_or_default();
    Some(host.signer().sign(Trimmed { group, first, unseated, unseen }))
}

pub fn is_unseated(store: &dyn Store, group: GroupId, device: DeviceId, first: u64) -> bool {
    first > 0 && rows::SEATS.get(store, group, &device).is_none_or(|seat| seat.readable_epochs() <= first)
}

impl<H: Host> Group<'_, H> {
    /// Answers a request for epochs that are gone, and has the peers say whether they have dropped them too.
    pub fn tell_trimmed(
        &mut self,
        session: u64,
        unseated: Option<DeviceId>,
        checkpoint: Option<Box<Seating>>,
    ) {
        if let Some(notice) = notice(self.host, self.id, unseated) {
            self.reply(session, EpochReply::Trimmed { notice, checkpoint });
            self.tell_peers(&EpochPeerMessage::AskTrimmed { group: self.id, session, unseated });
        }
    }

    pub fn horizon(&mut self) -> Horizon {
        rows::horizon(self.host.store(), self.id)
    }

    /// `checkpoint` has just been stored, with its Welcome.
    pub fn review_horizon(&mut self, checkpoint: Option<u64>) {
        let (before, date, keep_s) =
            (self.horizon(), self.host.agreed_unix_s(), self.host.limits().keep_epochs_s);
        let mut horizon = before.clone();
        if let (Some((epoch, since)), Some(unix_s)) = (before.next, date) {
            let since = since.min(unix_s);
            horizon.next = Some((epoch, since));
            // Whoever is still to be told of an epoch is sent the epoch itself.
            // And a relay that is refilled learns of an embargo only from the epoch that has imposed it.
            if unix_s >= since.saturating_add(keep_s)
                && self.audience.has_released(epoch)
                && self.host.oldest_embargo(self.id).is_none_or(|imposed_in| epoch < imposed_in)
            {
                horizon.move_to(epoch);
            }
        }
        horizon.next = horizon.next.or(checkpoint.map(|epoch| (epoch, date.unwrap_or(u64::MAX))));
        let store = self.host.store();
        horizon.cleared = horizon.first.min(before.cleared + DELETIONS_PER_EPOCH);
        for epoch in before.cleared..horizon.cleared {
            if let Some(certificate) = rows::CERTIFICATES.get(store, self.id, &epoch) {
                rows::delete_value(store, self.id, &certificate.choice.value);
                rows::CERTIFICATES.delete(store, self.id, &epoch);
                *self.dropped += 1;
            }
        }
        if horizon != before {
            rows::HORIZONS.put(store, self.id, &(), &horizon);
        }
    }
}

/// A deleted group's seats need only the way to that news.
pub fn drop_welcomes_if_deleted(store: &mut dyn Store, group: GroupId) {
    let first = rows::horizon(store, group).first;
    let kept = rows::CERTIFICATES.get(store, group, &first).filter(|_| first > 0);
    let is_deleted = rows::STANDING.get(store, group, &()).is_some_and(|standing| standing.is_deleted);
    for hash in rows::WELCOMES.keys(store, group) {
        if is_deleted && kept.as_ref().is_none_or(|kept| kept.choice.value != hash) {
            rows::WELCOMES.delete(store, group, &hash);
        }
    }
}
