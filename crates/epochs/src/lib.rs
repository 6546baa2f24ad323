//! The relay as an acceptor: it pools intents, votes on commits, and keeps and serves certificates.
//!
//! An idle group is only [`rows`]. Anything that happens to a group makes it [`busy`] for a few seconds.
//!
//! The door is [`Epochs`]. It reaches the clock, the disk and the network only through its [`Host`].

mod acceptor_row;
mod assenting;
mod briefing;
mod busy;
mod chapters;
mod checkpoints;
mod clearance;
mod custody;
mod difference;
mod doubts;
mod early;
mod finishing;
mod gathering;
mod horizon;
mod host;
mod inheriting;
mod inquiry;
mod job;
mod lapsing;
mod learning;
mod load;
mod memory;
mod merging;
mod pages;
mod places;
mod pool;
mod purges;
pub mod rehearsals;
mod repeats;
mod rows;
pub mod seatings;
mod serving;
mod state_rows;
mod suspension;
mod sweep;
pub mod timers;
mod turns;
mod voting;
mod welcomes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use acceptor_row::AcceptorRow;
use briefing::Briefing;
use busy::{Busy, Group};
pub use horizon::drop_welcomes_if_deleted;
pub use host::{Caller, Host};
use inheriting::Inheriting;
pub use job::{Job, JobDone};
pub use learning::FEW_EPOCHS;
use load::Load;
use memory::Memory;
pub use memory::holds_shards;
use pages::PageBudgets;
pub use purges::is_purged;
use serde::{Deserialize, Serialize};
use sweep::{Page, Sweep};
use tessellate_group::{Assumption, Intent, IntentId};
use tessellate_wire::epoch::{EpochPeerMessage, EpochReply, EpochRequest, Findings, Footing, Report};
use tessellate_wire::peer::{DirectoryCheck, Finding};
use tessellate_wire::record::Authored;
use tessellate_wire::{DeviceId, GroupId, Map, NodeId, Refusal, RelayId, RelaySet, Shards, Time, UserId};
pub use timers::LONG_SILENCE;
use voting::Via;

use tessellate_relay_base::Boot;
use tessellate_relay_base::Histogram;

/// Beyond this many busy groups, a question about one more is not passed on to the peers.
const MAX_PROBED_GROUPS: usize = 50_000;

pub struct Epochs {
    memory: Memory,
    pub briefing: Briefing,
    sweep: Sweep,
    /// By keeper.
    inheriting: BTreeMap<NodeId, Inheriting>,
    load: Load,
    budgets: PageBudgets,
    busy: Map<GroupId, Box<Busy>>,
    kept_rosters: state_rows::KeptRosters,
    timers: BTreeSet<(Time, GroupId)>,
    learned: VecDeque<Learned>,
    suspended: VecDeque<GroupId>,
    questions: VecDeque<(RelayId, DirectoryCheck, Vec<Assumption>)>,
    dropped: u64,
    pub time_to_commit: Histogram,
}

/// The little that the edit path needs of a group. The node caches it beside the board's logs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub epoch: u64,
    /// The newest epoch that took the right to read or write from any device, or zero.
    pub last_revocation: u64,
    /// How many devices may write.
    pub writers: u32,
    pub is_deleted: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    None,
    Read,
    Write,
}

/// This node now holds the certificate of an epoch. Reported once for each epoch that it does not skip, in order.
#[derive(Debug)]
pub struct Learned {
    pub group: GroupId,
    pub standing: Standing,
    /// The first epoch since the last report that took rights away.
    pub revoked_in: Option<u64>,
    /// The first that may have added a user.
    pub added_in: Option<u64>,
    /// The users that it has added, each with its adder if that has put it under an embargo.
    pub admitted: Vec<(UserId, Option<DeviceId>)>,
    /// It came without its Welcome.
    pub lacks_welcome: bool,
    pub purged: Vec<tessellate_wire::BoardId>,
}

impl Epochs {
    pub fn new(host: &mut impl Host, boot: Boot) -> Epochs {
        let memory = Memory::open(host, boot);
        let mut epochs = Epochs {
            sweep: Sweep::new(host, &memory),
            memory,
            briefing: Briefing::default(),
            inheriting: BTreeMap::new(),
            load: Load::default(),
            budgets: PageBudgets::default(),
            busy: Map::default(),
            kept_rosters: Default::default(),
            timers: BTreeSet::new(),
            learned: VecDeque::new(),
            suspended: VecDeque::new(),
            questions: VecDeque::new(),
            dropped: 0,
            time_to_commit: Histogram::default(),
        };
        epochs.resume(host, &Shards::all());
        epochs
    }

