//! The main thread: takes the core's turns and carries out what it asks.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use mio::{Events, Poll, Token};
use tessellate_relay::{Boot, Haste, Lag, Node, NodeConfig, Output, Status};
use tessellate_storage::DiskStore;
use tessellate_wire::crypto::usage;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::peer::Lane;
use tessellate_wire::{Charter, Clock, Features, NodeId, RelaySet, Release, Shards, Time};

use crate::abridging::Abridging;
use crate::cluster::node_name;
use crate::devices::Devices;
use crate::devices::entrance::Entrance;
use crate::jobs::Jobs;
use crate::mailbox::{DiskSpace, Input, Inputs};
use crate::orders::Orders;
use crate::pace::Pace;
use crate::report::Effort;
use crate::timers::{ANNOUNCEMENT, GAUGE_EVERY, LONGEST_DRAIN, LONGEST_HANDLING, PROBE_EVERY};
use crate::trunk::{Arrival, Trunks};
use crate::watcher::{CERTIFICATE_EXPIRY, CLOCK_AHEAD_S, COMPACTION_BYTES, UNFLUSHED_BYTES};
use crate::{Home, Report, files, newest};

/// Every other token is a session's number.
pub const MAILBOX: Token = Token(usize::MAX - 1);
pub const TRUNKS: Token = Token(usize::MAX - 2);

const EVENTS_PER_TURN: usize = 2_048;
const INPUTS_PER_TURN: usize = 1_024;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Exit {
    Stop,
    StartOver,
}

pub struct Parts {
    pub home: Home,
    pub poll: Poll,
    pub inputs: Inputs,
    pub trunks: Trunks,
    pub jobs: Jobs,
    pub devices: Devices,
    pub entrance: Arc<Entrance>,
    pub orders: Arc<Orders>,
}

pub struct Driver {
    parts: Parts,
    core: Node<DiskStore>,
    abridging: Abridging,
    boot: Boot,
    run: u32,
    started: Instant,
    space: DiskSpace,
    pace: Pace,
    last_turn: Duration,
    has_unread_inputs: bool,
    leaving: Option<Leaving>,
    /// When the map dropped this node, if that was since its start.
    dropped_at: Option<Instant>,
    turns: u64,
    syncs: u64,
    busy: Duration,
    charter_checked_at: Instant,
    probed_at: Instant,
}

#[derive(Clone, Copy)]
struct Leaving {
    exit: Exit,
    /// From then on the node leaves as soon as its devices have.
    earliest: Instant,
    latest: Instant,
}

impl Driver {
    pub fn new(parts: Parts, store: DiskStore, boot: Boot, vouched: Option<Shards>) -> Driver {
        let (home, started) = (&parts.home, Instant::now());
        let config = NodeConfig {
            release: Release::own(),
            asked_of_devices: Features::required(),
            id: home.id,
            charter: home.charter.clone(),
            signer: home.signer.clone(),
            boot,
            limits: home.config.limits.clone(),
            seed: files::random(),
        };
        let mut core = Node::new(config, store, clock(started, started));
        parts.jobs.bucket_settings().into_iter().for_each(|settings| core.use_bucket(settings));
        if let Some(shards) = vouched {
            tracing::warn!(?shards, "taking the operator's word that this disk has the relay's last votes");
            core.vouch(&shards);
        }
        let shards = core.kept_shards();
        if !shards.is_empty() {
            tracing::info!(
                ?shards,
                "keeping these until their new owner has them; start it if it is not running"
            );
        }
        if home.info.is_none() {
            core.drain();
        }
        Driver {
            core,
            abridging: Abridging::default(),
            pace: Pace::new(Duration::from_micros(home.config.tuning.turn_us.into()), started),
            parts,
            boot,
            run: u32::from_le_bytes(files::random()),
            started,
            space: DiskSpace::default(),
            last_turn: Duration::ZERO,
            has_unread_inputs: true,
            leaving: None,
            dropped_at: None,
            turns: 0,
            syncs: 0,
            busy: Duration::ZERO,
            charter_checked_at: started,
            probed_at: started,
        }
    }

