//! One process of a relay: a gateway for devices and the owner of some shards.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tessellate_storage::{Store, Ticket};
use tessellate_wire::charter::Charter;
use tessellate_wire::peer::{Health, Lane, PeerMessage};
use tessellate_wire::{Clock, Features, NodeId, Rng, Shards, Time, UserId, codec, live};

use crate::admissions;
use crate::beats::{Beats, Haste, Spacing, Work};
use crate::calendar::Calendar;
use crate::context::{Context, Outgoing};
use crate::door;
use crate::gateway::Gateway;
use crate::intake::Intake;
use crate::job::{self, Outcome};
use crate::ladder::{Ladder, Rung};
use crate::owner::{LinkNumber, Owner, Shared};
use crate::peers::Peers;
use crate::questions::Questions;
use crate::scheduler::{Class, MESSAGE_BYTES, Scheduler};
use crate::timers::{BALLOT_LASTS, LATE, OVERLOADED_SPACING, STARVED_BEAT, SWEEP, TICK, WIDEST_SPACING};
use crate::{BucketDone, BucketJob, BucketSettings, Heaviest, Job, JobDone, NodeConfig, SessionId, Status};

/// Of messages between the gateway and the owner: few enough that they, and what they need, stay in the processor's cache.
const LOCAL_AT_ONCE: usize = 128;
/// Opening a board takes several round trips in any case, so a request may wait this many times as long as an edit.
const REQUESTS_PATIENCE: u32 = 8;

pub struct Node<S> {
    gateway: Gateway,
    owner: Owner<S>,
    beats: Beats,
    /// Of [`Lane::Live`] and [`Lane::Bulk`].
    live: Intake,
    bulk: Intake,
    /// Of the other lanes, which wait only when the driver has no time left for them.
    put_off: Intake,
    /// The requests for promises and votes among those. They lapse, and so must not wait behind the rest.
    ballots: Intake,
    lag: Lag,
    logged_rung: Rung,
    questions: Questions,
    /// When the core last wanted its next turn.
    due: Time,
    next_tick: Time,
    next_sweep: Time,
}

/// The waits that only the driver can see.
#[derive(Debug, Clone, Copy, Default)]
pub struct Lag {
    /// Of the oldest packet that was read in this turn, when the turn began.
    pub oldest: Duration,
    /// From the start of the last turn until its answers had left.
    pub last_turn: Duration,
}

#[derive(Debug)]
pub enum Output {
    /// One WebSocket message. Report it with [`Node::handle_device_written`] once the socket has taken it.
    Device { session: SessionId, frame: Bytes },
    /// Close the connection after the frames so far.
    Close { session: SessionId },
    /// Dial the node if need be. Drop the frame if it cannot be reached.
    /// If it is unhurried, a lost packet may cost it a round trip, so it needs no parity. If it is urgent, it should not
    /// wait to share a packet.
    Peer { to: NodeId, lane: Lane, frame: Bytes, haste: Haste },
    /// Run this off the main thread, then call [`Node::handle_job_done`].
    Job(Job),
    /// The same, with [`Node::handle_bucket_done`]. It must end, if only by a timeout.
    Bucket(BucketJob),
}

impl<S: Store> Node<S> {
    pub fn new(config: NodeConfig, store: S, clock: Clock) -> Node<S> {
        let federation = Arc::new(config.charter.federation.clone());
        let mut peers = Peers::default();
        peers.update(&federation, config.id);
        let cx = Context {
            id: config.id,
            release: config.release,
            asked_of_devices: config.asked_of_devices,
            charter: config.charter,
            shards: federation.shards_of(config.id),
            federation,
            signer: config.signer,
            scheduler: Scheduler::new(config.limits.read_bytes_per_turn),
            limits: config.limits,
            clock,
            calendar: Calendar::new(clock),
            started: clock.now,
            health: Health::default(),
            has_slow_disk: false,
            ladder: Ladder::new(clock.now),
            unread_for: Duration::ZERO,
            rng: Rng::from_seed(config.seed),
            peers,
            outputs: VecDeque::new(),
            counters: Status::default(),
            to_devices: Default::default(),
            to_nodes: Default::default(),
            heavy_users: Default::default(),
            heavy_groups: Default::default(),
            pool: Default::default(),
            arena: Default::default(),
            frames: BTreeMap::new(),
            hurried: Vec::new(),
            spare_frames: Vec::new(),
        };
        let owner = Owner::new(cx, store, config.boot);
        Node {
            gateway: Gateway::default(),
            owner,
            beats: Beats::default(),
            live: Intake::default(),
            bulk: Intake::default(),
            put_off: Intake::default(),
            ballots: Intake::default(),
            lag: Lag::default(),
            logged_rung: Rung::Prompt,
            questions: Questions::default(),
            due: clock.now,
            next_tick: clock.now,
            next_sweep: clock.now,
        }
    }

