//! The side of a node that holds shards: their logs, their epochs and their listeners.

mod appending;
mod backpressure;
mod board_list;
pub mod bucket;
mod directories;
mod durable;
mod fences;
mod fetching;
mod fitness;
mod groups;
mod handover;
mod heavy_reads;
mod host;
mod logs;
mod lookahead;
mod moves;
mod plan;
mod repair;
mod replication;
mod retention;
mod revocations;
mod serving;
mod shared;
mod timers;
mod topics;
mod upgrade;
mod vetting;
mod vitals;

use std::collections::VecDeque;
use std::time::Duration;

use backpressure::Backpressure;
use directories::carrying::Carrying;
use fetching::{Fetching, Gate};
use moves::Moves;
use repair::feed::Feed;
use repair::filling::Filling;
use repair::follower::Follower;
use repair::notes;
use repair::peer_reads::PeerReads;
use repair::pulls::Pulls;
use replication::copies::Copies;
use replication::forwards::Forwards;
use replication::new_logs::NewLogs;
use replication::origin::Origin;
use replication::pledges::Pledges;
use retention::allowances::Allowances;
pub use retention::allowances::charge_token;
use retention::cut_queue::CutQueue;
use retention::erasing::Erasing;
use retention::lapses::Lapses;
use retention::purging::Purging;
use retention::reserve::Reserve;
use retention::reserve_share::ReserveShare;
use retention::shedding::Shedding;
use retention::snapshot_questions::SnapshotQuestions;
use retention::trims::Trims;
use serving::backfill::Backfill;
pub use serving::downlinks::LinkNumber;
use serving::listings::hand_over_listing;
use serving::lookup::RunningLookups;
pub use serving::lookup::{Found, Lookup};
use serving::recalls::Recalls;
use serving::waiting_room::WaitingRoom;
use serving::witness::{Prompted, Unsigned};
pub use shared::Shared;
use smallvec::SmallVec;
use tessellate_storage::{Store, Ticket};
use tessellate_wire::Shard;
use tessellate_wire::ids::{MAJORITY, SHARDS};
use tessellate_wire::log::LogId;
use tessellate_wire::peer::{Lane, PeerMessage, PledgeMessage, Pong};
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{BoardId, GroupId, NodeId, RelayId, Shards, Time};
use upgrade::Upgrade;
use vitals::{Signs, Vitals};

use crate::beats::{Beat, Haste, Work};
use crate::context::Context;
use crate::ladder::Rung;
use crate::rows::{self, Table};
use crate::scheduler::Class;
use crate::timers::LATE;
use crate::{Boot, PeerStatus, Status};

pub struct Owner<S> {
    pub shared: Shared<S>,
    disk_behind_since: Option<Time>,
    is_disk_overflowing: bool,
    origin: Origin,
    forwards: Forwards,
    copies: Copies,
    pledges: Pledges,
    feed: Feed,
    follower: Follower,
    pulls: Pulls,
    new_logs: NewLogs,
    waiting: WaitingRoom,
    recalls: Recalls,
    fetching: Fetching,
    backfill: Backfill,
    bridges: serving::bridges::Bridges,
    peer_reads: PeerReads,
    witnesses: Unsigned,
    prompted: Prompted,
    last_sent: serving::last_sent::Expiry,
    pub vitals: Vitals,
    pub moves: Moves,
    backpressure: Backpressure,
    reserve: Reserve,
    reserve_share: ReserveShare,
    trims: Trims,
    /// The groups that have added users, with when this node learned of it.
    joins: VecDeque<(Time, GroupId)>,
    lift_questions: retention::lift_questions::LiftQuestions,
    /// While a late answer to a pull is being stored: the boards that it has added to.
    late_boards: Option<Vec<BoardId>>,
    erasing: Erasing,
    lapses: Lapses,
    purging: Purging,
    shedding: Shedding,
    shedding_gate: Gate,
    cuts: CutQueue,
    snapshot_questions: SnapshotQuestions,
    allowances: Allowances,
    lookups: RunningLookups,
    carrying: Carrying,
    upgrade: Upgrade,
}

