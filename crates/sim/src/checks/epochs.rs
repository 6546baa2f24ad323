//! One sequence of epochs, and acceptors that keep their word.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use memchr::memmem;
use tessellate_consensus::{Tally, is_valid_certificate};
use tessellate_device::membership::Event;
use tessellate_relay::Boot;
use tessellate_wire::crypto::{signature_memo, usage};
use tessellate_wire::epoch::{Announced, Ballot, Certificate, Choice, Incarnation, Promise, Promised, Vote};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{Federation, GroupId, Hash, Map, NodeId, RelayId, RelaySet, Shards, Signature, encode};

use crate::{Dev, Place};

pub struct Epochs {
    pub are_forks_allowed: bool,
    pub federation: Arc<Federation>,
    tallies: Map<GroupId, Tally>,
    chosen: BTreeMap<(GroupId, u64), Hash>,
    fingerprints: Map<(GroupId, u64), Hash>,
    entered: Map<(Dev, GroupId), u64>,
    held: Map<(GroupId, RelayId), u64>,
    acceptors: Map<NodeId, Acceptor>,
}

/// What a node has synced and said.
#[derive(Default)]
struct Acceptor {
    rows: Vec<Bytes>,
    /// The shards of its latest announcement of each incarnation. Those of two may leave in any order.
    announced: BTreeMap<Incarnation, Shards>,
    /// Each announced incarnation that it has signed under, with its shards.
    lives: Vec<(Incarnation, Shards)>,
    /// Set from a start on a doubtful disk until it signs under a newer one.
    owes_incarnation: bool,
    /// The same for these alone, which it has gained while it ran, each with the count of signatures made until then.
    /// What it had signed by then may still wait for its disk, and leave later.
    gains: Vec<(u64, Shards)>,
    /// Its promises and votes in each group, within that incarnation.
    words: Map<GroupId, (Vec<Promised>, Vec<Choice>)>,
}

impl Epochs {
    pub fn new(federation: Arc<Federation>) -> Epochs {
        let (tallies, fingerprints, entered, held, acceptors) = Default::default();
        Epochs {
            are_forks_allowed: false,
            federation,
            tallies,
            chosen: BTreeMap::new(),
            fingerprints,
            entered,
            held,
            acceptors,
        }
    }

    pub fn groups(&self) -> Vec<GroupId> {
        self.chosen.keys().filter(|(_, slot)| *slot == 0).map(|(group, _)| *group).collect()
    }

    pub fn newest(&self, group: GroupId) -> Option<u64> {
        self.chosen.range((group, 0)..=(group, u64::MAX)).next_back().map(|((_, slot), _)| *slot)
    }

    /// The newest epoch that some device has been told of and that all these relays have said they hold.
    pub fn enforced(&self, group: GroupId, relays: impl Iterator<Item = RelayId>) -> u64 {
        let told = self.entered.iter().filter(|((_, of), _)| *of == group).map(|(_, epoch)| *epoch).max();
        relays
            .map(|relay| self.held.get(&(group, relay)).copied().unwrap_or(0))
            .fold(told.unwrap_or(0), u64::min)
    }

    pub fn see_holds(&mut self, relay: RelayId, group: GroupId, epoch: u64) {
        self.held.insert((group, relay), epoch);
    }

    pub fn see_start(&mut self, node: NodeId, boot: Boot) {
        let acceptor = self.acceptors.entry(node).or_default();
        acceptor.owes_incarnation |= matches!(boot, Boot::Unproven | Boot::Lost);
        if acceptor.owes_incarnation {
            self.held.retain(|(_, relay), _| *relay != node.relay);
        }
    }

    pub fn see_gain(&mut self, node: NodeId, shards: &Shards) {
        let gain = (usage::signatures_of_this_thread().0, shards.clone());
        self.acceptors.entry(node).or_default().gains.push(gain);
        self.held.retain(|(group, relay), _| *relay != node.relay || !shards.contains(&group.shard().0));
    }

    pub fn see_announcement(&mut self, node: NodeId, announced: &Announced) {
        self.acceptors
            .entry(node)
            .or_default()
            .announced
            .insert(announced.incarnation, announced.shards.clone());
    }

    /// Stops holding the node to what it has said so far.
    pub fn forgive(&mut self, node: NodeId) {
        self.acceptors.entry(node).or_default().words.clear();
    }

    pub fn see_synced_row(&mut self, node: NodeId, value: Bytes) {
        self.acceptors.entry(node).or_default().rows.push(value);
    }

    pub fn see_own_vote(&mut self, node: NodeId, vote: &Vote) {
        let (choice, place) = (vote.statement.choice, Place::from(node));
        let acceptor = self.acceptors.entry(node).or_default();
        acceptor.sign_as(
            node,
            choice.group,
            vote.statement.incarnations[node.relay.index()],
            &vote.signature,
        );
        assert!(
            choice.slot == 0 || acceptor.has_synced(&choice.value.0),
            "{place:?} voted before syncing {choice:?}"
        );
        let (promises, votes) = acceptor.words.entry(choice.group).or_default();
        if !votes.contains(&choice) {
            promises.iter().for_each(|promise| assert_kept(place, promise, &choice));
            let rival = votes.iter().find(|vote| (vote.slot, vote.ballot) == (choice.slot, choice.ballot));
            assert!(rival.is_none(), "{place:?} voted both {rival:?} and {choice:?}");
            votes.push(choice);
        }
    }

