//! No honest relay hands a removed device a record that was sent after that relay, or the one that took it, knew of the removal.

use std::collections::BTreeMap;

use tessellate_device::EditId;
use tessellate_device::membership::Status;
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::epoch::EpochPeerMessage;
use tessellate_wire::limits::SNAPSHOT_STREAM;
use tessellate_wire::log::{LogId, Run};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::{Header, Record};
use tessellate_wire::{BoardId, DeviceId, GroupId, Hash, Map, NodeId, RelaySet, Set, Topic};

use super::edits::{Made, edits_in};
use super::epochs::Epochs;
use super::servers::Servers;
use crate::{Dev, Message, Packet, Place, SimDevice};

#[derive(Default)]
pub struct Removals {
    /// Counts packets, to tell which of two came first.
    tick: u64,
    servers: Servers,
    /// When a device first sent each record.
    submitted: Map<Hash, u64>,
    /// The epochs that each node has said it holds, and when.
    held: Map<(NodeId, GroupId), Vec<(u64, u64)>>,
    /// The epoch that a record's origin held before the record was sent.
    taken_in: Map<(LogId, Hash), u64>,
    /// By the newest epoch that was chosen when a device was handed records: the latest epoch that was known before
    /// one of them was sent, to its origin, to the owner that served it or to the gateway.
    handed: BTreeMap<(Dev, GroupId, u64), (u64, Hash)>,
    edits_from_liar: Set<(Dev, (BoardId, EditId))>,
    /// How many edits had been made when a liar last handed the device a chunk of a snapshot.
    snapshot_from_liar: Map<(Dev, BoardId), usize>,
    /// The devices in each epoch, by a member's word.
    seats: Map<(GroupId, u64), Set<DeviceId>>,
    /// A thief's device, with the epoch from which it is out of each group that existed when it was revoked.
    theft: Option<(Dev, Map<GroupId, u64>)>,
    /// That device's key, and those that it has certified.
    outcasts: Set<DeviceId>,
}

impl Removals {
    /// A forged record is dated too, or it would seem to be as new as its first handing in.
    pub fn see_submission(&mut self, packet: &Packet) {
        self.tick += 1;
        if let Message::ToRelay(ToRelay::Request(Request::Submit { topic, records, .. })) = &packet.message {
            for record in records.iter() {
                self.submitted.entry(Record::digest(topic, record)).or_insert(self.tick);
            }
        }
    }

    pub fn see(&mut self, packet: &Packet, epochs: &Epochs, liars: RelaySet) {
        self.see_submission(packet);
        self.servers.see(packet);
        match (&packet.message, packet.from, packet.to) {
            (Message::Peer(PeerMessage::Epoch(message)), Place::Node(node), _) => match *message {
                EpochPeerMessage::Holds { group, epoch, .. } => {
                    self.held.entry((node, group)).or_default().push((self.tick, epoch))
                }
                EpochPeerMessage::Recover { .. } => self.forget(node),
                _ => {}
            },
            (Message::Peer(PeerMessage::Batch(batch)), Place::Node(node), _) if !batch.is_outline() => {
                batch.entries.iter().for_each(|entry| self.see_taken(node, &entry.topic, &entry.run))
            }
            (Message::ToDevice(ToDevice::Run { topic, run }), Place::Node(node), Place::Device(device)) => {
                self.see_handed(node, device, topic, run, epochs, liars)
            }
            (
                Message::ToDevice(ToDevice::Page { topic, runs, .. }),
                Place::Node(node),
                Place::Device(device),
            ) => runs.iter().for_each(|run| self.see_handed(node, device, topic, run, epochs, liars)),
            (
                Message::ToDevice(ToDevice::Bridged { board, runs, .. }),
                Place::Node(node),
                Place::Device(device),
            ) => {
                let topic = &Topic::Board(*board);
                runs.iter().for_each(|run| self.see_handed(node, device, topic, run, epochs, liars))
            }
            _ => {}
        }
    }

    pub fn see_if_from_liar(&mut self, packet: &Packet, liars: RelaySet, edits_made: usize) {
        let (Place::Node(gateway), Place::Device(device), Message::ToDevice(message)) =
            (packet.from, packet.to, &packet.message)
        else {
            return;
        };
        let (topic, runs) = match message {
            ToDevice::Run { topic, run } => (topic, std::slice::from_ref(run)),
            ToDevice::Page { topic, runs, .. } => (topic, &runs[..]),
            ToDevice::Bridged { board, runs, .. } => (&Topic::Board(*board), &runs[..]),
            _ => return,
        };
        if !liars.contains(gateway.relay) && !liars.contains(self.servers.owner(gateway, device, topic).relay)
        {
            return;
        }
        for record in runs.iter().flat_map(|run| run.records.iter()) {
            self.edits_from_liar
                .extend(edits_in(topic, record).into_iter().flatten().map(|edit| (device, edit)));
            if let Topic::Blob(board, _) = *topic
                && Header::of(record).is_some_and(|header| header.stream == SNAPSHOT_STREAM)
            {
                self.snapshot_from_liar.insert((device, board), edits_made);
            }
        }
    }