    /// Takes up what the rows show to be unfinished in these shards.
    pub fn resume(&mut self, host: &mut impl Host, shards: &Shards) {
        let is_wanted = |group: &GroupId| shards.contains(&group.shard().0);
        let withheld = rows::WITHHELD.across_groups(host.store(), &[], usize::MAX);
        for (group, first) in withheld.into_iter().filter(|(group, _)| is_wanted(group)) {
            self.visit_lazily(host, group, |group| group.resume_withholding(first));
        }
        for group in acceptor_row::open_votes(host.store()).into_iter().filter(is_wanted) {
            self.visit_lazily(host, group, |_| {});
        }
    }

    /// Leaves only the rows of these shards, as a restart would.
    pub fn unload(&mut self, shards: &Shards) {
        self.busy.retain(|group, _| !shards.contains(&group.shard().0));
        self.timers.retain(|(_, group)| !shards.contains(&group.shard().0));
        self.inheriting.retain(|_, inheriting| !inheriting.shards.overlaps(shards));
    }

    /// Whether the group's rows are in memory.
    pub fn is_busy(&self, group: GroupId) -> bool {
        self.busy.contains_key(&group)
    }

    /// `None` for a group that this node does not know. One small read; caches nothing.
    pub fn standing(&self, host: &mut impl Host, group: GroupId) -> Option<Standing> {
        rows::STANDING.get(host.store(), group, &())
    }

    /// In the newest epoch that this node holds. One small read; never loads MLS state.
    pub fn access(&self, host: &mut impl Host, group: GroupId, device: DeviceId) -> Access {
        match rows::SEATS.get(host.store(), group, &device).map(|seat| seat.access) {
            Some(tessellate_group::Access::Write) => Access::Write,
            Some(tessellate_group::Access::Read) => Access::Read,
            _ => Access::None,
        }
    }

    /// Whether [`Epochs::access`] can be trusted to admit a reader. A disk that is old has forgotten removals,
    /// so after a doubtful start the peers are asked first.
    pub fn knows_readers(&mut self, host: &mut impl Host, group: GroupId) -> bool {
        if self.memory.is_whole() || self.memory.followed.contains(&group.shard().0) {
            return true;
        }
        let row = AcceptorRow::read(host.store(), group);
        let has_room = self.busy.len() < MAX_PROBED_GROUPS || self.busy.contains_key(&group);
        self.memory.has_recovered(group, &row)
            || has_room
                && self.visit_lazily(host, group, |group| {
                    group.merging.is_wanted = true;
                    group.knows_readers()
                })
    }

    /// See [`briefing`]. `heard` are the relays that this node hears.
    pub fn is_briefed_on(&mut self, host: &mut impl Host, group: GroupId, heard: RelaySet) -> bool {
        let remembers = |relay: &RelayId| {
            !self.memory.forgetful.contains(&host.federation().owner(*relay, group.shard()))
        };
        let able = heard.iter().filter(remembers).collect();
        self.briefing.is_briefed_on(host, group, able)
    }

    /// Whether the device has lost the right to write since `epoch`, even if it has it again.
    pub fn has_lost_right_since(
        &self,
        host: &mut impl Host,
        group: GroupId,
        device: DeviceId,
        epoch: u64,
    ) -> bool {
        self.lost_right_in(host, group, device).is_some_and(|lost_in| lost_in > epoch)
    }

    /// The last epoch in which the device lost the right to write.
    pub fn lost_right_in(&self, host: &mut impl Host, group: GroupId, device: DeviceId) -> Option<u64> {
        rows::LOSSES.get(host.store(), group, &device)
    }

    /// Whether the device is or ever was in the group.
    pub fn was_seated(&self, host: &mut impl Host, group: GroupId, device: DeviceId) -> bool {
        rows::SEATS.get(host.store(), group, &device).is_some()
    }

    /// The first `limit` groups known here whose id is at least `from`, in order.
    pub fn groups(&self, host: &mut impl Host, from: &[u8], limit: usize) -> Vec<GroupId> {
        rows::STANDING.across_groups(host.store(), from, limit).into_iter().map(|(group, _)| group).collect()
    }

    pub fn handle_request(
        &mut self,
        host: &mut impl Host,
        caller: Caller,
        group: GroupId,
        request: EpochRequest,
    ) {
        self.visit(host, group, |group| group.handle_request(caller, request));
    }