    pub fn run(mut self) -> io::Result<Exit> {
        self.parts.trunks.call_siblings(Instant::now());
        let mut events = Events::with_capacity(EVENTS_PER_TURN);
        let mut due = self.core.deadline();
        loop {
            match self.parts.poll.poll(&mut events, Some(self.wait(due))) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            let now = Instant::now();
            self.take_turn(now, &events);
            if let Some(exit) = self.exit() {
                self.parts.trunks.close(Instant::now(), exit == Exit::Stop);
                // Dropping the store waits for its last sync.
                drop(self.core.stop());
                return Ok(exit);
            }
            due = self.core.deadline();
            self.rest(now, due <= self.time(now));
        }
    }

    fn exit(&self) -> Option<Exit> {
        // It may be the only node that has the map.
        let farewell = if self.parts.devices.is_empty() { ANNOUNCEMENT } else { LONGEST_DRAIN };
        if self.parts.home.is_dropped()
            && self.core.kept_shards().is_empty()
            && self.dropped_at.is_none_or(|at| at.elapsed() >= farewell)
        {
            return Some(Exit::Stop);
        }
        let Leaving { exit, earliest, latest } = self.leaving?;
        (Instant::now() >= if self.parts.devices.is_empty() { earliest } else { latest }).then_some(exit)
    }

    /// Lets arrivals gather while the node is busy. Only the node's own threads can interrupt, mostly with a sync's end.
    fn rest(&mut self, last_turn: Instant, has_backlog: bool) {
        let beat = self.started + (self.core.next_beat() - Time(0));
        self.parts.inputs.rest(self.pace.next_turn(last_turn, beat, self.core.turn_stretch(), has_backlog));
    }

    fn time(&self, instant: Instant) -> Time {
        Time((instant - self.started).as_micros() as u64)
    }

    fn wait(&self, due: Time) -> Duration {
        if self.has_unread_inputs {
            return Duration::ZERO;
        }
        let now = Instant::now();
        let sockets = [self.parts.devices.deadline(now), self.parts.trunks.deadline()];
        let waits = sockets.into_iter().flatten().map(|deadline| deadline.saturating_duration_since(now));
        waits.fold(due - self.time(now), Duration::min)
    }

    fn take_turn(&mut self, now: Instant, events: &Events) {
        self.core.set_clock(clock(self.started, now));
        for event in events {
            match event.token() {
                MAILBOX => {}
                TRUNKS => self.parts.trunks.set_readable(),
                _ => self.parts.devices.handle_event(event, now),
            }
        }
        let is_backlogged = self.core.store_mut().is_backlogged();
        let is_overflowing = is_backlogged && self.core.store_mut().is_overflowing();
        self.core.set_disk_behind(is_backlogged);
        self.core.set_disk_overflowing(is_overflowing);
        let store = self.core.store_mut();
        UNFLUSHED_BYTES.store(store.unflushed_bytes() as u64, Ordering::Relaxed);
        COMPACTION_BYTES.store(store.compaction_bytes(), Ordering::Relaxed);
        self.parts.entrance.set_rates(self.core.connections_per_s());
        let devices_since = self.parts.devices.unread_since();
        self.parts.devices.begin_reading(now);
        let arrivals = [self.read_trunks(now), devices_since];
        let oldest = now - arrivals.into_iter().flatten().min().unwrap_or(now);
        let oldest = oldest.saturating_sub(self.pace.chosen_wait(self.core.turn_stretch()));
        self.core.set_lag(Lag { oldest, last_turn: self.last_turn });
        self.parts.devices.finish_reading(&mut self.core, now);
        self.end_turn(now);
    }