    /// Whether a liar has handed the device this edit, which was the `index`th to be made, or a snapshot that may hold it.
    pub fn has_from_liar(&self, device: Dev, index: usize, made: &Made) -> bool {
        self.edits_from_liar.contains(&(device, (made.board, made.id)))
            || self
                .snapshot_from_liar
                .get(&(device, made.board))
                .is_some_and(|made_by_then| index < *made_by_then)
    }

    /// The node may have lost what it held.
    pub fn forget(&mut self, node: NodeId) {
        self.held.retain(|(holder, _), _| *holder != node);
    }

    pub fn see_epoch_entered(&mut self, core: &mut SimDevice, group: GroupId) {
        let info = core.membership().group(group).filter(|info| info.status == Status::Member);
        if let Some(epoch) = info.map(|info| info.epoch) {
            self.seats.entry((group, epoch)).or_insert_with(|| {
                let members = core.with_membership(|groups, host| groups.members(host, group));
                members.into_iter().flat_map(|member| member.devices).collect()
            });
            let intruder = self.seats[&(group, epoch)].intersection(&self.outcasts).next();
            let is_barred =
                self.theft.as_ref().is_some_and(|(thief, _)| self.barred_from(*thief, group) <= Some(epoch));
            assert!(
                !is_barred || intruder.is_none(),
                "a thief's {intruder:?} has a seat in epoch {epoch} of {group:?}"
            );
        }
    }

    pub fn see_theft(&mut self, device: Dev, id: DeviceId, newest: Map<GroupId, u64>) {
        assert!(self.theft.replace((device, newest)).is_none(), "the checks follow one thief");
        self.see_outcast(id);
    }

    pub fn see_outcast(&mut self, id: DeviceId) {
        self.outcasts.insert(id);
    }

    /// For a thief's device: the first epoch of the group whose key it must not have.
    pub fn barred_from(&self, device: Dev, group: GroupId) -> Option<u64> {
        let (_, newest) = self.theft.as_ref().filter(|(thief, _)| *thief == device)?;
        Some(newest.get(&group).copied().unwrap_or(0))
    }

    /// Whether a member has seen the device's seat in this epoch or a later one. The device itself may
    /// never have entered that epoch.
    pub fn has_had_seat_since(&self, id: DeviceId, group: GroupId, epoch: u64) -> bool {
        self.seats.iter().any(|((of, number), seats)| *of == group && *number >= epoch && seats.contains(&id))
    }

    /// A member reads the whole board, so a later seat excuses a record that was handed once that seat was chosen.
    pub fn check(&self, device: Dev, id: DeviceId, group: GroupId) {
        let may_have_seat = |epoch| self.seats.get(&(group, epoch)).is_none_or(|seats| seats.contains(&id));
        for (&(.., newest), &(epoch, digest)) in
            self.handed.range((device, group, 0)..=(device, group, u64::MAX))
        {
            assert!(
                (epoch..=newest).any(may_have_seat),
                "{device:?} had no seat in epochs {epoch} to {newest}, and was handed {digest:?} by relays that knew"
            );
        }
    }

    /// The newest epoch that the node had said it holds when a device first sent the record.
    fn known_before(&self, node: NodeId, group: GroupId, digest: &Hash) -> Option<u64> {
        let (held, sent) = (self.held.get(&(node, group))?, self.submitted.get(digest)?);
        held.iter().filter(|(tick, _)| tick < sent).map(|(_, epoch)| *epoch).max()
    }

    fn see_taken(&mut self, origin: NodeId, topic: &Topic, run: &Run) {
        let (Topic::Board(BoardId { group, .. }) | Topic::Blob(BoardId { group, .. }, _)) = *topic else {
            return;
        };
        // A relay also signs again for records that lie in another's log. It did not take those.
        if run.log.relay != origin.relay {
            return;
        }
        for digest in run.records.iter().map(|record| Record::digest(topic, record)) {
            let epoch = self.known_before(origin, group, &digest);
            self.taken_in.extend(epoch.map(|epoch| ((run.log, digest), epoch)));
        }
    }

    fn see_handed(
        &mut self,
        gateway: NodeId,
        device: Dev,
        topic: &Topic,
        run: &Run,
        epochs: &Epochs,
        liars: RelaySet,
    ) {
        let (Topic::Board(BoardId { group, .. }) | Topic::Blob(BoardId { group, .. }, _)) = *topic else {
            return;
        };
        let (newest, owner) = (epochs.newest(group).unwrap_or(0), self.servers.owner(gateway, device, topic));
        for digest in run.records.iter().map(|record| Record::digest(topic, record)) {
            let known_at_origin = self.taken_in.get(&(run.log, digest)).copied();
            // A gateway passes on unread what a lying stand-in serves.
            let known_at_gateway =
                self.known_before(gateway, group, &digest).filter(|_| !liars.contains(owner.relay));
            if let Some(epoch) =
                known_at_origin.max(known_at_gateway).max(self.known_before(owner, group, &digest))
            {
                let latest = self.handed.entry((device, group, newest)).or_insert((epoch, digest));
                *latest = (epoch, digest).max(*latest);
            }
        }
    }
}
