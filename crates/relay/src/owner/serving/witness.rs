//! Signed statements of what each relay holds, with which a device checks that nothing is withheld.

use smallvec::SmallVec;
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::device::ToDevice;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::limits::WITH_ONE_SIGNER;
use tessellate_wire::link::Pace;
use tessellate_wire::log::Heads;
use tessellate_wire::peer::{Asker, Lane, PeerMessage};
use tessellate_wire::receipt::{Holds, Witness};
use tessellate_wire::repair::{Holding, RepairMessage};
use tessellate_wire::retired::{MAX_NAMED_LOGS, is_mark};
use tessellate_wire::{Map, NodeId, RelaySet, RelaySigner, Time, Topic};

use crate::beats::Haste;
use crate::owner::Owner;
use crate::owner::durable::WhenSynced;
use crate::owner::timers::PROMPT_EVERY;
use crate::owner::topics::{TopicState, hash_at};

/// Statements that wait for a sync, so that they can share a signature.
#[derive(Default)]
pub struct Unsigned {
    hurried: Vec<(NodeId, Asker, Holds)>,
    routine: Vec<(NodeId, Asker, Holds)>,
}

/// The relays that have just been prompted about each topic. Every member may ask for that, and at any rate.
#[derive(Default)]
pub struct Prompted {
    since: Time,
    relays: Map<Topic, RelaySet>,
}

impl Prompted {
    /// Returns those of the relays that have not.
    fn add(&mut self, topic: Topic, relays: RelaySet, now: Time) -> RelaySet {
        if now - self.since >= PROMPT_EVERY {
            *self = Prompted { since: now, relays: Map::default() };
        }
        let prompted = self.relays.entry(topic).or_default();
        relays.iter().filter(|relay| prompted.insert(*relay)).collect()
    }
}

impl Unsigned {
    pub fn haste(&self) -> Option<Haste> {
        let routine = (!self.routine.is_empty()).then_some(Haste::Unhurried);
        routine.max((!self.hurried.is_empty()).then_some(Haste::Hurried))
    }

    /// Call it just before a commit.
    pub fn sign(&mut self, haste: Haste, signer: &RelaySigner, when_synced: &mut WhenSynced) {
        let mut waiting = std::mem::take(self.of(haste)).into_iter();
        while waiting.len() > 0 {
            let some = waiting.by_ref().take(Witness::PER_SIGNATURE);
            let (askers, statements): (Vec<_>, Vec<_>) =
                some.map(|(to, asker, holds)| ((to, asker), holds)).unzip();
            for ((to, asker), witness) in askers.into_iter().zip(Witness::sign_together(signer, statements)) {
                let is_durable = witness.statement.is_durable;
                let message = PeerMessage::Witness { asker, witness };
                match is_durable {
                    true => when_synced.push_with(to, Lane::Live, message, haste),
                    false => when_synced.pass(to, Lane::Live, message, haste),
                }
            }
        }
    }

    fn of(&mut self, haste: Haste) -> &mut Vec<(NodeId, Asker, Holds)> {
        match haste {
            Haste::Hurried | Haste::Urgent => &mut self.hurried,
            Haste::Unhurried => &mut self.routine,
        }
    }
}

impl<S: Store> Owner<S> {
    pub(super) fn ask_witnesses(
        &mut self,
        session: u64,
        topic: Topic,
        nonce: u64,
        relays: RelaySet,
        is_routine: bool,
    ) {
        let asker = Asker { session, pace: if is_routine { Pace::Lazy } else { Pace::Soon } };
        let cx = &mut self.shared.cx;
        let owners: SmallVec<[_; RELAYS]> =
            relays.iter().map(|relay| cx.federation.owner(relay, topic.shard())).collect();
        let enough = cx.peers.enough_of(owners.iter().copied());
        // A peer that is behind has no time, and little to say. But one of the others may never answer.
        let is_short_for_sync = owners.len() == RELAYS && !is_routine && enough.len() < MAJORITY;
        let asks_all = is_short_for_sync
            || enough.len() + 1 >= owners.len()
            || self.follower.is_repairing_shard(topic.shard())
            || cx.random().is_multiple_of(4);
        for &owner in &owners {
            let is_wanted = asks_all || enough.iter().any(|(peer, _)| *peer == owner);
            if is_wanted && cx.peers.round_trip(owner).is_some() {
                cx.send_with(
                    owner,
                    Lane::Live,
                    &PeerMessage::AskWitness { asker, topic, nonce },
                    haste_of(asker),
                );
            }
        }
        let is_storing = |owner: &&NodeId| match **owner == cx.id {
            true => cx.health.can_store,
            false => cx.peers.is_storing(**owner, cx.now() - cx.started),
        };
        let is_asked = owners.contains(&cx.id);
        if owners.len() == RELAYS && owners.iter().filter(is_storing).count() < WITH_ONE_SIGNER {
            self.shared.audiences.links.reply(session, asker.pace, &ToDevice::FewWitnesses { topic, nonce });
        }
        // Of a relay that has no other node, devices hear that it is out of reach.
        let is_down = |owner: &&NodeId| {
            let has_other_nodes = cx.federation.operator(owner.relay).nodes.len() > 1;
            has_other_nodes && **owner != cx.id && cx.peers.round_trip(**owner).is_none()
        };
        let relays: RelaySet = owners.iter().filter(is_down).map(|owner| owner.relay).collect();
        // A sync would wait for them as for stragglers.
        if owners.len() == RELAYS && !is_routine && !relays.is_empty() {
            self.shared.audiences.links.reply(
                session,
                asker.pace,
                &ToDevice::Unasked { topic, nonce, relays },
            );
        }
        if is_asked {
            self.bear_witness(self.shared.cx.id, asker, topic, nonce);
        }
    }