impl<S: Store> Owner<S> {
    pub fn new(mut cx: Context, mut store: S, boot: Boot) -> Owner<S> {
        let now = cx.now();
        let continued = Table::Log.get(&store, &[]).filter(|_| boot == Boot::Current);
        Table::Log.delete(&mut store, &[]);
        let mut log = continued.unwrap_or_else(|| LogId::fresh(cx.id.relay, &mut cx.rng));
        let feed = Feed::open(&mut store, cx.random(), now);
        let shedding = Shedding::open(&mut store, &cx.shards);
        let mut shared = Shared::new(cx, store, boot);
        let arrived = shared.epochs.arrived_shards(&shared.cx.federation);
        let filling = Filling::open(&mut shared.store, boot, &arrived);
        // The disk has none of a gained shard's records, not even those that this node once logged there.
        let boot = if shared.epochs.has_gained_shards() { Boot::Lost } else { boot };
        if boot == Boot::Lost && continued.is_some() {
            log = LogId::fresh(shared.cx.id.relay, &mut shared.cx.rng);
        }
        let follower = Follower::open(&mut shared.store, boot, filling, now);
        let mut owner = Owner {
            cuts: CutQueue::default(),
            joins: VecDeque::new(),
            lift_questions: Default::default(),
            late_boards: None,
            trims: Trims::open(&shared.store, now),
            erasing: Erasing::open(&shared.store),
            lapses: Lapses::default(),
            purging: Purging::open(),
            pledges: Pledges::open(&shared.store),
            reserve: Reserve::open(&shared.store, now),
            carrying: Carrying::open(&shared.store, now),
            upgrade: Upgrade::open(&mut shared.store),
            pulls: Pulls::open(&shared.store),
            shared,
            shedding,
            shedding_gate: Gate::default(),
            feed,
            disk_behind_since: None,
            is_disk_overflowing: false,
            origin: Origin::new(log),
            forwards: Forwards::default(),
            copies: Copies::default(),
            follower,
            new_logs: NewLogs::default(),
            waiting: WaitingRoom::default(),
            recalls: Recalls::default(),
            fetching: Fetching::default(),
            backfill: Backfill::default(),
            bridges: Default::default(),
            peer_reads: PeerReads::default(),
            witnesses: Unsigned::default(),
            prompted: Prompted::default(),
            last_sent: Default::default(),
            vitals: Vitals::new(now, boot),
            moves: Moves::default(),
            backpressure: Backpressure::default(),
            snapshot_questions: SnapshotQuestions::default(),
            allowances: Allowances::default(),
            reserve_share: ReserveShare::default(),
            lookups: RunningLookups::default(),
        };
        if continued == Some(log) {
            owner.moves.logged_before = &Shards::all() - &owner.shared.cx.shards;
        }
        owner.keep_leftovers();
        owner.follower.update_sources(&mut owner.shared, &mut owner.pulls);
        owner.report_health();
        owner
    }

    pub fn is_repaired(&self) -> bool {
        !self.follower.is_repairing() && !self.reserve.has_left_gaps() && self.shared.epochs.is_recovered()
    }

    pub fn handle_peer(&mut self, from: NodeId, message: PeerMessage) {
        let is_sibling = from.relay == self.shared.cx.id.relay;
        let is_of_own_gateway =
            || is_sibling && matches!(message, PeerMessage::Up(_) | PeerMessage::Ping { .. });
        if self.is_disk_overflowing && from != self.shared.cx.id && !is_of_own_gateway() {
            return;
        }
        let shares_shards =
            from == self.shared.cx.id || self.shared.cx.peers.note_heard(from, self.shared.cx.clock.now);
        let may_wait = matches!(message, PeerMessage::Directory(_))
            || if is_sibling { handover::is_for_handover(&message) } else { shares_shards };
        if let Some(message) = if may_wait { self.unless_cold_message(from, message) } else { Some(message) }
        {
            self.handle_fetched_message(from, shares_shards, message);
        }
    }