    pub fn handle_peer(&mut self, host: &mut impl Host, from: NodeId, message: EpochPeerMessage) {
        use EpochPeerMessage as Message;
        match message {
            Message::Create(value) => {
                self.visit(host, GroupId(value.hash().0), |group| group.handle_create(from, value));
            }
            Message::Prepare { group, prepare } => {
                self.visit(host, group, |group| group.handle_prepare(from, prepare, Via::Proposer))
            }
            Message::Inquire { group, prepare } => {
                self.visit(host, group, |group| group.handle_inquiry(from, prepare))
            }
            Message::Promise { promise, mark, values } => {
                self.visit(host, promise.statement.group, |group| {
                    group.handle_promise(from, promise, mark, values)
                });
            }
            Message::Accept { accept, value } => {
                self.visit(host, accept.proposal.choice.group, |group| {
                    group.handle_accept(from, accept, value)
                });
            }
            Message::Assents { group, assents } => {
                self.visit(host, group, |group| group.handle_assents(from, assents))
            }
            Message::AskAssents(accept) => {
                self.visit(host, accept.proposal.choice.group, |group| group.handle_ask_assents(from, accept))
            }
            Message::Finish { vote, prepare } => {
                self.visit(host, vote.choice.group, |group| group.handle_finish(from, &vote, prepare))
            }
            Message::Suspended { group, value } => {
                self.visit(host, group, |group| group.suspension.note_peer(from.relay, value))
            }
            Message::Vote(vote) => {
                self.visit(host, vote.statement.choice.group, |group| group.handle_vote(from, vote))
            }
            Message::Checked { group, value, finding } => {
                self.visit(host, group, |group| group.clearance.note_verdict(from.relay, value, finding))
            }
            Message::Holds { group, epoch, value, hears } => {
                if from != host.id() {
                    self.briefing.note_holder(from.relay, group, epoch);
                }
                self.visit(host, group, |group| group.handle_holds(from, epoch, value, hears));
            }
            Message::Vacated { group, ballot } => {
                self.visit(host, group, |group| group.handle_vacated(from, ballot))
            }
            Message::Wanted(group) => self.visit(host, group, |group| group.handle_wanted()),
            Message::Fetch { group, from: first } => self.budgets.answer_peer(host, from, group, first),
            Message::Epochs { group, epochs, newest } => {
                self.visit(host, group, |group| group.handle_epochs(from, epochs, newest));
            }
            Message::Checkpoint(epoch) => self
                .visit(host, epoch.certificate.choice.group, |group| group.handle_checkpoint(from, *epoch)),
            Message::FetchChapters { group, newest } => self.budgets.send_chapters(host, from, group, newest),
            Message::Chapters { group, page } => self.visit(host, group, |group| group.handle_chapters(page)),
            Message::AskTrimmed { group, session, unseated } => {
                if let Some(notice) = horizon::notice(host, group, unseated) {
                    host.send(from, Message::Trimmed { session, notice });
                }
            }
            Message::Trimmed { session, notice } => {
                host.reply(session, notice.statement.group, EpochReply::Trimmed { notice, checkpoint: None })
            }
            Message::Fork(evidence) => {
                self.visit(host, evidence[0].choice.group, |group| group.handle_fork(evidence))
            }
            Message::Recover { announcement, subject } => {
                self.memory.answer(host, from, &announcement, subject)
            }
            Message::Outdated(known) => self.memory.absorb(host, &known),
            Message::Report(report) => self.handle_report(host, from, Footing::Intact, report),
            Message::Gathered { footing, report } => self.handle_report(host, from, footing, *report),
            Message::Unrestored { nonce } => {
                if self.memory.attempt() == Some(nonce) && !self.memory.is_whole() {
                    self.memory.doubts.sure.insert(from.relay);
                }
            }
            Message::AskPast if from.relay == host.id().relay => {
                host.send_when_synced(from, Message::Past(Box::new(self.memory.past())))
            }
            Message::Past(past) if from.relay == host.id().relay => self.memory.handle_past(from, *past),
            Message::AskKept(subject) if from.relay == host.id().relay => {
                self.memory.answer_heir(host, from, subject)
            }
            Message::Kept { known, findings } if self.inheriting.contains_key(&from) => {
                self.memory.absorb(host, &known);
                self.handle_kept(host, from, findings);
            }
            Message::AskKept(_) | Message::Kept { .. } | Message::AskPast | Message::Past(_) => {}
        }
        self.sweep.follow(host, &self.memory);
    }