    pub(super) fn prompt(&mut self, topic: Topic, relays: RelaySet) {
        let relays = self.prompted.add(topic, relays, self.shared.cx.now());
        if relays.is_empty() {
            return;
        }
        let (epoch, heads) = self.shared.peek(&topic, |state, _| (state.epoch(), state.heads()));
        let prompt = PeerMessage::Repair(RepairMessage::Prompt(Holding { topic, epoch, heads }));
        let cx = &mut self.shared.cx;
        for relay in cx.id.relay.others().filter(|relay| relays.contains(*relay)) {
            cx.send(cx.federation.owner(relay, topic.shard()), Lane::Live, &prompt);
        }
    }

    /// Repair would bring the same records, but after a long outage that can take minutes.
    pub(in crate::owner) fn handle_prompt(&mut self, from: NodeId, holding: Holding) {
        if self.shared.cx.owns(holding.topic.shard()) {
            self.want_now(from, holding);
        }
    }

    /// A node that may have lost data, or has turned some away, never says "that is all". Nor does one that has
    /// freed a blob: a reader would take its edit for one that was never made, and not look for the snapshot.
    pub(in crate::owner) fn bear_witness(&mut self, to: NodeId, asker: Asker, topic: Topic, nonce: u64) {
        let is_whole = !self.follower.may_lack(&self.shared.cx.peers, topic.shard())
            && !self.reserve.has_gap_in(&topic)
            && !self.shared.is_released(&topic);
        // Devices ask about intents only to hear of the epoch.
        if (is_whole || matches!(topic, Topic::Intents(_))) && self.shared.cx.owns(topic.shard()) {
            self.settle_fences(&topic);
            let (epoch, heads, emptied, has_branches) = self.shared.peek(&topic, |state, store| {
                let emptied = state.logs.iter().filter(|span| span.base == span.head && state.has_branches());
                (
                    state.epoch(),
                    tips(state, store, &topic),
                    emptied.map(|span| span.log).collect(),
                    state.has_branches(),
                )
            });
            // Each answer about a board with branches reads its snapshots. The device asks again.
            if has_branches
                && topic.group().is_some_and(|group| self.shared.heavy_reads.are_spent_on(group.0))
            {
                return;
            }
            // Most routine questions are about idle boards, whose rows would have to be read.
            let is_long = asker.pace != Pace::Lazy || heads.len() > MAX_NAMED_LOGS;
            let heads =
                if is_long && heads.len() > RELAYS { self.shared.abridge(topic, heads) } else { heads };
            let snapshots = match topic {
                Topic::Board(group) if asker.pace != Pace::Lazy => self.shared.confirmed_snapshots(group),
                _ => Vec::new(),
            };
            let haste = haste_of(asker);
            // An editor may be waiting to hear of the epoch.
            let is_durable = !matches!(topic, Topic::Intents(_));
            let rootless = if has_branches { self.shared.rootless_stories(topic) } else { Vec::new() };
            let holds = Holds { topic, nonce, epoch, heads, snapshots, emptied, rootless, is_durable };
            let holds = holds.naming(self.shared.cx.federation.features);
            // A sync's fourth witness need only say that it has no more, so a slow disk must not hold that up.
            if matches!((topic, haste), (Topic::Board(_), Haste::Hurried))
                && self.shared.when_synced.is_slow(self.shared.cx.now())
            {
                self.witnesses.of(haste).push((to, asker, Holds { is_durable: false, ..holds.clone() }));
            }
            self.witnesses.of(haste).push((to, asker, holds));
        }
    }

    pub(in crate::owner) fn handle_witness(&mut self, from: NodeId, asker: Asker, witness: Witness) {
        let Holds { topic, epoch, ref heads, .. } = witness.statement;
        if from != self.shared.cx.id && self.shared.cx.owns(topic.shard()) {
            let holding = Holding {
                topic,
                epoch,
                heads: heads.iter().copied().filter(|head| !is_mark(head)).collect(),
            };
            if let Some(holding) = self.copies.await_witnessed(&self.shared, from, holding) {
                self.want_now(from, holding);
            }
        }
        self.shared.audiences.links.reply(asker.session, asker.pace, &ToDevice::Witness(witness));
    }
}

fn haste_of(asker: Asker) -> Haste {
    if asker.pace == Pace::Lazy { Haste::Unhurried } else { Haste::Hurried }
}

/// The heads, less any that lies inside another story here. A reader that has only that longer story has
/// forgotten its earlier hashes, and would look for the head in vain.
fn tips(state: &TopicState, store: &impl Store, topic: &Topic) -> Heads {
    let mut heads = state.heads();
    if state.has_branches() {
        heads.retain(|(log, head)| {
            // Not only its kin: what is a log of its own here may be a branch at the reader's relay.
            let mut longer = (state.logs.iter())
                .filter(|span| span.log.relay == log.relay && span.head.position > head.position);
            // A graft may begin at this very head on a liar's word.
            let has_start = |span: &LogSpan| {
                !span.log.is_graft()
                    || state.span(*log).is_some_and(|inner| span.base.position <= inner.base.position)
            };
            !longer
                .any(|span| has_start(span) && hash_at(store, topic, span, head.position) == Some(head.hash))
        });
    }
    heads
}