    fn end_turn(&mut self, now: Instant) {
        // Last, so that a sync which ended during the reads is answered in this turn.
        let inputs = self.parts.inputs.take(INPUTS_PER_TURN);
        self.has_unread_inputs = inputs.len() == INPUTS_PER_TURN;
        inputs.into_iter().for_each(|input| self.handle_input(now, input));
        if let Some(step) = self.core.poll_charter() {
            self.learn(now, &step);
        }
        if now >= self.probed_at + PROBE_EVERY {
            self.probed_at = now;
            self.core.probe_disk();
            self.parts.trunks.call_anyone_if_alone(now);
        }
        self.core.end_turn();
        self.carry_out(now);
        self.turns += 1;
        self.last_turn = now.elapsed();
        self.busy += self.last_turn;
        self.pace.note_turn(now, self.last_turn);
        if now >= self.charter_checked_at + GAUGE_EVERY {
            self.charter_checked_at = now;
            if !self.parts.home.is_charter_stored() && self.parts.home.store_charter().is_ok() {
                self.follow_charter(now);
            }
        }
    }

    /// Returns when the first packet arrived.
    fn read_trunks(&mut self, now: Instant) -> Option<Instant> {
        let has_time = || now.elapsed() < LONGEST_HANDLING;
        while self.core.handle_put_off_frame() && has_time() {}
        let mut charters = Vec::new();
        let first_arrival = self.parts.trunks.receive(|arrival| match arrival {
            Arrival::Frame(from, lane, frame) => match self.abridging.expand(from, frame) {
                frame if has_time() => self.core.handle_peer_frame(from, lane, frame),
                frame => self.core.put_off_peer_frame(from, lane, frame),
            },
            Arrival::Stopped(peer) => self.core.handle_peer_stopped(peer),
            Arrival::Order(call, order) => self.parts.orders.take(call, order),
            Arrival::Question(call, text) => {
                self.parts.orders.answer(call, &text, &self.parts.home.charter.federation)
            }
            Arrival::Charter(charter) => charters.push(charter),
        });
        charters.iter().for_each(|charter| self.learn(now, charter));
        first_arrival
    }

    /// Peers go first: they are furthest away, and devices may take thousands of writes.
    fn carry_out(&mut self, now: Instant) {
        while let Some(output) = self.core.poll_output() {
            match output {
                Output::Peer { to, lane, frame, haste } => {
                    let frame = match lane {
                        Lane::Live => self.abridging.abridge(to, self.core.features_of(to), frame, now),
                        _ => frame,
                    };
                    self.parts.trunks.send_with(now, to, lane, frame, haste)
                }
                Output::Job(job) => self.parts.jobs.submit(job),
                Output::Bucket(job) => self.parts.jobs.submit_to_bucket(job),
                Output::Device { session, frame } => self.parts.devices.send(session, frame),
                Output::Close { session } => self.parts.devices.close(session),
            }
        }
        while let Some((to, frame)) = self.abridging.poll_complaint() {
            self.parts.trunks.send_with(now, to, Lane::Live, frame, Haste::Hurried);
        }
        self.parts.trunks.flush(Instant::now());
        self.core.set_backed_up_gateways(self.parts.trunks.backed_up());
        self.core.set_full_trunks(self.parts.trunks.full());
        self.parts.devices.write(&mut self.core, now);
    }