    /// When the node was last restored, or rebooted together with the other relays, which looks the same.
    pub fn restored_unix_s(&self) -> Option<u64> {
        self.memory.doubts.restored_unix_s()
    }

    /// Like that, but also for a node that has been filled by such relays, and `unix_s` while it cannot tell yet.
    pub fn last_unsure_s(&self, unix_s: u64) -> Option<u64> {
        self.memory.doubts.last_unsure_s(unix_s)
    }

    fn handle_report(&mut self, host: &mut impl Host, from: NodeId, footing: Footing, report: Report) {
        if !self.memory.trusts(host, from, &report) {
            return;
        }
        match report.findings {
            Findings::Group { group, state, values } => {
                self.visit(host, group, |group| group.handle_report(from, footing, state, values));
            }
            Findings::Page { from: first, through, groups } => {
                self.sweep.handle_page(
                    host,
                    &self.memory,
                    first,
                    Page { peer: from, footing, through, groups },
                );
            }
            Findings::Nothing => {}
        }
    }

    /// Whether to store an intent that a device submits. Its author need not be a member yet.
    pub fn admit_intent(
        &mut self,
        host: &mut impl Host,
        caller: Caller,
        group: GroupId,
        record: &Authored,
    ) -> Result<(), Refusal> {
        self.visit_lazily(host, group, |group| group.admit_intent(caller, record))
    }

    /// Whether the intent that was just admitted will join the pool, which lacks it.
    pub fn has_admitted_new(&self, group: GroupId) -> bool {
        self.busy.get(&group).is_some_and(|busy| busy.pool.has_admitted_new())
    }

    /// A record was added to the group's `Intents` topic, from a device or from a peer.
    pub fn handle_intent(&mut self, host: &mut impl Host, group: GroupId, record: &Authored) {
        self.visit_lazily(host, group, |group| group.handle_intent(record));
    }

    /// Whether an intent's record is in the pool. One small read.
    pub fn is_waiting(&self, host: &mut impl Host, group: GroupId, record: &Authored) -> bool {
        rows::INTENTS.get(host.store(), group, &IntentId::of(&record.header, record.body)).is_some()
    }

    pub fn is_pooled(&self, host: &mut impl Host, intent: &Intent) -> bool {
        rows::INTENTS.get(host.store(), intent.group(), &intent.id()).is_some()
    }

    /// A device subscribed to the board, or joined its waiting list.
    pub fn handle_subscribed(&mut self, host: &mut impl Host, caller: Caller, group: GroupId) {
        if let Some(busy) = self.busy.get_mut(&group) {
            busy.audience.under_way.forget(caller.session);
        }
        if rows::ATTENTION.get(host.store(), group, &()).is_some() {
            self.visit_lazily(host, group, |group| group.tell_of_fork(caller.session));
        }
    }

    /// A peer holds this epoch, which is newer than ours: fetch it. `None` asks every peer what it holds.
    pub fn catch_up(&mut self, host: &mut impl Host, group: GroupId, from: Option<(NodeId, u64)>) {
        match from {
            Some((peer, epoch)) => {
                self.visit(host, group, |group| group.expect(peer, epoch.saturating_add(1)))
            }
            None if self.busy.len() < MAX_PROBED_GROUPS => self.visit(host, group, |group| group.probe()),
            None => {}
        }
    }

    /// Like [`Epochs::catch_up`], but nothing is done or learned before the end of the node's turn.
    pub fn expect_soon(&mut self, host: &mut impl Host, group: GroupId, peer: NodeId, epoch: u64) {
        self.visit_lazily(host, group, |group| group.expect(peer, epoch.saturating_add(1)));
    }

    pub fn handle_job_done(&mut self, host: &mut impl Host, done: JobDone) {
        self.load.note_finished(host.clock().now - done.started_at);
        // Otherwise the group has been unloaded since.
        if self
            .busy
            .get(&done.group)
            .is_some_and(|busy| busy.learner.is_working && busy.loaded_at <= done.started_at)
        {
            self.visit(host, done.group, |group| group.handle_job_done(done));
        }
    }

    /// Call after [`Host::federation`] has changed. The node recovers any shards that it gains.
    pub fn set_federation(&mut self, host: &mut impl Host) {
        self.memory.follow_shard_map(host);
        self.sweep.follow(host, &self.memory);
    }

