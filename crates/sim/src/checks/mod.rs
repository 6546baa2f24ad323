//! The promises, checked against everything that is sent, synced and shown. A broken one panics.

mod dials;
mod edits;
mod epochs;
mod history;
mod keys;
mod logs;
mod news;
mod owners;
mod removal;
mod removers;
mod secrecy;
mod servers;
mod synced;
mod trims;

use std::collections::BTreeSet;
use std::sync::Arc;

use tessellate_device::{Event, membership};
use tessellate_relay::Boot;
use tessellate_wire::device::{Interest, Request, ToDevice, ToRelay};
use tessellate_wire::epoch::{EpochPeerMessage, EpochReply};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{BoardId, Federation, NodeId, RelaySet, Shards, Time, Topic};

use self::dials::Dials;
use self::edits::Edits;
pub use self::edits::{FORGED, MAP, Made, TEXT, read_forged, read_map, read_text};
use self::epochs::Epochs;
pub use self::history::{Ask, Finding, Harm, History};
use self::keys::Keys;
pub use self::keys::held_keys;
use self::logs::Logs;
use self::news::Listings;
pub use self::news::NEWS_NONCE;
use self::owners::Owners;
use self::removal::Removals;
use self::removers::Removers;
pub use self::secrecy::PLAINTEXT;
use self::secrecy::Secrecy;
use self::synced::Synced;
pub use self::trims::Skips;
use self::trims::Trims;
use crate::world::Written;
use crate::{Dev, Message, Packet, Place, SimDevice};

pub struct Checks {
    pub liars: RelaySet,
    /// They go on lying after the faults end, so nothing may depend on what they alone hold.
    pub do_lies_last: bool,
    /// Until it is undone, those who start from it hold another board.
    pub is_snapshot_wrong: bool,
    /// One has been wrong at some time, so devices may object.
    pub may_snapshots_be_wrong: bool,
    /// No writer gets snapshots wrong on purpose, and no relay gives logs other names or keeps blobs back.
    pub must_folds_agree: bool,
    /// The users who have asked to delete their accounts.
    pub ending: BTreeSet<tessellate_wire::UserId>,
    /// The boards that an admin has asked to detach.
    pub detached: BTreeSet<BoardId>,
    /// The boards that an admin has asked to purge.
    pub doomed: BTreeSet<BoardId>,
    pub epochs: Epochs,
    pub edits: Edits,
    pub secrecy: Secrecy,
    pub owners: Owners,
    pub removals: Removals,
    pub removers: Removers,
    pub trims: Trims,
    pub dials: Dials,
    pub synced: Synced,
    pub listings: Listings,
    keys: Keys,
    logs: Logs,
}

impl Checks {
    pub fn new(federation: Arc<Federation>) -> Checks {
        let (epochs, liars) = (Epochs::new(federation), RelaySet::default());
        Checks {
            liars,
            do_lies_last: false,
            must_folds_agree: false,
            detached: BTreeSet::new(),
            ending: BTreeSet::new(),
            doomed: BTreeSet::new(),
            epochs,
            is_snapshot_wrong: false,
            may_snapshots_be_wrong: false,
            edits: Edits::default(),
            secrecy: Secrecy::default(),
            owners: Owners::default(),
            removals: Removals::default(),
            removers: Removers::default(),
            trims: Trims::default(),
            dials: Dials::default(),
            synced: Synced::default(),
            listings: Listings::default(),
            keys: Keys::default(),
            logs: Logs::default(),
        }
    }

    /// A message as its core sent it. Even a liar's core is honest.
    pub fn see(&mut self, packet: &Packet, now: Time) {
        match (&packet.message, packet.from) {
            (
                Message::ToRelay(ToRelay::Request(Request::Submit { topic, records, .. })),
                Place::Device(device),
            ) => {
                self.secrecy.see_submitted(device, topic, records);
                self.edits.see_submitted(packet.to.relay(), topic, records);
            }
            (
                Message::ToRelay(ToRelay::Request(Request::Subscribe {
                    topic: Topic::Board(board),
                    interest: Interest::Live,
                    opening,
                })),
                Place::Device(device),
            ) => {
                self.synced.see_subscribed(device, *board, &self.edits.made, self.liars);
                opening.iter().for_each(|opening| self.synced.see_asked(device, *board, opening.nonce));
            }
            (
                Message::ToRelay(ToRelay::Request(Request::AskWitnesses {
                    topic: Topic::Board(board),
                    nonce,
                    ..
                })),
                Place::Device(device),
            ) => self.synced.see_asked(device, *board, *nonce),
            (Message::ToDevice(ToDevice::News(news)), _) => self.listings.see(news, self.edits.made.len()),
            (Message::ToDevice(ToDevice::Saved(proof)), Place::Node(node))
                if !self.liars.contains(node.relay) =>
            {
                self.edits.see_proof(proof, self.liars);
            }
            (Message::Peer(PeerMessage::Batch(batch)), Place::Node(node))
                if !self.liars.contains(node.relay) =>
            {
                self.logs.see_batch(node.relay, packet.to, batch)
            }
            (Message::Peer(PeerMessage::Epoch(message)), Place::Node(node)) => match message {
                EpochPeerMessage::Vote(vote) if vote.relay == node.relay => {
                    self.epochs.see_own_vote(node, vote)
                }
                EpochPeerMessage::Assents { assents, .. } => {
                    let own = assents.iter().filter(|assent| assent.relay == node.relay);
                    own.for_each(|assent| self.epochs.see_own_assent(node, assent.statement.choice))
                }
                EpochPeerMessage::Promise { promise, .. } if promise.relay == node.relay => {
                    self.epochs.see_own_promise(node, promise);
                }
                EpochPeerMessage::Recover { announcement, .. } => {
                    self.epochs.see_announcement(node, &announcement.statement);
                }
                EpochPeerMessage::Holds { group, epoch, .. } => {
                    self.epochs.see_holds(node.relay, *group, *epoch)
                }
                _ => {}
            },
            _ => {}
        }
        if let (Message::ToDevice(ToDevice::Witness(witness)), Place::Device(device)) =
            (&packet.message, packet.to)
        {
            self.synced.see_witness(device, witness);
        }
        self.dials.see(packet);
        self.removals.see(packet, &self.epochs, self.liars);
        self.removers.see(packet, now);
        self.trims.see(packet, self.liars);
        self.see_forgery(packet);
    }

