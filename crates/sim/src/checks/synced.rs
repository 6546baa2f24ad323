//! A board that is called synced has the edits that were saved when the device asked, unless too few sound relays
//! have answered to tell.

use std::collections::BTreeMap;

use tessellate_device::membership::Authority;
use tessellate_device::{EditId, EditState, Edits};
use tessellate_wire::device::ToDevice;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::limits::{EDIT_MARK, SAVED_RELAYS, WITH_ONE_SIGNER};
use tessellate_wire::log::Records;
use tessellate_wire::receipt::{Holds, Witness};
use tessellate_wire::record::Header;
use tessellate_wire::{BlobId, BoardId, Map, RelayId, RelaySet, Set, Topic};

use super::edits::{Made, read_text};
use crate::{Dev, SimDevice};

#[derive(Default)]
pub struct Synced {
    /// The group's newest epoch when each relay first synced the edit.
    arrivals: Map<(BoardId, EditId), BTreeMap<RelayId, u64>>,
    /// The relays that are known to have had each edit on disk ever since.
    keepers: Map<(BoardId, EditId), RelaySet>,
    /// The relays that have synced each chunk of a board's large edits.
    chunks: Map<BoardId, Map<(BlobId, u64), RelaySet>>,
    blobs: Map<(BoardId, EditId), BlobId>,
    syncs: BTreeMap<(Dev, BoardId), Sync>,
    /// The epoch in each relay's last witness that a device was sent since it subscribed.
    witnessed: BTreeMap<(Dev, BoardId), BTreeMap<RelayId, u64>>,
    /// Relays that may have lost data at some time.
    pub forgetful: RelaySet,
    restores: Vec<Restore>,
}

/// An edit that restores a version, with its author's board just after it.
struct Restore {
    edit: EditId,
    merged: Vec<Edits>,
    text: String,
}

impl Restore {
    fn has_deleted(&self, made: &Made) -> bool {
        self.merged.iter().any(|edits| edits.contains(made.id)) && !self.text.contains(&made.mark)
    }
}

struct Sync {
    saved: Vec<Saved>,
    /// For each chunk of a large edit that no majority held, the honest relays that did.
    scarce_chunks: Vec<(BlobId, RelaySet)>,
    /// By the nonce of each question about a blob, the relays whose answers have reached the device.
    blob_answers: Map<(BlobId, u64), RelaySet>,
    /// By the nonce of each question since it began, the relays whose answers have reached the device.
    answers: Map<u64, RelaySet>,
    /// The device has been told that no fourth relay can answer, about the board or about these blobs.
    were_few: bool,
    were_few_for: Set<BlobId>,
}

/// With the honest relays that had synced it when the device asked.
struct Saved {
    made: Made,
    holders: RelaySet,
}

impl Synced {
    pub fn see_restore(&mut self, author: &SimDevice, board: BoardId, edit: EditId) {
        let text = read_text(author.document(board).expect("the board is open"));
        self.restores.push(Restore { edit, merged: author.merged_edits(board), text });
    }

    pub fn see_held(&mut self, relay: RelayId, edit: (BoardId, EditId), newest_epoch: u64) {
        self.arrivals.entry(edit).or_default().entry(relay).or_insert(newest_epoch);
        self.keepers.entry(edit).or_default().insert(relay);
    }

    /// What is on the node's disk is reported next.
    pub fn see_start(&mut self, relay: RelayId) {
        self.keepers.values_mut().for_each(|keepers| keepers.remove(relay));
    }

    pub fn see_large_edit(&mut self, edit: (BoardId, EditId), blob: BlobId) {
        self.blobs.insert(edit, blob);
    }

    pub fn see_chunks(&mut self, relay: RelayId, topic: &Topic, records: &Records) {
        let Topic::Blob(board, blob) = *topic else { return };
        for header in records.iter().filter_map(Header::of).filter(|it| it.stream.0.starts_with(EDIT_MARK)) {
            let chunks = self.chunks.entry(board).or_default();
            chunks.entry((blob, header.sequence)).or_default().insert(relay);
        }
    }