    fn handle_input(&mut self, now: Instant, input: Input) {
        match input {
            Input::Device(accepted) => {
                self.parts.devices.insert(&mut self.core, self.parts.poll.registry(), accepted)
            }
            Input::DevicesRead => self.parts.devices.collect(&mut self.core, now),
            Input::Synced(ticket) => {
                self.syncs += 1;
                self.core.handle_synced(ticket)
            }
            Input::JobDone(done) => self.core.handle_job_done(*done),
            Input::BucketDone(done) => self.core.handle_bucket_done(*done),
            Input::DiskSpace(space) => {
                if space.is_nearly_full != self.space.is_nearly_full {
                    tracing::warn!(space.is_nearly_full, space.free_bytes, "free space crossed the reserve");
                    self.core.set_disk_nearly_full(space.is_nearly_full);
                }
                self.core.set_spare_disk(space.spare_bytes);
                self.space = space;
            }
            Input::Charter(charter) => self.learn(now, &charter),
            Input::CharterAt(map_version, charter, reply) => {
                let relay = self.parts.home.id.relay;
                if self.parts.home.charter.federation.operator(relay).map_version == map_version {
                    self.learn(now, &charter);
                }
                let maps = [&*charter, &self.parts.home.charter].map(|it| it.federation.operator(relay));
                _ = reply.send(maps[0] == maps[1]);
            }
            Input::Report(reply) => drop(reply.send(self.report(now))),
            Input::Home(reply) => drop(reply.send(self.parts.home.clone())),
            Input::Heaviest(reply) => drop(reply.send(self.core.heaviest())),
            Input::BlockedUsers(users) => self.core.set_blocked_users(users),
            Input::Answer(call, answer) => self.parts.trunks.answer_call(call, answer),
            Input::Stop => {
                let is_repeated = self.leaving.is_some_and(|leaving| leaving.exit == Exit::Stop);
                self.leave(Exit::Stop, now, if is_repeated { now } else { now + LONGEST_DRAIN });
            }
        }
    }

    fn learn(&mut self, now: Instant, offered: &Charter) {
        let home = &mut self.parts.home;
        if let Err(error) = home.charter.check_no_rival_map(offered) {
            tracing::error!("ignoring a map: {error}");
        }
        match home.learn(offered) {
            Ok(true) => {
                tracing::info!(edition = ?home.charter.federation.edition(), "the federation has changed")
            }
            Ok(false) => return,
            Err(error) => return tracing::warn!("refused a federation: {error:#}"),
        }
        if let Err(error) = home.store_charter() {
            tracing::error!("{error:#}; trying again every second");
        }
        newest::publish(&home.charter);
        self.parts.trunks.set_charter(now, home.charter.clone());
        self.parts.trunks.call_siblings(now);
        self.follow_charter(now);
    }

    fn follow_charter(&mut self, now: Instant) {
        let home = &self.parts.home;
        let exit = self.leaving.map_or(Exit::StartOver, |leaving| leaving.exit);
        let features = home.charter.federation.features;
        let is_routine = !home.has_new_key() && !home.has_new_shards() && !home.has_new_listing();
        if !home.is_charter_stored() && (!is_routine || features != self.core.features()) {
            // A new start would not know of it. Until then the node is like any that has yet to hear.
        } else if !Release::own().features.contains(features) {
            // It must not store or vote by the old rules. Its next start fails, and says why.
            self.leave(exit, now, now);
        } else if !home.has_new_key() && (home.info.is_some() || is_routine) {
            self.core.set_charter(home.charter.clone());
            if home.has_new_shards() {
                tracing::info!(shards = %home.charter.federation.shards_of(home.id), "this node's shards have changed");
            }
            if home.has_new_listing() {
                self.core.drain();
                self.dropped_at = Some(now);
            }
            self.parts.home.info = home.charter.federation.node(home.id).cloned();
        } else if home.has_new_key() && home.can_start_again() {
            // Peers refuse the old key, so nothing is saved here until the new one is in use. Its handshakes carry the news.
            self.leave(exit, now, now);
        } else if home.has_new_key() {
            self.leave(exit, now + ANNOUNCEMENT, now + LONGEST_DRAIN);
        } else if home.has_new_shards() {
            // The map has taken back a node that it had dropped, and that has sent its devices away.
            self.leave(exit, now, now);
        } else {
            // It may be the only node that has the map.
            self.leave(exit, now + ANNOUNCEMENT, now + LONGEST_DRAIN);
        }
    }