    pub fn set_clock(&mut self, clock: Clock) {
        let cx = &mut self.owner.shared.cx;
        cx.calendar.set_own_clock(clock);
        cx.clock = cx.calendar.clock();
    }

    /// A device finished its TLS and WebSocket handshakes.
    pub fn handle_device_connected(&mut self) -> SessionId {
        self.gateway.handle_connected(&mut self.owner.shared.cx)
    }

    /// The session's socket is about to be read. Its state can meanwhile be fetched into the processor's cache.
    pub fn expect_device_frame(&self, session: SessionId) {
        self.gateway.sessions.prefetch_whole(session);
    }

    pub fn handle_device_frame(&mut self, session: SessionId, frame: &[u8]) {
        self.owner.shared.cx.scheduler.charge_unqueued(frame_cost(frame));
        self.gateway.handle_frame(&mut self.owner.shared.cx, session, frame);
        // Left to the end of a long turn, they would have to be fetched from memory again.
        if self.gateway.uplinks.local.len() >= LOCAL_AT_ONCE {
            self.exchange_locally();
        }
    }

    /// The socket took this many more bytes of the session's frames.
    pub fn handle_device_written(&mut self, session: SessionId, bytes: usize) {
        if let Some(session) = self.gateway.sessions.get_mut(session) {
            session.note_written(self.owner.shared.cx.now(), bytes);
        }
    }

    pub fn handle_device_closed(&mut self, session: SessionId) {
        self.gateway.handle_closed(&mut self.owner.shared.cx, session);
    }

    /// The driver has authenticated `from.relay`. It should pass on all that it can read, so that no heartbeat waits in
    /// the socket or is dropped there.
    pub fn handle_peer_frame(&mut self, from: NodeId, lane: Lane, frame: &[u8]) {
        self.take_peer_frame(from, lane, frame, self.put_off.is_empty() && self.ballots.is_empty());
    }

    /// The same once the turn has gone on for too long. Only heartbeats are handled, and overtake the rest.
    pub fn put_off_peer_frame(&mut self, from: NodeId, lane: Lane, frame: &[u8]) {
        self.take_peer_frame(from, lane, frame, false);
    }

    /// Handles the next of what was put off, and returns whether there was any. Call it before reading more.
    pub fn handle_put_off_frame(&mut self) -> bool {
        let now = self.owner.shared.cx.now();
        self.ballots.drop_older(now, BALLOT_LASTS);
        let next = [self.put_off.pop(now, LATE), self.ballots.pop(now, LATE)];
        next.iter().flatten().for_each(|(waiting, _)| self.handle_unqueued(waiting.from, &waiting.frame));
        next.iter().any(Option::is_some)
    }