    fn handle_fetched_message(&mut self, from: NodeId, shares_shards: bool, message: PeerMessage) {
        let is_sibling = from.relay == self.shared.cx.id.relay;
        match message {
            PeerMessage::Moved(charter) => self.shared.handle_moved(&charter),
            PeerMessage::Ping { sent_us, shards, map_version, batches } => {
                if self.shared.cx.peers.handle_batch_news(from, batches) {
                    self.follower.note_missed(from, self.shared.cx.now());
                }
                if map_version < self.shared.cx.federation.operator(from.relay).map_version {
                    self.shared.tell_if_moved(from, &shards);
                }
                let pong = Pong {
                    sent_us,
                    can_vote: self.shared.epochs.can_vote(),
                    is_repaired: self.is_repaired(),
                    is_level: self.is_level_for_peers(),
                    health: self.shared.cx.health,
                    takes_batches: self.vitals.takes_batches(),
                    unix_s: match from.relay == self.shared.cx.id.relay {
                        true => self.shared.cx.calendar.agreed_unix_s(),
                        false => Some(self.shared.cx.calendar.own_unix_s()),
                    },
                    release: self.shared.cx.release,
                    troubles: self.troubles(),
                };
                self.shared.cx.send(from, Lane::Control, &PeerMessage::Pong(pong));
            }
            PeerMessage::Up(mut frame) => {
                let link = self.shared.audiences.links.accept(&mut self.shared.cx, from, &frame);
                self.shared.audiences.forget_ended_links();
                self.shared.note_last_sent();
                if let Some(link) = link {
                    self.handle_ups(link, &mut frame.messages);
                }
            }
            PeerMessage::Pong(pong) if from.relay == self.shared.cx.id.relay => {
                self.shared.cx.calendar.handle_pong(from.relay, true, &pong)
            }
            PeerMessage::Directory(message) => self.handle_directory_message(from, message),
            PeerMessage::Bequeath(bequest) if is_sibling => self.handle_bequest(from, bequest),
            PeerMessage::Inherited(bequest) if is_sibling => self.handle_inherited(from, bequest),
            PeerMessage::ReadyToInherit { map_version } if is_sibling => {
                self.handle_ready_heir(from, map_version)
            }
            _ if !(shares_shards || is_sibling && handover::is_for_handover(&message)) => {
                tracing::debug!(?from, "ignoring a node that shares no shard")
            }
            PeerMessage::Pong(pong) => {
                self.shared.cx.calendar.handle_pong(from.relay, false, &pong);
                let cx = &mut self.shared.cx;
                if cx.peers.handle_pong(from, cx.clock.now, pong, cx.health) {
                    self.follower.ask_up_to_now();
                }
            }
            PeerMessage::Batch(_) if self.is_disk_stuck() => {}
            PeerMessage::Batch(instalment) => self.handle_instalment(from, instalment),
            PeerMessage::Receipt(receipt) => {
                self.origin.handle_receipt(&mut self.shared, &mut self.pledges, from, receipt)
            }
            PeerMessage::LateViewer => self.backpressure.hold(self.shared.cx.now()),
            PeerMessage::Pledge(message) => {
                if let PledgeMessage::Covered(roots) = &message {
                    roots.iter().for_each(|root| self.origin.handle_copied(self.shared.cx.now(), from, root));
                }
                self.pledges.handle_message(&mut self.shared, &self.follower, from, message)
            }
            PeerMessage::Epoch(message) => {
                self.shared.cx.peers.note_taking_part(from, self.shared.cx.now());
                self.run_epochs(|epochs, host| epochs.handle_peer(host, from, message))
            }
            PeerMessage::AskWitness { asker, topic, nonce } => self.bear_witness(from, asker, topic, nonce),
            PeerMessage::Witness { asker, witness } => self.handle_witness(from, asker, witness),
            PeerMessage::LiftWanted { board, user, waited_ms } => {
                self.shared.ask_for_lift(board, user, waited_ms)
            }
            PeerMessage::AskEndorsement(statement) => self.shared.endorse(from, statement),
            PeerMessage::Endorsement(endorsement) => self.shared.handle_endorsement(endorsement),
            PeerMessage::AskNews { session, nonce, groups } => self.tell_news(from, session, nonce, &groups),
            PeerMessage::News { session, news } => self.pass_on_news(session, news),
            PeerMessage::LastSent { board, device, ends } => {
                self.shared.handle_last_sent(board, device, ends)
            }
            PeerMessage::AskListing(question) => _ = self.start_listing(from, question),
            PeerMessage::Listing { session, listing } => {
                hand_over_listing(&mut self.shared, session, listing)
            }
            PeerMessage::Presence(message) => self.shared.handle_presence(from, message),
            PeerMessage::Repair(message) => self.handle_repair(from, message),
            PeerMessage::Down(_)
            | PeerMessage::Bequeath(_)
            | PeerMessage::Inherited(_)
            | PeerMessage::ReadyToInherit { .. }
            | PeerMessage::Unlinked { .. }
            | PeerMessage::Watch
            | PeerMessage::Pulse
            | PeerMessage::WatchFor(_)
            | PeerMessage::Lapse { .. }
            | PeerMessage::AskDate { .. }
            | PeerMessage::Date { .. }
            | PeerMessage::Admitted { .. }
            | PeerMessage::Abridged
            | PeerMessage::Unknown(_) => {}
        }
    }

