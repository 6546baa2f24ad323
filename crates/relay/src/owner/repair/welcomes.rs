//! Fetching the Welcomes of epochs that came without them.
//!
//! A peer's listing of such a group is settled only once that peer has been asked. So a node that has caught up with
//! its peers, or with its keeper, has every Welcome of theirs that a seat may need.

use std::collections::BTreeSet;

use bytes::Bytes;
use tessellate_storage::Store;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::repair::{Holding, RepairMessage};
use tessellate_wire::{GroupId, Map, NodeId, Set, Time, Topic};

use crate::owner::timers::REPAIR_TIMEOUT;
use crate::owner::{Owner, Shared};
use crate::rows::{Table, parse};

#[derive(Default)]
pub struct Unwelcomed {
    /// Those that may have rows.
    groups: Set<GroupId>,
    questions: Map<(GroupId, NodeId), Question>,
}

enum Question {
    AskedAt(Time),
    /// The peer has no more.
    Answered,
}

impl Unwelcomed {
    pub fn open(store: &impl Store) -> Unwelcomed {
        let rows = Table::Unwelcomed.values::<(GroupId, u64)>(store);
        Unwelcomed { groups: rows.into_iter().map(|(group, _)| group).collect(), ..Unwelcomed::default() }
    }

    pub fn note(&mut self, store: &mut impl Store, group: GroupId, epoch: u64) {
        self.groups.insert(group);
        Table::Unwelcomed.put(store, &row_id(group, epoch), &(group, epoch));
    }

    /// What a peer would list, so that it is asked though the groups are idle.
    pub fn listings(&self) -> impl Iterator<Item = Holding> {
        self.groups.iter().copied().map(listing)
    }

    /// Notes all of the group's epochs that lack theirs, and returns what to ask every peer about.
    pub fn note_all(&mut self, shared: &mut Shared<impl Store>, group: GroupId) -> Option<Holding> {
        let epochs = shared.with_epochs(|held, host| held.unwelcomed(host, group, |_| true));
        epochs.iter().for_each(|epoch| self.note(&mut shared.store, group, *epoch));
        (!epochs.is_empty()).then(|| listing(group))
    }

    /// Whether the peer's listing of the topic must wait for its answer.
    pub fn asks(&mut self, shared: &mut Shared<impl Store>, peer: NodeId, topic: Topic) -> bool {
        let Some(group) = topic.group().filter(|group| topic == Topic::of_group(*group)) else {
            return false;
        };
        let now = shared.cx.now();
        match self.questions.remove(&(group, peer)) {
            _ if !self.groups.contains(&group) => return false,
            Some(Question::Answered) => return false,
            Some(asked @ Question::AskedAt(at)) if now - at < REPAIR_TIMEOUT => {
                self.questions.insert((group, peer), asked);
                return true;
            }
            _ => {}
        }
        let noted = epochs_of(&shared.store, group);
        let wanted =
            shared.with_epochs(|held, host| held.unwelcomed(host, group, |epoch| noted.contains(epoch)));
        noted
            .difference(&wanted)
            .for_each(|epoch| Table::Unwelcomed.delete(&mut shared.store, &row_id(group, *epoch)));
        if wanted.is_empty() {
            self.groups.remove(&group);
            return false;
        }
        let ask = RepairMessage::AskWelcomes { group, epochs: wanted.into_iter().collect() };
        shared.cx.send(peer, Lane::Bulk, &PeerMessage::Repair(ask));
        self.questions.insert((group, peer), Question::AskedAt(now));
        true
    }
}

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn send_welcomes(&mut self, to: NodeId, group: GroupId, epochs: &[u64]) {
        if let Some(welcomes) =
            self.shared.with_epochs(|held, host| held.read_welcomes(host, to, group, epochs))
        {
            self.shared.cx.send(
                to,
                Lane::Bulk,
                &PeerMessage::Repair(RepairMessage::Welcomes { group, welcomes }),
            );
        }
    }

    pub(in crate::owner) fn handle_welcomes(
        &mut self,
        from: NodeId,
        group: GroupId,
        welcomes: Vec<(u64, Bytes)>,
    ) {
        let questions = &mut self.pulls.unwelcomed.questions;
        if questions.remove(&(group, from)).is_none() {
            return;
        }
        let (mut noted, mut has_no_more) = (epochs_of(&self.shared.store, group), welcomes.is_empty());
        for (epoch, welcome) in welcomes.into_iter().filter(|(epoch, _)| noted.remove(epoch)) {
            if !self.shared.with_epochs(|held, host| held.add_welcome(host, group, epoch, welcome)) {
                has_no_more = true;
                break;
            }
            Table::Unwelcomed.delete(&mut self.shared.store, &row_id(group, epoch));
            // Peers that had the epoch from this node ask again.
            self.feed.note_change(&mut self.shared, &Topic::of_group(group));
        }
        if has_no_more {
            questions.insert((group, from), Question::Answered);
        }
    }
}

fn listing(group: GroupId) -> Holding {
    Holding { topic: Topic::of_group(group), epoch: None, heads: Vec::new() }
}

fn row_id(group: GroupId, epoch: u64) -> Vec<u8> {
    [&group.0[..], &epoch.to_be_bytes()].concat()
}

fn epochs_of(store: &impl Store, group: GroupId) -> BTreeSet<u64> {
    let [start, end] = [0, u64::MAX].map(|epoch| Table::Unwelcomed.key(&row_id(group, epoch)));
    store
        .scan(&start[..]..&end[..], usize::MAX)
        .iter()
        .map(|(_, row)| parse::<(GroupId, u64)>(row).1)
        .collect()
}