    pub fn see_own_assent(&self, node: NodeId, choice: Choice) {
        // It may be passing on one that another node of its relay signed.
        let mut nodes = self.acceptors.iter().filter(|(signer, _)| signer.relay == node.relay);
        let is_durable = nodes.any(|(_, acceptor)| acceptor.has_synced(&choice.value.0));
        assert!(is_durable, "{:?} assented before syncing {choice:?}", Place::from(node));
    }

    pub fn see_own_promise(&mut self, node: NodeId, promise: &Promise) {
        let (promise, signature, place) = (&promise.statement, &promise.signature, Place::from(node));
        let acceptor = self.acceptors.entry(node).or_default();
        acceptor.sign_as(node, promise.group, promise.incarnations[node.relay.index()], signature);
        let is_durable = promise.ballot == Ballot::ZERO || acceptor.has_synced(&encode(&promise.ballot));
        assert!(is_durable, "{place:?} promised before syncing {promise:?}");
        let (promises, votes) = acceptor.words.entry(promise.group).or_default();
        votes.iter().for_each(|vote| assert_kept(place, promise, vote));
        promises.push(promise.clone());
    }

    /// A value is chosen once a majority has voted, whether or not anyone assembles the votes.
    pub fn see_vote(&mut self, vote: &Vote) {
        let Choice { group, slot, value, .. } = vote.statement.choice;
        if self.chosen.get(&(group, slot)) != Some(&value) {
            let tally = self.tallies.entry(group).or_default();
            tally.add(vote.clone());
            if let Some(certificate) = tally.certificate(slot) {
                tally.forget_below(slot + 1);
                self.see_certificate(&certificate);
            }
        }
    }

    pub fn see_certificate(&mut self, certificate: &Certificate) {
        let Choice { group, slot, value, .. } = certificate.choice;
        let earlier = self.chosen.get(&(group, slot));
        if earlier == Some(&value) || !is_valid_certificate(&self.federation, certificate) {
            return;
        }
        assert!(
            earlier.is_none() || self.are_forks_allowed,
            "a fork: {earlier:?} was chosen, then {certificate:?}"
        );
        let voters: RelaySet = certificate.votes.iter().map(|vote| vote.relay).collect();
        assert!(voters.len() >= MAJORITY, "a minority made {certificate:?}");
        self.chosen.entry((group, slot)).or_insert(value);
    }

    /// The last epoch that the device has reported.
    pub fn entered(&self, device: Dev, group: GroupId) -> u64 {
        self.entered.get(&(device, group)).copied().unwrap_or(0)
    }

    pub fn see_event(&mut self, device: Dev, event: &Event) {
        assert!(
            !matches!(event, Event::Forked { .. }) || self.are_forks_allowed,
            "{device:?} reports {event:?}"
        );
        let Event::Epoch { group, epoch, fingerprint, .. } = *event else { return };
        self.entered.insert((device, group), epoch);
        assert!(
            self.newest(group) >= Some(epoch),
            "{device:?} entered an epoch that nobody chose: {event:?}"
        );
        let agreed = *self.fingerprints.entry((group, epoch)).or_insert(fingerprint);
        assert!(
            agreed == fingerprint || self.are_forks_allowed,
            "a fork: {device:?} has {event:?}, not {agreed:?}"
        );
    }
}

impl Acceptor {
    fn has_synced(&self, bytes: &[u8]) -> bool {
        self.rows.iter().rev().any(|row| memmem::find(row, bytes).is_some())
    }

    /// Incarnations are compared shard by shard, so a node may use a number again for other shards.
    fn sign_as(&mut self, node: NodeId, group: GroupId, incarnation: Incarnation, signature: &Signature) {
        let made_as = signature_memo::last_made_as(signature).unwrap_or(u64::MAX);
        let earlier_gains = self.gains.partition_point(|(count, _)| *count < made_as);
        let is_gained =
            self.gains[..earlier_gains].iter().any(|(_, shards)| shards.contains(&group.shard().0));
        let current = self.lives.last().map_or(Incarnation::default(), |(last, _)| *last);
        if incarnation != current || self.owes_incarnation || is_gained {
            self.begin_life(node, incarnation, earlier_gains);
        }
        assert!(
            self.lives.last().is_none_or(|(_, shards)| shards.contains(&group.shard().0)),
            "{:?} signs for {group:?} as {incarnation:?}, which it announced for other shards",
            Place::from(node)
        );
    }

    fn begin_life(&mut self, node: NodeId, incarnation: Incarnation, earlier_gains: usize) {
        let announced = self.announced.get(&incarnation).cloned().unwrap_or_default();
        let is_spent = |(earlier, shards): &(Incarnation, Shards)| {
            *earlier >= incarnation && shards.overlaps(&announced)
        };
        assert!(
            incarnation > Incarnation::default() && !self.lives.iter().any(is_spent),
            "{:?} may have forgotten its votes, and signs as {incarnation:?} again",
            Place::from(node)
        );
        self.gains[..earlier_gains].iter_mut().for_each(|(_, shards)| *shards = &*shards - &announced);
        self.lives.push((incarnation, announced));
        self.owes_incarnation = false;
        self.words.clear();
    }
}

/// A vote below a promised ballot came before the promise, which must then report it or a later one.
fn assert_kept(place: Place, promise: &Promised, vote: &Choice) {
    let is_reported =
        vote.slot == promise.slot && promise.voted.iter().any(|last| last.choice.ballot >= vote.ballot);
    let is_bound = vote.slot >= promise.slot.max(1) && vote.ballot < promise.ballot;
    assert!(is_reported || !is_bound, "{place:?} both voted {vote:?} and promised {promise:?}");
}