    fn take_peer_frame(&mut self, from: NodeId, lane: Lane, frame: &[u8], has_time: bool) {
        let cx = &mut self.owner.shared.cx;
        // A node that this relay's map has dropped may still have shards to hand over.
        if from == cx.id || from.relay != cx.id.relay && cx.federation.node(from).is_none() {
            return;
        }
        self.gateway.pulses.note_heard(cx, from);
        let now = cx.now();
        match lane {
            Lane::Bulk => self.bulk.push(now, from, frame),
            Lane::Live if has_time && self.live.is_empty() && cx.scheduler.has_credit(Class::Copies) => {
                let cost = self.handle_peer_messages(from, frame, now, true);
                self.owner.shared.cx.scheduler.charge(Class::Copies, cost);
            }
            Lane::Live => self.live.push(now, from, frame),
            Lane::Control | Lane::Sessions if has_time => self.handle_unqueued(from, frame),
            Lane::Sessions => self.put_off.push(now, from, frame),
            Lane::Control => {
                let mut unread = frame;
                while let Ok((message, rest)) = codec::decode_first::<PeerMessage>(unread) {
                    let bytes = &unread[..unread.len() - rest.len()];
                    unread = rest;
                    match message {
                        _ if message.is_heartbeat() => self.handle_unqueued(from, bytes),
                        PeerMessage::Epoch(it) if it.is_repeated_request() => {
                            self.ballots.push(now, from, bytes)
                        }
                        _ => self.put_off.push(now, from, bytes),
                    }
                }
            }
        }
    }

    fn handle_unqueued(&mut self, from: NodeId, frame: &[u8]) {
        let cost = self.handle_peer_messages(from, frame, self.owner.shared.cx.now(), true);
        self.owner.shared.cx.scheduler.charge_unqueued(cost);
    }

    /// The node has said that it is stopping. It counts as silent from now, and not only after a timeout.
    pub fn handle_peer_stopped(&mut self, node: NodeId) {
        let cx = &mut self.owner.shared.cx;
        cx.peers.note_stopped(node, cx.now());
        self.gateway.uplinks.handle_stopped(cx, node);
        self.gateway.restart_unlinked(cx);
    }

    /// Gives up on batches for now, as when one has waited too long.
    pub fn fall_behind(&mut self) {
        let cx = &mut self.owner.shared.cx;
        cx.ladder.note_dropped_batch(cx.clock.now, self.gateway.has_devices_to_shed());
        self.owner.fall_behind();
    }

    /// Returns what they cost.
    fn handle_peer_messages(
        &mut self,
        from: NodeId,
        mut frame: &[u8],
        read_at: Time,
        takes_batches: bool,
    ) -> usize {
        let mut cost = frame_cost(frame);
        while let Some(message) =
            codec::take_message(&mut frame, |unread| live::from_peer(unread, &mut self.owner.shared.cx.pool))
        {
            let cx = &mut self.owner.shared.cx;
            match message {
                Ok(PeerMessage::Down(frame)) => {
                    let mut messages = self.gateway.uplinks.accept(cx, from, frame);
                    self.gateway.handle_downs(cx, from, &mut messages);
                }
                Ok(PeerMessage::Unlinked { link }) => self.gateway.uplinks.handle_unlinked(cx, from, link),
                Ok(PeerMessage::AskDate { session, nonce }) => {
                    self.gateway.tell_date(cx, from, session, nonce)
                }
                Ok(PeerMessage::Date { session, dated }) if dated.relay == from.relay => {
                    self.gateway.pass_on_date(cx, session, dated)
                }
                Ok(PeerMessage::Watch) => self.gateway.pulses.handle_watch(from, cx.now()),
                Ok(PeerMessage::Pulse) => self.gateway.pulses.handle_pulse(from),
                Ok(PeerMessage::WatchFor(of)) => self.gateway.pulses.handle_watch_for(cx, from, of),
                Ok(PeerMessage::Lapse { of, lapse }) => self.gateway.pulses.handle_lapse(cx, from, of, lapse),
                Ok(PeerMessage::Admitted { token, user }) => {
                    admissions::handle_admitted(&mut self.owner.shared, &token, user)
                }
                Ok(PeerMessage::Unknown(_)) => cx.counters.unknown_messages += 1,
                Ok(PeerMessage::Batch(_)) if !takes_batches => continue,
                Ok(question) if Questions::price_of(&question).is_some() => {
                    self.questions.push(read_at, from, question);
                    continue;
                }
                Ok(message) => self.owner.handle_peer(from, message),
                Err(error) => tracing::warn!(?from, %error, "dropping the rest of a peer's frame"),
            }
            cost += MESSAGE_BYTES;
            self.gateway.restart_unlinked(&mut self.owner.shared.cx);
            if self.owner.shared.audiences.links.local.len() >= LOCAL_AT_ONCE {
                self.pass_down_locally();
            }
        }
        cost
    }