    pub fn set_disk_nearly_full(&mut self, is_nearly_full: bool) {
        self.reserve_share.set_reached(is_nearly_full);
        // Peers would otherwise list what was turned away only once their eras end.
        if self.reserve.set_reached(is_nearly_full) {
            self.follower.list_skipped_again(&mut self.pulls);
            self.follower.ask_up_to_now();
        }
    }

    pub fn set_disk_behind(&mut self, is_behind: bool) {
        self.disk_behind_since = is_behind.then(|| self.disk_behind_since.unwrap_or(self.shared.cx.now()));
    }

    /// An owner that hears its peers must learn their epochs, to enforce removals. So this one cuts itself off.
    pub fn set_disk_overflowing(&mut self, is_overflowing: bool) {
        if !std::mem::replace(&mut self.is_disk_overflowing, is_overflowing) && is_overflowing {
            tracing::error!("too much waits for the disk; ignoring other nodes until it is written");
        }
    }

    /// A peer's frame has waited so long that its batches are dropped.
    pub fn fall_behind(&mut self) {
        self.shared.cx.counters.late_frames += 1;
        if self.vitals.fall_behind(self.shared.cx.now()) {
            self.follower.ask_up_to_now();
        }
        self.report_health();
    }

    /// Other relays' batches have been waiting at this node for `queued`.
    pub fn review_brake(&mut self, queued: Duration) {
        let lateness =
            self.shared.cx.peers.iter().map(|(peer, _)| self.origin.lateness(&self.shared.cx, peer));
        self.shared
            .audiences
            .links
            .set_braking(self.backpressure.is_on(self.shared.cx.now(), lateness.fold(queued, Duration::max)));
    }

    pub fn handle_synced(&mut self, ticket: Ticket) {
        self.shared.when_synced.handle_synced(ticket, self.shared.cx.now());
        self.release_synced();
    }

    /// Work that is due in every turn.
    pub fn work(&mut self) {
        self.resume_fetched();
        if self.shared.epochs.deadline().is_some_and(|due| due <= self.shared.cx.now()) {
            self.run_epochs(|epochs, host| epochs.handle_timeout(host));
        }
        self.retry_revoked();
        self.sweep_fences();
        for (peer, holding) in self.copies.take_overdue(&self.shared.cx) {
            self.want_now(peer, holding);
        }
        self.copies.expire(&mut self.shared);
        let now = self.shared.cx.now();
        self.forwards.expire(now);
        self.store_early_answer();
        let is_due = |peer| self.disk_behind_since.is_none() && self.follower.is_backlog_due(peer, now);
        if !self.is_disk_stuck() && self.pulls.start(&mut self.shared, &mut self.reserve, is_due) {
            self.act_on_epochs();
        }
        self.serve_recalls();
        self.serve_waiting();
        self.serve_fetches();
        // Whatever devices have asked, peers get their share.
        self.shared.heavy_reads.end_turn();
        self.peer_reads.serve(&mut self.shared, &mut self.feed, &mut self.fetching);
        self.shared.announce_viewers();
        self.shared.heavy_reads.end_turn();
    }

    pub fn take_batched_count(&mut self) -> usize {
        self.origin.take_batched_count()
    }

    pub fn work_for_beat(&self) -> Work {
        Work {
            batches: self.origin.has_open_batch(),
            links: self.shared.audiences.links.haste(),
            sync: self.shared.when_synced.haste.max(self.copies.haste()).max(self.witnesses.haste()),
        }
    }