    /// Votes, certificates and records count whoever sends them.
    pub fn see_forgery(&mut self, packet: &Packet) {
        self.removals.see_submission(packet);
        self.removals.see_if_from_liar(packet, self.liars, self.edits.made.len());
        match &packet.message {
            Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Vote(vote))) => self.epochs.see_vote(vote),
            Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Epochs { epochs, .. }))
            | Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Epochs { epochs, .. }, .. }) => {
                epochs.iter().for_each(|epoch| self.epochs.see_certificate(&epoch.certificate));
            }
            _ => {}
        }
    }

    pub fn see_start(&mut self, node: NodeId, boot: Boot, contents: Vec<Written>) {
        self.epochs.see_start(node, boot);
        if boot != Boot::Current {
            self.removals.forget(node);
        }
        if matches!(boot, Boot::Lost | Boot::Unproven) {
            self.synced.forgetful.insert(node.relay);
        }
        self.synced.see_start(node.relay);
        self.see_synced(node, contents);
    }

    /// The checks expect of a node that gains shards as it runs what they do of a lost disk.
    pub fn see_gain(&mut self, node: NodeId, shards: &Shards) {
        if !shards.is_empty() {
            self.epochs.see_gain(node, shards);
            self.removals.forget(node);
            self.synced.forgetful.insert(node.relay);
        }
    }

    pub fn see_synced(&mut self, node: NodeId, written: Vec<Written>) {
        for item in written {
            match item {
                Written::Row(value) => self.epochs.see_synced_row(node, value),
                Written::Records(topic, records) => {
                    self.synced.see_chunks(node.relay, &topic, &records);
                    for edit in self.edits.see_synced(node.relay, &topic, &records) {
                        self.synced.see_held(node.relay, edit, self.epochs.newest(edit.0.group).unwrap_or(0));
                    }
                }
            }
        }
    }

    pub fn see_device_start(&mut self, device: Dev, core: &SimDevice) {
        self.secrecy.see_device_start(device);
        self.keys.see_device_start(device, core);
        self.removers.see_device_start(device, core);
        self.trims.see_device_start(device, core);
    }

    /// Before the turn's events. A board that the app has closed reports no merges, but own edits build on them.
    pub fn see_turn(&mut self, device: Dev, core: &SimDevice) {
        assert!(
            !self.must_folds_agree || core.differing_folds() == 0,
            "{device:?} computes another snapshot from the same inputs"
        );
        assert!(
            self.may_snapshots_be_wrong || core.wrong_snapshots() == 0,
            "{device:?} objects to a right snapshot"
        );
        for (board, document) in core.unshown_documents() {
            let text = read_text(document);
            self.edits.see_merged(
                board,
                |made| made.id.author != core.id() && text.contains(&made.mark),
                self.epochs.entered(device, board.group),
            );
        }
    }

    pub fn see_event(&mut self, device: Dev, core: &mut SimDevice, event: &Event, now: Time) {
        let are_boards_right = !self.epochs.are_forks_allowed && !self.is_snapshot_wrong;
        match event {
            Event::Edits { board, edits, state } => {
                let is_out = core.check_writable(*board) == Err(tessellate_device::Error::NotMember);
                if *state == tessellate_device::EditState::Refused && is_out {
                    self.edits.see_refused_by_outsider(core, *board, edits);
                }
                self.edits.see_state(device, *board, edits, *state, self.liars)
            }
            Event::Merged { board, .. } | Event::SnapshotMerged { board, .. } => {
                if let Event::Merged { edits, .. } = event {
                    self.edits.see_merged(
                        *board,
                        |made| edits.contains(made.id),
                        self.epochs.entered(device, board.group),
                    );
                }
                let is_whole = core.board_state(*board).is_some_and(|state| !state.is_missing_dependencies());
                if let Some(document) = core.document(*board).filter(|_| is_whole && are_boards_right) {
                    self.edits.see_board(device, *board, document);
                }
            }
            Event::Sent { board, epoch, .. } => {
                self.removers.see_sent(device, core, board.group, *epoch, now)
            }
            Event::Synced { board } if core.board_status(*board).is_synced && are_boards_right => {
                self.synced.see_synced(device, core, *board, &self.edits.made, self.liars)
            }
            Event::Membership(event) => {
                self.epochs.see_event(device, event);
                self.secrecy.see_event(device, core, event);
                self.keys.see_event(device, core, event);
                self.owners.see_event(device, core, event, &self.ending, &self.detached);
                self.trims.see_event(device, core, event);
                if let membership::Event::Epoch { group, .. } = event {
                    self.removals.see_epoch_entered(core, *group);
                }
            }
            _ => {}
        }
    }
}