    /// Everything up to and including this ticket is durable.
    pub fn handle_synced(&mut self, ticket: Ticket) {
        self.beats.has_synced = true;
        self.owner.handle_synced(ticket);
    }

    pub fn handle_job_done(&mut self, done: JobDone) {
        match done.0 {
            Outcome::Admit(mut verdict) => {
                let shared = &mut self.owner.shared;
                verdict.identity = verdict.identity.and_then(|admitted| {
                    admissions::admit(shared, &admitted.token, admitted.user).map(|()| admitted)
                });
                self.gateway.handle_verdict(&mut shared.cx, verdict)
            }
            Outcome::Lookup(found) => self.owner.handle_found(found),
            Outcome::Epoch(done) => self.owner.run_epochs(|epochs, host| epochs.handle_job_done(host, *done)),
        }
    }

    /// Has attachments and versions kept in object storage. Call it before the first turn.
    pub fn use_bucket(&mut self, settings: BucketSettings) {
        self.owner.use_bucket(settings);
    }

    pub fn handle_bucket_done(&mut self, done: BucketDone) {
        self.owner.handle_bucket_done(done);
    }

    /// While set, new records are refused and the remaining room is kept for consensus.
    pub fn set_disk_nearly_full(&mut self, is_nearly_full: bool) {
        self.owner.set_disk_nearly_full(is_nearly_full);
    }

    /// Makes a write that changes nothing, so that even an idle node notices a disk that has stopped syncing.
    pub fn probe_disk(&mut self) {
        // The row is there only while the node is stopped.
        crate::rows::Table::Log.delete(&mut self.owner.shared.store, &[]);
    }

    /// What is free beyond what the node tries to keep so. It caps the budget for what trims have dropped.
    pub fn set_spare_disk(&mut self, bytes: u64) {
        self.owner.shared.set_spare_disk(bytes);
    }

    /// While set, devices are told to try again shortly and background repair waits.
    pub fn set_disk_behind(&mut self, is_behind: bool) {
        self.owner.set_disk_behind(is_behind);
    }

    /// While set, the owner takes not even epochs, and acts as if it were cut off.
    pub fn set_disk_overflowing(&mut self, is_overflowing: bool) {
        self.owner.set_disk_overflowing(is_overflowing);
    }

    /// Call it in each turn, after the reading.
    pub fn set_lag(&mut self, lag: Lag) {
        self.lag = lag;
    }

    /// Devices at these nodes are told to ask again for pages and directories, so that no trunk overflows.
    pub fn set_backed_up_gateways(&mut self, gateways: Vec<NodeId>) {
        self.owner.shared.audiences.links.backed_up = gateways;
    }

    /// The trunks to these nodes still hold what they were given, so no batch is sent to them twice.
    pub fn set_full_trunks(&mut self, peers: Vec<NodeId>) {
        self.owner.shared.cx.peers.full_trunks = peers;
    }

    /// Takes a newer charter, already verified, in which this node keeps its key. If that changes the node's
    /// shards, its next start must be given this charter or a later one.
    pub fn set_charter(&mut self, charter: Arc<Charter>) {
        let cx = &mut self.owner.shared.cx;
        let earlier = std::mem::replace(&mut cx.federation, Arc::new(charter.federation.clone()));
        cx.charter = charter;
        self.owner.handle_federation_changed(&earlier);
        let cx = &mut self.owner.shared.cx;
        self.gateway.uplinks.handle_filling(cx, cx.id, self.owner.moves.filling(cx));
        self.gateway.uplinks.handle_new_maps(cx, &earlier);
        self.gateway.restart_unlinked(cx);
        self.gateway.dismiss_unadmitted(cx);
        self.gateway.handle_new_charter(cx, earlier.edition());
    }

    /// A map that this node has signed as the next step of its operator's plan. Treat it like one that has arrived.
    pub fn poll_charter(&mut self) -> Option<Charter> {
        self.owner.moves.signed.take()
    }