    pub fn beat(&mut self, beat: Beat) {
        self.origin.is_forwarding = beat.forwards;
        if beat.batches {
            self.origin.seal_batches(&mut self.shared, &mut self.pledges);
        }
        if beat.signs {
            self.copies.sign_improved(&mut self.shared, &mut self.pledges);
            self.witnesses.sign(Haste::Hurried, &self.shared.cx.signer, &mut self.shared.when_synced);
            if beat.unhurried {
                self.witnesses.sign(Haste::Unhurried, &self.shared.cx.signer, &mut self.shared.when_synced);
            }
            self.pledges.tell_covered(&self.shared.cx, &mut self.shared.when_synced);
        }
        if beat.sync {
            self.feed.write(&mut self.shared.store);
            let Shared { cx, store, when_synced, .. } = &mut self.shared;
            when_synced.handle_committed(cx.id, store.commit(), cx.now());
            self.release_synced();
        }
        if beat.links {
            self.shared.audiences.links.flush(&mut self.shared.cx);
        }
    }

    /// Repair's frames have been waiting at this node for `unread_for`.
    pub fn tick(&mut self, unread_for: Duration) {
        let now = self.shared.cx.now();
        if !self.is_disk_overflowing {
            self.send_heartbeats();
        }
        let own_lag = self.shared.cx.own_lag();
        if self.shared.cx.peers.expire(now, own_lag) {
            // It may have died with a batch half sent.
            self.follower.ask_up_to_now();
        }
        self.shared.audiences.links.keep_alive(&self.shared.cx);
        self.bridges.tick(now);
        self.shared.audiences.forget_ended_links();
        self.shared.note_last_sent();
        self.tend_waiting();
        self.origin.tick(&mut self.shared.cx);
        // What nothing waits for must reach the disk too.
        self.shared.when_synced.ask_for_sync(Haste::Unhurried);
        let pledges = self.pledges.tick(
            &mut self.shared,
            &mut self.fetching,
            &self.follower,
            self.origin.oldest_sent_at(),
        );
        self.publish_pledges(pledges);
        self.continue_upgrade();
        self.pulls.expire(&mut self.shared, unread_for);
        self.tend_carrying();
        self.follower.follow_feeds(&mut self.shared, &self.pulls);
        self.ask_for_notes();
        self.backfill.tidy(&mut self.shared);
        self.reserve.tick(&mut self.shared, &self.follower);
        self.review_filling();
        self.review_health();
        self.ask_for_next_step();
        self.gather_votes();
        let heirs = self.offer_kept_shards();
        self.feed
            .prune(&mut self.shared.store, self.shared.cx.peers.iter().map(|(node, _)| node).chain(heirs));
        self.trims.tick(&mut self.shared, &mut self.fetching, &self.follower, &mut self.snapshot_questions);
        self.shared.tend_erasures(&mut self.fetching);
        self.forget_old_joins();
        self.last_sent.tick(&mut self.shared.store, self.shared.cx.clock.unix_s);
        self.tend_cuts();
        self.tend_lapses();
        self.erasing.step(&mut self.shared, &mut self.fetching);
        self.purging.step(&mut self.shared, &mut self.fetching);
        self.shedding.tick(&mut self.shared, &mut self.fetching, &mut self.shedding_gate);
        self.tend_bucket();
        self.note_deferred_snapshots();
        self.snapshot_questions.tick(&mut self.shared);
        if self.feed.is_era_over(&self.shared.sweep, now) {
            self.feed.end_era(&mut self.shared);
        }
    }

    fn send_heartbeats(&mut self) {
        let now = self.shared.cx.now();
        let mut peers: Vec<NodeId> = self.shared.cx.peers.iter().map(|(node, _)| node).collect();
        if peers.is_empty() && self.shared.cx.calendar.is_stale() {
            // A node that is only a gateway has no heartbeats to take the date from, and asks an owner.
            let shard = Shard(self.shared.cx.random() as u16 % SHARDS);
            peers.push(self.shared.cx.federation.owner(self.shared.cx.id.relay, shard));
        }
        peers.extend(self.source_of_maps());
        let map_version = self.shared.cx.federation.operator(self.shared.cx.id.relay).map_version;
        for peer in peers {
            let (shards, batches) =
                (self.shared.cx.shards.clone(), self.origin.news_for(&self.shared.cx, peer));
            self.shared.cx.send(
                peer,
                Lane::Control,
                &PeerMessage::Ping { sent_us: now.0, shards, map_version, batches },
            );
        }
    }