    pub fn see_subscribed(&mut self, device: Dev, board: BoardId, made: &[Made], liars: RelaySet) {
        self.witnessed.remove(&(device, board));
        if !self.syncs.contains_key(&(device, board)) {
            let honest = |relay: &RelayId| !liars.contains(*relay);
            let saved =
                made.iter().filter(|made| made.board == board && made.state == Some(EditState::Saved));
            let saved = saved.map(|made| Saved {
                made: made.clone(),
                holders: self.holders(made, u64::MAX).filter(honest).collect(),
            });
            let scarce = self.chunks.get(&board).into_iter().flatten();
            let scarce = scarce.filter(|(_, relays)| relays.iter().filter(honest).count() < MAJORITY);
            let sync = Sync {
                saved: saved.collect(),
                scarce_chunks: scarce
                    .map(|((blob, _), relays)| (*blob, relays.iter().filter(honest).collect()))
                    .collect(),
                blob_answers: Map::default(),
                answers: Map::default(),
                were_few: false,
                were_few_for: Set::default(),
            };
            self.syncs.insert((device, board), sync);
        }
    }

    pub fn see_asked(&mut self, device: Dev, board: BoardId, nonce: u64) {
        self.syncs
            .get_mut(&(device, board))
            .into_iter()
            .for_each(|sync| _ = sync.answers.entry(nonce).or_default());
    }

    pub fn see_arrived(&mut self, device: Dev, message: &ToDevice) {
        let (ToDevice::FewWitnesses { topic, .. }
        | ToDevice::Witness(Witness { statement: Holds { topic, .. }, .. })) = message
        else {
            return;
        };
        let Some(sync) = topic.board().and_then(|board| self.syncs.get_mut(&(device, board))) else { return };
        match (message, topic) {
            (ToDevice::Witness(Witness { relay, statement, .. }), Topic::Blob(_, blob)) => {
                sync.blob_answers.entry((*blob, statement.nonce)).or_default().insert(*relay);
            }
            (ToDevice::Witness(Witness { relay, statement, .. }), _) => sync
                .answers
                .get_mut(&statement.nonce)
                .into_iter()
                .for_each(|relays| _ = relays.insert(*relay)),
            (_, Topic::Board(_)) => sync.were_few = true,
            (_, Topic::Blob(_, blob)) => _ = sync.were_few_for.insert(*blob),
            _ => {}
        }
    }

    pub fn see_witness(&mut self, device: Dev, witness: &Witness) {
        if let (Topic::Board(board), Some(epoch)) = (witness.statement.topic, witness.statement.epoch) {
            self.witnessed.entry((device, board)).or_default().insert(witness.relay, epoch);
        }
    }

    /// A removed writer's edit is excused only if a faulty relay may have signed for it, and a sound one that held
    /// it in time has not been heard since the removal. Nothing then tells it from an edit that was never saved.
    /// A stream is merged in order, so the edits behind such a one wait with it.
    pub fn see_synced(
        &mut self,
        device: Dev,
        core: &mut SimDevice,
        board: BoardId,
        all: &[Made],
        liars: RelaySet,
    ) {
        let Some(text) = core.document(board).map(read_text) else { return };
        let Some(sync) = self.syncs.remove(&(device, board)) else { return };
        let witnessed = self.witnessed.get(&(device, board));
        let claimant = core.board_status(board).claimed_by;
        let merged = core.merged_edits(board);
        let is_merged = |edit: EditId| merged.iter().any(|edits| edits.contains(edit));
        let is_deleted =
            |made: &Made| self.restores.iter().any(|it| is_merged(it.edit) && it.has_deleted(made));
        let mut has_raced = |made: &Made| {
            removal_of(core, made).is_some_and(|removal| {
                let holders: RelaySet = self.holders(made, removal).chain(liars.iter()).collect();
                let is_sound = |relay: &RelayId| !liars.contains(*relay) && !self.forgetful.contains(*relay);
                let is_heard =
                    |relay: &RelayId| witnessed.and_then(|epochs| epochs.get(relay)) >= Some(&removal);
                let sound: RelaySet = holders.iter().filter(is_sound).collect();
                let heard = sound.iter().filter(is_heard).count();
                sound != holders && holders.len() < RELAYS && heard < sound.len().clamp(1, SAVED_RELAYS)
            })
        };
        let is_missing = |made: &&Made| {
            made.board == board && !(text.contains(&made.mark) || is_deleted(made) && is_merged(made.id))
        };
        for Saved { made, .. } in sync.saved.iter().filter(|saved| is_missing(&&saved.made)) {
            let is_no_later = |other: &&Made| {
                EditId { sequence: made.id.sequence, ..other.id } == made.id
                    && other.id.sequence <= made.id.sequence
                    && other.state == Some(EditState::Saved)
            };
            let is_excused = !self.is_owed(&sync, made, claimant, liars)
                || self.lacks_chunks(&sync, made)
                || all.iter().filter(is_missing).filter(is_no_later).any(&mut has_raced);
            assert!(is_excused, "{device:?} calls {board:?} synced without the saved edit {made:?}");
        }
    }