    /// Those that the federation has on, as far as the core has been told.
    pub fn features(&self) -> Features {
        self.owner.shared.cx.federation.features
    }

    /// Those that the peer has named, while it answers.
    pub fn features_of(&self, node: NodeId) -> Features {
        let peer = self.owner.shared.cx.peers.get(node).filter(|peer| peer.is_up);
        peer.and_then(|peer| peer.release).map_or(Features::NONE, |release| release.features)
    }

    /// Shards that this node has given up, and keeps until their new owners have their records and votes.
    pub fn kept_shards(&self) -> Shards {
        self.owner.kept_shards()
    }

    /// Takes the operator's word that this disk has the relay's last votes for these shards.
    pub fn vouch(&mut self, shards: &Shards) {
        self.owner.vouch(shards);
    }

    /// Sends every device away, a few at a time, and takes no new ones.
    pub fn drain(&mut self) {
        self.gateway.is_draining = true;
    }

    /// Ends a clean shutdown, so that the next start continues this one's logs instead of adding new ones.
    /// The driver then only waits for the store to sync.
    pub fn stop(mut self) -> S {
        self.owner.stop();
        self.owner.shared.store
    }

    /// Runs timers, seals batches, commits the store and fills the output queue.
    pub fn end_turn(&mut self) {
        let now = self.owner.shared.cx.now();
        self.owner.shared.cx.scheduler.begin_turn(now - self.due);
        let (queued, Lag { oldest, last_turn }) = (self.live.wait(now), self.lag);
        let put_off = self.put_off.wait(now).max(self.ballots.wait(now));
        self.owner.shared.cx.unread_for = put_off;
        let stood = queued.max(put_off).max(now - self.due);
        // Or its own longer turns would keep it thrifty.
        let chosen = self.owner.shared.cx.limits.batch_spacing() * (self.turn_stretch() - 1);
        let met = (stood.max(oldest) + last_turn).saturating_sub(chosen);
        self.owner.shared.cx.ladder.note_turn(now, stood, met);
        self.take_in(now);
        self.owner.review_brake(queued);
        self.exchange_locally();
        self.gateway.tend_brake(&mut self.owner.shared.cx);
        self.gateway.start_sessions(&mut self.owner.shared.cx);
        self.exchange_locally();
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.beats.count(
                now,
                self.owner.take_batched_count(),
                self.owner.shared.cx.counters.records_copied,
            );
            self.climb(now);
            self.owner.tick(self.bulk.wait(now));
            self.exchange_locally();
            self.gateway.tick(&mut self.owner.shared.cx);
        }
        self.gateway.restart_unlinked(&mut self.owner.shared.cx);
        self.gateway.tend_bridges(&mut self.owner.shared.cx);
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP;
            self.owner.sweep();
            self.gateway.sweep(&mut self.owner.shared.cx);
        }
        self.owner.work();
        self.owner.shared.audiences.release_due(now);
        self.exchange_locally();
        self.owner.serve_bridges();
        self.pass_down_locally();
        self.gateway.pass_on_pages(&mut self.owner.shared.cx);
        let beat = self.beats.take(now, self.work(), self.spacing());
        self.owner.beat(beat);
        if beat.links {
            self.gateway.uplinks.flush(&mut self.owner.shared.cx);
        }
        self.exchange_locally();
        self.gateway.sessions.write_due(&mut self.owner.shared.cx);
        self.owner.shared.cx.flush_with_hurried(|lane| match lane {
            Lane::Control | Lane::Bulk => true,
            Lane::Live => beat.batches,
            Lane::Sessions => beat.links,
        });
        self.due = self.deadline().max(now);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let Shared { cx, jobs, .. } = &mut self.owner.shared;
        let outgoing = cx.outputs.pop_front()?;
        cx.scheduler.charge_unqueued(MESSAGE_BYTES);
        Some(match outgoing {
            Outgoing::Device { session, frame } => Output::Device { session, frame },
            Outgoing::Close { session } => Output::Close { session },
            Outgoing::Peer { to, lane, frame, haste } => Output::Peer { to, lane, frame, haste },
            Outgoing::GatewayJob => {
                let admission = self.gateway.jobs.pop_front().expect("queued with its place");
                Output::Job(Job(job::Work::Admit(admission)))
            }
            Outgoing::OwnerJob => jobs.pop().expect("queued with its place"),
        })
    }

    pub fn deadline(&self) -> Time {
        let beat = self.beats.deadline(self.work(), self.spacing());
        let now = self.owner.shared.cx.now();
        let has_frames =
            [&self.live, &self.bulk, &self.put_off, &self.ballots].iter().any(|intake| !intake.is_empty());
        let is_held = self.owner.shared.cx.scheduler.is_held(Class::Witnesses);
        let backlog = (has_frames || !self.questions.is_empty() && !is_held).then_some(now);
        let others = [
            beat,
            backlog,
            self.owner.deadline(),
            self.owner.shared.audiences.deadline(),
            self.gateway.deadline(now),
        ];
        others.into_iter().flatten().fold(self.next_tick, Time::min)
    }

    /// In the past if the node is quiet. Until then a driver may let arrivals gather for a moment between turns.
    pub fn next_beat(&self) -> Time {
        self.beats.next
    }

    /// For the driver's [`crate::Door`].
    pub fn connections_per_s(&self) -> door::Rates {
        let cx = &self.owner.shared.cx;
        let waiting = [self.owner.viewers_wait(cx.now()) / REQUESTS_PATIENCE, self.requests_strain(cx.now())];
        door::rates(cx.ladder.usual_strain(), waiting, self.gateway.sessions.len())
    }

    /// How many times as long as usual a driver should let arrivals gather.
    pub fn turn_stretch(&self) -> u32 {
        self.owner.shared.cx.ladder.turn_stretch()
    }

    pub fn status(&self) -> Status {
        let cx = &self.owner.shared.cx;
        let (to_devices, to_nodes) = (cx.to_devices.flows(), cx.to_nodes.flows());
        let device_releases = self.gateway.sessions.count_releases();
        Status {
            sessions: self.gateway.sessions.len(),
            device_releases,
            to_devices,
            to_nodes,
            ..self.owner.status()
        }
    }

    pub fn heaviest(&mut self) -> Heaviest {
        let cx = &mut self.owner.shared.cx;
        self.gateway.count_traffic(cx);
        Heaviest { users: cx.heavy_users.heaviest(), groups: cx.heavy_groups.heaviest() }
    }

    /// Ends these users' sessions, and admits no new ones. The driver keeps the list across restarts.
    pub fn set_blocked_users(&mut self, users: BTreeSet<UserId>) {
        self.gateway.set_blocked_users(&mut self.owner.shared.cx, users);
    }

    pub fn store_mut(&mut self) -> &mut S {
        &mut self.owner.shared.store
    }

    fn requests_strain(&self, now: Time) -> Duration {
        self.gateway.wait(now).max(self.owner.wait(now)) / REQUESTS_PATIENCE
    }

    fn climb(&mut self, now: Time) {
        let requests_strain = self.requests_strain(now);
        let Shared { cx, audiences, .. } = &mut self.owner.shared;
        // The queue that a crowd makes will pass. Devices that fled from it would make the same at the next relay.
        let is_refuge = self.gateway.has_refugees()
            && cx.ladder.rung() < Rung::Slow
            && cx.peers.iter().any(|(_, peer)| !peer.is_up || peer.health.room == 0);
        let others = cx.peers.strain_of_two().filter(|_| !is_refuge);
        cx.ladder.set_requests_strain(requests_strain);
        cx.ladder.set_detour(cx.peers.nearest_ready().map(|(distance, _)| distance).unwrap_or_default());
        cx.ladder.set_few_devices(!self.gateway.has_devices_to_shed());
        cx.ladder.tick(now, others);
        audiences.cursor_stretch = cx.ladder.cursor_stretch();
        let (rung, strain) = (cx.ladder.rung(), cx.ladder.usual_strain());
        match (std::mem::replace(&mut self.logged_rung, rung), rung) {
            (was, _) if was == rung => {}
            (was, _) if was < Rung::Slow && rung >= Rung::Slow => {
                tracing::warn!(?strain, "this node is slow; sending devices to other relays")
            }
            (was, _) if was >= Rung::Slow && rung < Rung::Slow => tracing::info!("taking devices again"),
            _ => tracing::debug!(?rung, ?strain, "changing what this node does without"),
        }
    }

    /// Handles the frames that have waited, as far as their shares of the turn go.
    fn take_in(&mut self, now: Time) {
        // Its viewers would wait for pulls, so a node that has some left is more patient.
        let patience = if self.owner.shared.cx.ladder.rung() == Rung::Slow { 2 * LATE } else { LATE };
        while self.owner.shared.cx.scheduler.has_credit(Class::Copies)
            && let Some((waiting, is_late)) = self.live.pop(now, patience)
        {
            // Pulling costs more than batches where many boards are in use, and saves no edit.
            let is_late = is_late && self.owner.shared.cx.peers.can_do_without_this_node();
            if is_late {
                self.fall_behind();
            }
            let cost = self.handle_peer_messages(waiting.from, &waiting.frame, waiting.read_at, !is_late);
            self.owner.shared.cx.scheduler.charge(Class::Copies, cost);
        }
        while self.owner.shared.cx.scheduler.has_credit(Class::Witnesses)
            && let Some((from, question)) = self.questions.pop(now)
        {
            let price = Questions::price_of(&question).expect("only questions wait there");
            self.owner.shared.cx.scheduler.charge(Class::Witnesses, price);
            self.owner.handle_peer(from, question);
        }
        while self.owner.shared.cx.scheduler.has_credit(Class::Storing)
            && let Some((waiting, _)) = self.bulk.pop(now, LATE)
        {
            let cost = self.handle_peer_messages(waiting.from, &waiting.frame, waiting.read_at, false);
            self.owner.shared.cx.scheduler.charge(Class::Storing, cost);
        }
    }

    fn spacing(&self) -> Spacing {
        let cx = &self.owner.shared.cx;
        let is_starved = cx.ladder.rung() == Rung::Starved;
        Spacing {
            usual: (cx.limits.batch_spacing() * cx.ladder.turn_stretch())
                .max(STARVED_BEAT * is_starved.into()),
            own: spacing_for(cx.health.wait()),
            peers: spacing_for(cx.peers.shared_wait(cx.now())).max(cx.peers.least_spacing()),
        }
    }

    fn work(&self) -> Work {
        let has_frames = |wanted| self.owner.shared.cx.frames.keys().any(|(_, lane)| *lane == wanted);
        let Work { batches, links, sync } = self.owner.work_for_beat();
        Work {
            batches: batches || has_frames(Lane::Live),
            links: links
                .max(self.gateway.uplinks.haste())
                .or(has_frames(Lane::Sessions).then_some(Haste::Hurried)),
            // Repair waits for no sync, but what it writes must not pile up until the next tick.
            sync: sync.or(has_frames(Lane::Bulk).then_some(Haste::Unhurried)),
        }
    }

    /// The gateway and the owner in this process talk as remote ones do, but through queues.
    fn exchange_locally(&mut self) {
        self.pass_down_locally();
        while !self.gateway.uplinks.local.is_empty() {
            self.owner.handle_ups(LinkNumber::LOCAL, &mut self.gateway.uplinks.local);
            self.pass_down_locally();
        }
    }

    fn pass_down_locally(&mut self) {
        let Shared { cx, audiences, .. } = &mut self.owner.shared;
        self.gateway.handle_downs(cx, cx.id, &mut audiences.links.local);
    }
}

/// Its records are hashed and stored, which takes more than passing them on.
fn frame_cost(frame: &[u8]) -> usize {
    2 * frame.len()
}

/// A batch costs each relay two signatures, a sync and some packets, whatever it carries. So a node whose work waits
/// is served sooner by fewer batches. In an overload each turn would have one, unless they are several waits apart.
fn spacing_for(wait: Duration) -> Duration {
    let overload = wait.saturating_sub(2 * WIDEST_SPACING);
    OVERLOADED_SPACING.min(WIDEST_SPACING.min(wait / 2) + 4 * overload)
}