    pub fn sweep(&mut self) {
        self.shared.evict_topics();
        self.shared.when_synced.shrink();
        self.pulls.shrink();
        self.tidy_fetching();
        self.settle_allowances();
        self.shared.audiences.sweep(self.shared.cx.now());
    }

    pub fn deadline(&self) -> Option<Time> {
        let (now, scheduler) = (self.shared.cx.now(), &self.shared.cx.scheduler);
        [
            self.shared.epochs.deadline(),
            self.copies.deadline(&self.shared.cx),
            self.backfill.deadline(now, scheduler.quantum()).filter(|_| !scheduler.is_held(Class::Backfill)),
            self.waiting.deadline(now).filter(|_| !scheduler.is_held(Class::Readers)),
            self.recalls_deadline(),
            self.peer_reads.deadline(now),
            self.pulls.deadline(now).filter(|_| !self.is_disk_stuck()),
            self.shared.sweep.deadline(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Lets the next start continue this one's logs.
    pub fn stop(&mut self) {
        Table::Log.put(&mut self.shared.store, &[], &self.origin.log());
        self.beat(Beat {
            batches: true,
            links: true,
            sync: true,
            signs: true,
            unhurried: true,
            forwards: false,
        });
    }

    pub fn status(&self) -> Status {
        let peers = self.shared.cx.peers.iter().map(|(node, peer)| PeerStatus {
            node,
            is_up: peer.is_up,
            can_vote: peer.votes_now(),
            lacks_blobs: peer.troubles.lacks_blobs,
            is_repaired: peer.is_repaired,
            is_level: peer.is_level,
            release: peer.release,
            round_trip: peer.round_trip(),
            lag: self.follower.caught_up_at(node).map(|at| self.shared.cx.now() - at),
        });
        Status {
            can_vote: self.shared.epochs.can_vote() && !self.troubles().lacks_votes,
            is_disk_stuck: self.shared.when_synced.is_stuck(self.shared.cx.now()),
            is_disk_slow: self.troubles().has_slow_disk,
            has_records_in_reach: self.has_records_in_reach(),
            is_repaired: self.is_repaired(),
            is_level: self.is_level(),
            wait: self.shared.cx.ladder.usual_strain(),
            is_slow: self.shared.cx.ladder.rung() >= Rung::Slow,
            kept_shards: self.kept_shards(),
            shards_to_move: self.shared.cx.federation.operator(self.shared.cx.id.relay).plan.shards().len(),
            cached_topics: self.shared.logs.len(),
            busy_groups: self.shared.epochs.busy_groups(),
            time_to_commit: self.shared.epochs.time_to_commit.clone(),
            time_to_sync: self.shared.when_synced.time_to_sync.clone(),
            sync_wait: self.shared.when_synced.wait(self.shared.cx.now()),
            epochs_dropped: self.shared.epochs.epochs_dropped(),
            retained_bytes: self.shared.erasures.bytes,
            topics_to_repair: self.pulls.total_backlog(&self.shared.cx.peers),
            bucket: self.shared.bucket.status(&self.shared.store),
            peers: peers.collect(),
            ..self.shared.cx.counters.clone()
        }
    }

    fn handle_late_viewer(&mut self) {
        if self.backpressure.handle_late_viewer(self.shared.cx.now()) {
            let peers: Vec<NodeId> =
                self.shared.cx.peers.iter().filter(|(_, peer)| peer.is_up).map(|(node, _)| node).collect();
            peers
                .into_iter()
                .for_each(|peer| self.shared.cx.send(peer, Lane::Control, &PeerMessage::LateViewer));
        }
    }

    fn review_health(&mut self) {
        let (now, peers) = (self.shared.cx.now(), &self.shared.cx.peers);
        let signs = Signs {
            is_disk_stuck: self.is_disk_stuck(),
            is_needed: !peers.can_do_without_this_node(),
            others_have_time: peers.have_time(),
            hears_majority: peers.reachable(self.shared.cx.id.relay, now - self.shared.cx.started).len()
                >= MAJORITY,
            pulled_until: self.follower.pulled_until(peers, now),
            knows_its_groups: self.shared.epochs.is_recovered(),
            do_batches_fit: self.copies.are_prompt(now),
        };
        if self.vitals.tick(now, &self.shared.cx.ladder, signs) {
            self.follower.ask_up_to_now();
        }
        self.report_health();
    }

    fn report_health(&mut self) {
        let can_store = !self.reserve.is_reached() && !self.is_disk_stuck();
        self.shared.cx.has_slow_disk = self.shared.when_synced.has_been_slow(self.shared.cx.now());
        self.shared.cx.health = self.vitals.health(&self.shared.cx.ladder, can_store);
        self.shared.cx.health.is_caught_up &= !self.reserve.has_left_gaps();
        self.shared.cx.health.is_congested = self.shared.cx.peers.are_mostly_congested();
        let cx = &self.shared.cx;
        let is_busy = |relay: &RelayId| *relay == cx.id.relay || cx.peers.is_partly_busy(*relay);
        let busy = RelayId::ALL.into_iter().filter(|_| cx.health.is_congested).filter(is_busy);
        self.shared.audiences.links.set_congested(busy.collect());
        self.shared.audiences.links.set_lag(cx, self.vitals.lag(&cx.ladder));
        self.shared.audiences.links.set_filling(self.moves.filling(&self.shared.cx));
    }

    fn has_room_for_notes(&self) -> bool {
        self.disk_behind_since.is_none() && !self.reserve.is_reached()
    }

    /// Its backlog is no hiccup, and batches or pulls would fill the memory.
    fn is_disk_stuck(&self) -> bool {
        self.disk_behind_since.is_some_and(|since| self.shared.cx.now() - since > 4 * LATE)
    }

    fn handle_repair(&mut self, from: NodeId, message: RepairMessage) {
        match message {
            RepairMessage::AskChanges(ask) => {
                let fill = self.follower.filling.of(&ask.shards);
                self.peer_reads.queue_changes(from, ask, fill)
            }
            RepairMessage::Pull { id, is_urgent, cursors, in_bucket, further, endpoint } => {
                let in_bucket = in_bucket.filter(|_| endpoint == self.shared.bucket.endpoint);
                self.shared.tell_of_lost_objects(from, id, &cursors);
                self.peer_reads.queue_pull(from, id, is_urgent, cursors, in_bucket, further);
            }
            RepairMessage::Changes(mut changes) => {
                changes.holdings.iter_mut().for_each(|holding| self.shared.shorten_claim(holding));
                self.follower.handle_changes(&mut self.shared, &mut self.pulls, from, changes)
            }
            RepairMessage::LostToo { id } => self.shared.handle_lost_too(from, id),
            RepairMessage::Pulled { id, pages } => self.handle_pulled(from, id, pages),
            RepairMessage::AskNotes { id, shards, from: mut place } => {
                self.pledges.limit(&mut place);
                self.peer_reads.queue_notes(from, notes::Question { id, shards, place })
            }
            RepairMessage::Notes { id, notes, next } => self.handle_notes(from, id, &notes, next),
            RepairMessage::AskDates(boards) => self.tell_dates(from, boards),
            RepairMessage::Dates(dates) => self.handle_dates(dates),
            RepairMessage::Prompt(holding) => self.handle_prompt(from, holding),
            RepairMessage::AskWelcomes { group, epochs } => self.send_welcomes(from, group, &epochs),
            RepairMessage::Welcomes { group, welcomes } => self.handle_welcomes(from, group, welcomes),
        }
    }

    /// What a device waits for leaves at once. The rest rides along with the next batch.
    fn release_synced(&mut self) {
        let mut hurried = SmallVec::<[_; 8]>::new();
        while let Some((to, lane, message, haste)) = self.shared.when_synced.poll() {
            if to == self.shared.cx.id {
                self.handle_peer(to, message);
                continue;
            }
            self.shared.cx.send_with(to, lane, &message, haste);
            if haste >= Haste::Hurried && !hurried.contains(&(to, lane)) {
                hurried.push((to, lane));
            }
        }
        self.shared.cx.flush(|to, lane| hurried.contains(&(to, lane)));
    }
}