    pub fn handle_timeout(&mut self, host: &mut impl Host) {
        let now = host.clock().now;
        for group in self.sweep.step(host, &mut self.memory) {
            self.visit(host, group, |group| group.merging.is_wanted = true);
        }
        let due: Vec<GroupId> =
            self.timers.iter().take_while(|(at, _)| *at <= now).map(|(_, id)| *id).collect();
        for group in due {
            self.with_group(host, group, |group| group.tend());
        }
        let job_time = self.load.job_time();
        self.load.places.review(now, || host.owners_wait().max(job_time));
        while let Some(group) = self.load.places.grant(now) {
            self.visit(host, group, |_| {});
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let first = self.timers.first().map(|(at, _)| *at);
        [first, self.sweep.deadline(), self.load.places.deadline()].into_iter().flatten().min()
    }

    /// The node drains this after every other call, before it takes another record.
    pub fn poll_learned(&mut self) -> Option<Learned> {
        self.learned.pop_front()
    }

    /// What a proposal assumes about one user. The node asks that relay's directory, and may get no answer.
    pub fn poll_question(&mut self) -> Option<(RelayId, DirectoryCheck, Vec<Assumption>)> {
        self.questions.pop_front()
    }

    pub fn handle_answer(
        &mut self,
        host: &mut impl Host,
        from: RelayId,
        check: DirectoryCheck,
        finding: Finding,
    ) {
        if self.busy.contains_key(&check.group) {
            self.visit_lazily(host, check.group, |group| group.handle_directory_answer(from, check, finding));
        }
    }

    /// False from a start on an unproven disk until three peers have recorded the new incarnation.
    pub fn can_vote(&self) -> bool {
        self.memory.is_whole() || self.sweep.has_quorum()
    }

    /// Whether too few relays answer for some of the groups that are left to recover.
    pub fn is_recovery_stalled(&self, now: Time) -> bool {
        self.sweep.is_stalled(now)
    }

    /// Whether every group has been recovered, used or not.
    pub fn is_recovered(&self) -> bool {
        self.memory.is_whole()
    }

    /// How many old epochs have been deleted since the node started.
    pub fn epochs_dropped(&self) -> u64 {
        self.dropped
    }

    /// How many groups take up memory.
    pub fn busy_groups(&self) -> usize {
        self.busy.len()
    }

    fn visit<H: Host>(&mut self, host: &mut H, id: GroupId, act: impl FnOnce(&mut Group<H>)) {
        self.with_group(host, id, |group| {
            group.touch();
            act(group);
            group.tend();
        });
    }

    /// Leaves the consequences to the end of the node's turn, so that a batch of intents makes one prompt.
    fn visit_lazily<H: Host, R>(
        &mut self,
        host: &mut H,
        id: GroupId,
        act: impl FnOnce(&mut Group<H>) -> R,
    ) -> R {
        self.with_group(host, id, |group| {
            group.touch();
            group.wake_at = Some(group.now);
            act(group)
        })
    }

    fn with_group<H: Host, R>(
        &mut self,
        host: &mut H,
        id: GroupId,
        act: impl FnOnce(&mut Group<H>) -> R,
    ) -> R {
        let mut busy = self.busy.remove(&id).unwrap_or_else(|| Box::new(Busy::load(host, id)));
        if let Some(at) = busy.wake_at {
            self.timers.remove(&(at, id));
        }
        let now = host.clock().now;
        let mut group = Group {
            host,
            id,
            now,
            memory: &self.memory,
            load: &mut self.load,
            budgets: &mut self.budgets,
            learned: &mut self.learned,
            dropped: &mut self.dropped,
            time_to_commit: &mut self.time_to_commit,
            busy: &mut busy,
        };
        let result = act(&mut group);
        if group.merging.is_wanted && group.is_recovered() {
            self.sweep.handle_recovered(id, now);
        }
        let (merged, is_recovered) = (group.merging.inherited_from.take(), group.is_recovered());
        for (_, inheriting) in
            self.inheriting.iter_mut().filter(|(keeper, _)| is_recovered || merged == Some(**keeper))
        {
            inheriting.handle_merged(host, id);
        }
        self.suspended.extend(std::mem::take(&mut busy.suspension.is_new).then_some(id));
        self.questions.extend(busy.clearance.questions.drain(..));
        self.timers.extend(busy.wake_at.map(|at| (at, id)));
        if busy.wake_at.is_some() || busy.awaits_place {
            self.busy.insert(id, busy);
        } else if self.busy.is_empty() {
            self.busy.shrink_to_fit();
        }
        result
    }
}