    /// Whether a majority held the edit, or a sound relay that held it has answered, or had to.
    fn is_owed(&self, sync: &Sync, made: &Made, claimant: Option<RelayId>, liars: RelaySet) -> bool {
        let Some(Saved { holders, .. }) = sync.saved.iter().find(|saved| saved.made.id == made.id) else {
            return false;
        };
        let keepers = self.keepers.get(&(made.board, made.id)).copied().unwrap_or_default();
        let sound: RelaySet = holders.iter().filter(|relay| keepers.contains(*relay)).collect();
        let needed = if sync.were_few { MAJORITY } else { WITH_ONE_SIGNER };
        // One that has passed the edit on to nobody, and that the sync can do without, looks like a liar. The app must
        // then be told of its claim. A copy at the liar is no better than none, since that can deny it.
        let is_told = claimant.is_some_and(|claimant| {
            keepers.contains(claimant) && keepers.iter().all(|it| it == claimant || liars.contains(it))
        });
        let has_answered = |relays: &RelaySet| {
            (relays.len() == needed || relays.len() > needed && !is_told)
                && sound.iter().any(|relay| relays.contains(relay))
        };
        holders.len() >= MAJORITY || sound.len() + needed > RELAYS || sync.answers.values().any(has_answered)
    }

    /// Whether it is a large edit with a chunk that three relays which answered need not have, when no fourth could.
    fn lacks_chunks(&self, sync: &Sync, made: &Made) -> bool {
        let blob = self.blobs.get(&(made.board, made.id)).filter(|blob| sync.were_few_for.contains(*blob));
        sync.scarce_chunks.iter().filter(|(of, _)| Some(of) == blob).any(|(_, holders)| {
            let may_lack = |relay: &RelayId| !holders.contains(*relay) || self.forgetful.contains(*relay);
            let mut answers = sync.blob_answers.iter().filter(|((of, _), _)| Some(of) == blob);
            answers.any(|(_, relays)| relays.iter().filter(may_lack).count() >= MAJORITY)
        })
    }

    fn holders(&self, made: &Made, before_epoch: u64) -> impl Iterator<Item = RelayId> {
        let arrivals = self.arrivals.get(&(made.board, made.id)).into_iter().flatten();
        arrivals.filter(move |(_, epoch)| **epoch < before_epoch).map(|(relay, _)| *relay)
    }
}

/// The epoch in which the edit's author lost the right to write, as far as the device knows.
fn removal_of(core: &mut SimDevice, made: &Made) -> Option<u64> {
    let newest = core.membership().group(made.board.group)?.epoch;
    core.with_membership(|groups, host| {
        (made.enforced_epoch..=newest).find_map(|epoch| {
            match groups.authority(host, made.board.group, made.id.author, epoch) {
                Authority::LostIn(epoch) => Some(epoch),
                _ => None,
            }
        })
    })
}