    fn leave(&mut self, exit: Exit, earliest: Instant, latest: Instant) {
        tracing::info!(then = ?exit, "sending devices elsewhere");
        self.core.drain();
        self.leaving = Some(Leaving { exit, earliest, latest });
    }

    fn report(&mut self, now: Instant) -> Report {
        let (home, mut core) = (&self.parts.home, self.core.status());
        core.bucket
            .iter_mut()
            .for_each(|bucket| bucket.keeps_versions = self.parts.jobs.bucket_keeps_versions());
        let federation = &home.charter.federation;
        Report {
            name: home.name(),
            id: home.id,
            pid: std::process::id(),
            run: self.run,
            release: Release::own(),
            shards: home.shards(),
            edition: federation.edition(),
            boot: match self.boot {
                Boot::Founding => "first".into(),
                boot => format!("{boot:?}").to_lowercase(),
            },
            uptime: now - self.started,
            is_draining: self.leaving.is_some() || home.info.is_none() || home.has_new_shards(),
            is_spare: home.is_spare,
            is_closed_to_devices: home.config.listen.devices.is_none(),
            is_closed_to_browsers: home.config.browsers.is_none(),
            unready_peers: unready_peers(home, &core).map(|peer| node_name(federation, peer)).collect(),
            lacks_majority: lacks_majority(home, &core),
            stored_bytes: self.core.store_mut().table_bytes(),
            flush_wait: self.core.store_mut().flush_wait(),
            index_runs: self.core.store_mut().index_runs() as u64,
            reads: self.core.store_mut().read_counts(),
            disk_free_bytes: self.space.free_bytes,
            disk_headroom_bytes: self.space.headroom_bytes,
            disk_total_bytes: self.space.total_bytes,
            certificate_expires_unix_s: *CERTIFICATE_EXPIRY.lock().expect("nothing panics under this lock"),
            is_disk_nearly_full: self.space.is_nearly_full,
            turned_away: self.parts.entrance.turned_away(),
            turns: self.turns,
            busy: self.busy,
            effort: Effort {
                sockets: self.parts.devices.calls,
                syncs: self.syncs,
                signatures_made: usage::signatures_made(),
                signatures_checked: usage::signatures_checked(),
            },
            peer_names: core.peers.iter().map(|peer| node_name(federation, peer.node)).collect(),
            trunks: self.parts.trunks.report(),
            core,
            as_sent: Default::default(),
        }
    }
}

fn lacks_majority(home: &Home, status: &Status) -> bool {
    let voters = status.peers.iter().filter(|peer| peer.is_up && peer.can_vote);
    let shares: Vec<_> = voters.filter_map(|peer| home.charter.federation.node(peer.node)).collect();
    home.shards()
        .iter()
        .any(|shard| 1 + shares.iter().filter(|node| node.shards.contains(&shard)).count() < MAJORITY)
}

fn unready_peers(home: &Home, status: &Status) -> impl Iterator<Item = NodeId> {
    let own = home.shards();
    let co_owners = home
        .charter
        .federation
        .nodes()
        .filter(move |(id, node)| id.relay != home.id.relay && own.overlaps(&node.shards));
    // One relay's failed bucket leaves three that serve every blob, and holds up nobody.
    let lacking: RelaySet = status.peers.iter().filter(|it| it.lacks_blobs).map(|it| it.node.relay).collect();
    co_owners.map(|(id, _)| id).filter(move |id| {
        let mut serving = status.peers.iter().filter(|peer| !peer.lacks_blobs || lacking.len() == 1);
        !serving.any(|peer| peer.node == *id && peer.is_up && peer.can_vote && peer.is_level)
    })
}

fn clock(started: Instant, now: Instant) -> Clock {
    let unix_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs());
    let unix_s = unix_s.saturating_add_signed(CLOCK_AHEAD_S.load(Ordering::Relaxed));
    Clock { now: Time((now - started).as_micros() as u64), unix_s }
}
