//! The device's turns at folding a group's waiting intents into commits.
//!
//! A relay gives the turn to one member at a time. That only keeps proposers from duelling: what is
//! chosen is safe under Paxos whoever proposes.

use tessellate_consensus::{Proposer, Step};
use tessellate_group::{
    Action, EpochValue, Error, Intent, IntentId, KeyPackage, MAX_INTENTS_PER_EPOCH, Member, Progress, Roster,
    Transition,
};
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::device::Request;
use tessellate_wire::epoch::{Accept, Choice, Claim, EpochRequest, Promise, RoundMark, Value};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::limits::{MAX_FRAME_BYTES, MAX_VALUE_BYTES};
use tessellate_wire::log::Records;
use tessellate_wire::parts::ONE_FLIGHT_BYTES;
use tessellate_wire::{DeviceId, Features, Federation, GroupId, Hash, SecretKey, Set, StreamId, Time};

use super::checkpoint::is_checkpoint_due;
use super::replica::Replica;
use super::upkeep::WIDE_GAP_KEYS;
use super::vetting::{Verdict, Vetting};
use super::{Context, Group, ask};
use crate::lookups::Lookups;
use crate::timers::{REHEARSAL_DELAY, SLOWEST_COMMIT, TIME_PER_BYTE, VOTES_WITHIN};
use crate::{Host, Status};

/// The relay prompts again with any that are dropped here.
const MAX_PROMPTED_INTENTS: usize = 4 * MAX_INTENTS_PER_EPOCH;

/// Losing one race is normal. This many in one epoch suggest that the relay is cut off or lying.
const FAILED_TURNS_PER_RELAY: u32 = 3;
/// A turn that asks this often for promises has not lost a race, and fails twice over.
const STALLED_PREPARES: u32 = 3;

/// In a larger group an epoch is dear and changes come in bursts, which the wait for promises gathers into fewer epochs.
const MAX_USERS_FOR_EARLY: usize = 32;

/// A checkpoint that is larger would leave its Welcome no room in a frame.
const MAX_CHECKPOINT_BYTES: usize = MAX_FRAME_BYTES / 8 * 7;

/// What the next commit is to be. The packages are other seats' last-resort ones.
#[derive(Clone, Copy)]
pub(super) enum Style<'a> {
    Plain,
    Reset(&'a [KeyPackage]),
    /// A plain commit if that fails.
    Checkpoint(&'a [KeyPackage]),
}

pub(super) struct Committer {
    group: GroupId,
    key: SecretKey,
    /// Outlives a turn, so that the next one can skip phase 1.
    proposer: Option<Box<Proposer>>,
    turn: Option<Turn>,
    /// The device's latest value, with its slot.
    offered: Option<(u64, Value)>,
    /// The intents that it was built from.
    offered_intents: Set<IntentId>,
    /// Its committer can enter a checkpoint only from the epoch before, and so must not lose that one.
    may_offer_checkpoint: bool,
    /// Phase 2, held back until the member has been stored.
    unsent: Option<Accept>,
    /// The proposal last sent with its value in this turn, and when that upload may be repeated.
    uploaded: Option<(Choice, Time)>,
    /// The last slot with a proposal from here, and when the first was sent.
    proposed: (u64, Time),
    /// An epoch, and the turns in it that ended with the work undone.
    failures: (u64, u32),
    /// The last epoch in which a relay was given time for slow disks.
    excused_in: Option<u64>,
    pub vetting: Vetting,
}

#[derive(Default)]
struct Turn {
    /// The relay's epoch, which the member must reach first.
    epoch: u64,
    intents: Vec<Intent>,
    known: Set<IntentId>,
    /// An intent was left for another member.
    has_skipped: bool,
    prepares: u32,
    rehearse_at: Option<Time>,
}

impl Turn {
    /// Relays of release 0.7 ignore one, and with three in reach it would need a second try. A large one gains little.
    fn is_worth_an_early_proposal(&self, host: &dyn Host, member: &Member) -> bool {
        host.federation().features.contains(Features::TEAMS)
            && host.reachable().len() > MAJORITY
            && member.roster().users().nth(MAX_USERS_FOR_EARLY).is_none()
            && self.intents.iter().map(|intent| intent.record().len()).sum::<usize>() <= ONE_FLIGHT_BYTES / 2
    }
}

impl Committer {
    pub fn new(group: GroupId, key: SecretKey) -> Committer {
        Committer {
            group,
            key,
            proposer: None,
            turn: None,
            offered: None,
            offered_intents: Set::default(),
            may_offer_checkpoint: false,
            unsent: None,
            uploaded: None,
            proposed: (0, Time(0)),
            failures: (0, 0),
            excused_in: None,
            vetting: Vetting::default(),
        }
    }

    pub fn seat(&self) -> DeviceId {
        DeviceId(self.key.public().0)
    }

    /// False for the value of a copy of the device.
    pub fn has_offered(&self, value: Hash) -> bool {
        self.offered.as_ref().is_some_and(|(_, offered)| offered.hash() == value)
    }

    /// Relays hold back their votes for the value. Another one takes a new ballot, as at the start of a turn.
    pub fn handle_doubt(&mut self, host: &dyn Host, value: Hash) {
        if self.has_offered(value) {
            self.vetting.handle_doubt();
            self.withdraw_offer(host);
        }
    }

    fn withdraw_offer(&mut self, host: &dyn Host) {
        (self.offered, self.unsent) = (None, None);
        let proposer = self.proposer.as_mut().filter(|proposer| proposer.is_active());
        proposer.into_iter().for_each(|proposer| proposer.begin(host.federation(), Claim::ZERO));
    }

    /// An intent that needs a cell without a majority waits alone. Returns when to look for one again.
    fn review_offer(&mut self, host: &dyn Host, roster: &Roster, lookups: &Lookups) -> Option<Time> {
        let is_out = self.uploaded.is_some() && self.offered.as_ref()?.0 > roster.epoch();
        let (intents, seat) = (&self.turn.as_ref().filter(|_| is_out)?.intents, self.seat());
        let offered = || intents.iter().filter(|intent| self.offered_intents.contains(&intent.id()));
        let again_at = self.vetting.note_proposed(roster, offered(), host.clock().now);
        if offered().any(|intent| self.vetting.is_out_of_reach(intent, lookups))
            && intents.iter().any(|intent| self.vetting.verdict(roster, intent, seat) == Verdict::Commit)
        {
            self.withdraw_offer(host);
        }
        again_at
    }

    pub fn has_turn(&self) -> bool {
        self.turn.is_some()
    }

    pub fn stop(&mut self) {
        (self.turn, self.unsent, self.uploaded) = (None, None, None);
        self.proposer.iter_mut().for_each(|proposer| proposer.stop());
    }

    /// Hands the turn back, so that the relay asks another member.
    pub fn decline(&mut self, host: &mut dyn Host) {
        self.stop();
        ask(host, self.group, EpochRequest::Decline);
    }

    pub fn handle_promise(&mut self, federation: &Federation, promise: Promise, mark: RoundMark) {
        if let Some(proposer) = &mut self.proposer {
            proposer.handle_promise(federation, promise, mark);
        }
    }

    fn handle_dismissed(&mut self, host: &mut dyn Host, epoch: u64) {
        // Another relay would wait no longer for a line that is full.
        let now = host.clock().now;
        if self.has_work() && host.allowing_for_link(now) <= now {
            let has_stalled = self.turn.as_ref().is_some_and(|turn| turn.prepares >= STALLED_PREPARES);
            let earlier = if self.failures.0 == epoch { self.failures.1 } else { 0 };
            self.failures = (epoch, earlier + 1 + u32::from(has_stalled));
            if self.failures.1 >= FAILED_TURNS_PER_RELAY {
                self.failures.1 = 0;
                host.report_stuck();
            }
        }
        self.stop();
    }

    fn has_work(&self) -> bool {
        self.turn.as_ref().is_some_and(|turn| !turn.intents.is_empty())
    }

    fn handle_prompt(
        &mut self,
        host: &mut dyn Host,
        member: &Member,
        epoch: u64,
        claim: Option<Claim>,
        intents: &Records,
        own: Vec<&Intent>,
    ) {
        let seat = self.seat();
        if let Some(claim) = claim {
            // A stream of its own keeps this proposer's ballots apart from those of any copy of the device.
            let stream = StreamId(random_bytes(host.rng()));
            let fresh = || Box::new(Proposer::new(self.group, self.key.clone(), stream));
            self.proposer.get_or_insert_with(fresh).begin(host.federation(), claim);
            self.turn = Some(Turn::default());
        }
        // Without the start of the turn, the device lacks the intents that came with it.
        let Some(turn) = &mut self.turn else { return self.decline(host) };
        turn.epoch = turn.epoch.max(epoch);
        let room = MAX_PROMPTED_INTENTS.saturating_sub(turn.intents.len());
        for intent in intents.iter().take(room).filter_map(|record| Intent::parse(self.group, record).ok()) {
            // A copy of this device is locked out. Committed here, its request would change no leaf.
            if intent.author() == seat
                && intent.action().is_rejoin()
                && !own.contains(&&intent)
                && !member.roster().is_outdated_rejoin(&intent)
            {
                turn.has_skipped = true;
            } else if turn.known.insert(intent.id()) {
                turn.intents.push(intent);
            }
        }
        // Its own need not come back from the relay first. A large add would be split over two epochs,
        // and everyone seated by the first would have to check the second.
        turn.intents.extend(own.into_iter().filter(|intent| turn.known.insert(intent.id())).cloned());
    }

    /// Takes the proposer as far as it can go. Phase 1 need not wait for lookups, but a value does.
    fn advance(&mut self, host: &mut dyn Host, member: &mut Member, style: Style, awaits_lookups: bool) {
        let (now, slot) = (host.clock().now, member.epoch() + 1);
        self.offered.take_if(|(offered_slot, _)| *offered_slot != slot);
        let (Some(proposer), Some(turn)) = (&mut self.proposer, &mut self.turn) else { return };
        while let Some(step) =
            proposer.poll(host.federation(), now, slot, |device| member.roster().seat(*device).is_some())
        {
            match step {
                Step::Prepare(prepare) => {
                    turn.prepares += 1;
                    ask(host, self.group, EpochRequest::Prepare(prepare));
                }
                Step::Accept(accept) => self.unsent = Some(accept),
                Step::Choose => {}
            }
        }
        let is_early = proposer.may_propose_early()
            && !self.vetting.is_waiting()
            && turn.is_worth_an_early_proposal(host, member);
        if awaits_lookups || !(is_early || proposer.is_free_to_choose()) {
            return;
        }
        let may_refuse = !matches!(style, Style::Reset(_));
        let mut intents = self.vetting.select(host, member, &turn.intents, may_refuse);
        // The first of a device's copies to rejoin outdates the others' requests.
        let mut rejoining = Set::default();
        intents.retain(|intent| {
            !matches!(intent.action(), Action::RejoinAfresh(_)) || rejoining.insert(intent.author())
        });
        // The checkpoint can wait for another epoch. The intents that are turned away may be all there is.
        let refuses = intents.first().is_some_and(|first| matches!(first.action(), Action::TurnAway(_)));
        let style = if may_refuse && refuses { Style::Plain } else { style };
        self.may_offer_checkpoint = matches!(style, Style::Checkpoint(_));
        self.offered_intents = intents.iter().map(Intent::id).collect();
        self.offered = build(host, member, &intents, style).map(|value| (slot, value));
        let propose = if is_early { Proposer::propose_early } else { Proposer::propose };
        match self.offered.as_ref().map(|(_, value)| propose(proposer, now, slot, value.hash())) {
            Some(accept) => self.unsent = accept,
            None => self.decline(host),
        }
    }

    /// Returns when the proposer's answer is overdue.
    fn excuse_the_link(&mut self, host: &dyn Host) -> Option<Time> {
        let proposer = self.proposer.as_mut()?;
        // The answer to a large proposal is as large, and so comes as bulk.
        let is_large = self.offered.as_ref().is_some_and(|(_, value)| value.size() > ONE_FLIGHT_BYTES);
        let overdue_at = match proposer.deadline()? {
            due if is_large && self.uploaded.is_some() => host.allowing_for_bulk(due),
            due => host.allowing_for_link(due),
        };
        proposer.excuse_until(overdue_at);
        Some(overdue_at)
    }

    /// Starts on the next commit while relays answer. Returns when to be called again.
    fn use_the_wait(&mut self, host: &mut dyn Host, member: &mut Member) -> Option<Time> {
        let (turn, now) = (self.turn.as_mut()?, host.clock().now);
        let planned = turn.rehearse_at.take();
        if self.unsent.is_some() || !member.should_rehearse(&turn.intents) {
            return None;
        }
        turn.rehearse_at = Some(planned.unwrap_or(now + REHEARSAL_DELAY)).filter(|at| now < *at);
        if turn.rehearse_at.is_none() {
            member.rehearse(host.rng());
        }
        turn.rehearse_at
    }

    /// Call once the group's rows are written. The commit may hold an intent of the device's own, and rest on its
    /// seed, that are not yet durable. Nothing else in it needs the disk.
    pub fn send_accept(&mut self, host: &mut dyn Host, are_own_intents_durable: bool) {
        let Some(accept) = self.unsent.take() else { return };
        let own = self.offered.as_ref().map(|(_, value)| value);
        let value = own.filter(|value| value.hash() == accept.proposal.choice.value).cloned();
        let (choice, now) = (accept.proposal.choice, host.clock().now);
        if self.uploaded.is_some_and(|(sent, until)| sent == choice && now < until) {
            return;
        }
        if self.proposed.0 != choice.slot {
            self.proposed = (choice.slot, now);
        }
        host.stay_until(now + VOTES_WITHIN);
        self.uploaded = value.as_ref().map(|value| (choice, now + TIME_PER_BYTE * value.size() as u32));
        let request = Request::Epoch { group: self.group, request: EpochRequest::Accept { accept, value } };
        if are_own_intents_durable && !self.may_offer_checkpoint {
            host.send(request)
        } else {
            host.send_when_durable(request)
        }
    }
}

impl Replica {
    /// The device has committed this epoch. If it kept an idle turn, it would commit the next device's key
    /// rotation, which then blanks the tree's nodes where it was to fill them.
    pub fn make_way_for_filling(&mut self, host: &mut dyn Host, epoch: &Transition) {
        let (Some(turn), [(decided, _)]) = (&self.committer.turn, &epoch.outcomes[..]) else { return };
        let is_own_rotation = |intent: &Intent| {
            intent.id() == *decided
                && intent.author() == self.committer.seat()
                && matches!(intent.action(), Action::Rotate { .. })
        };
        if self.member.roster().seats().count() > WIDE_GAP_KEYS && turn.intents.iter().all(is_own_rotation) {
            self.committer.decline(host);
        }
    }

    /// Commits the prompted intents.
    pub fn commit(&mut self, context: &mut Context, style: Style) -> Option<Time> {
        // The device's charter may be older than the group's rules.
        self.member.use_rules_up_to(context.rules_in_use().max(self.member.roster().oldest_rules()));
        self.committer.excuse_the_link(context.host);
        let (host, roster, seat) = (&mut *context.host, self.member.roster(), self.committer.seat());
        let turn = self.committer.turn.as_mut().filter(|turn| turn.epoch <= roster.epoch())?;
        let unix_s = host.date()?;
        let may_be_held = !matches!(style, Style::Reset(_)) && roster.has_spent_allowances(unix_s);
        turn.intents.retain(|intent| {
            // The relay prompts again with one that has to wait.
            let is_held = may_be_held && roster.wait_s(roster.payer(intent), intent, unix_s) > 0;
            let is_open = !is_held
                && !roster.is_outdated_rejoin(intent)
                && matches!(roster.progress(intent), Progress::Waiting | Progress::Early);
            if !is_open {
                turn.known.remove(&intent.id());
            }
            is_open
        });
        for user in self.committer.vetting.open_cases(roster, &turn.intents, host.clock()) {
            context.lookups.want(user, roster.group());
        }
        let review_at = self.committer.review_offer(host, roster, context.lookups);
        let turn = self.committer.turn.as_ref()?;
        let mut waiting = turn.intents.iter().filter(|intent| intent.epoch() <= roster.epoch()).peekable();
        let mut awaits_lookups = false;
        if !matches!(style, Style::Reset(_)) {
            if waiting.peek().is_none() && !turn.has_skipped {
                return None;
            }
            // Declining any sooner would leave two admins who remove each other with no committer.
            let vetting = &self.committer.vetting;
            let possible = waiting.map(|intent| (intent, vetting.verdict(roster, intent, seat))).filter(
                |(intent, verdict)| match verdict {
                    Verdict::Commit => {
                        !roster.would_unseat(intent, seat) && !self.member.is_rotation_of_copy(intent)
                    }
                    verdict => *verdict != Verdict::Skip,
                },
            );
            let verdicts: Vec<_> = possible.map(|(_, verdict)| verdict).collect();
            let is_powerless = verdicts.is_empty();
            if is_powerless || self.member.key(roster.epoch()).is_none() {
                self.committer.decline(host);
                return None;
            }
            awaits_lookups = verdicts.iter().all(|verdict| *verdict == Verdict::Wait);
            // Relays space out ballots that come to nothing, and the next change would wait for that.
            if turn.intents.iter().all(|intent| vetting.is_out_of_reach(intent, context.lookups)) {
                return None;
            }
        }
        self.committer.advance(host, &mut self.member, style, awaits_lookups);
        let rehearse_at = self.committer.use_the_wait(host, &mut self.member);
        self.committer.excuse_the_link(host).into_iter().chain(rehearse_at).chain(review_at).min()
    }
}

impl Group {
    pub(super) fn is_committing(&self) -> bool {
        self.replica.as_ref().is_some_and(|replica| replica.committer.has_work())
    }

    /// Until when the device's proposal for the next epoch may only be waiting for a relay's disk.
    pub(super) fn votes_due_at(&self) -> Option<Time> {
        let committer = &self.replica.as_ref()?.committer;
        let (slot, at) = committer.proposed;
        (committer.has_turn() && slot > self.info().epoch).then(|| at + VOTES_WITHIN)
    }

    pub(super) fn handle_prompt(
        &mut self,
        context: &mut Context,
        epoch: u64,
        claim: Option<Claim>,
        intents: &Records,
    ) {
        self.end_rest(context.host);
        let is_member = self.info().status == Status::Member;
        if is_member {
            self.note_offer(epoch);
            self.load(context.host, context.account);
        }
        let may_commit = is_member || self.seeking.is_some();
        let wishes = std::mem::take(&mut self.wishes);
        let own = wishes.values().filter_map(|wish| wish.intent.as_ref()).collect();
        match self.acting_replica().filter(|_| may_commit) {
            Some(replica) => {
                replica.committer.handle_prompt(context.host, &replica.member, epoch, claim, intents, own)
            }
            None => ask(context.host, self.id(), EpochRequest::Decline),
        }
        self.wishes = wishes;
        if let Some(nudge) = &mut self.nudge {
            nudge.handle_pool(0);
        }
    }

    pub(super) fn handle_dismissed(&mut self, host: &mut dyn Host, intents_waiting: u32) {
        self.end_rest(host);
        if let Some(replica) = self.acting_replica() {
            replica.committer.handle_dismissed(host, replica.member.epoch());
        }
        if let Some(nudge) = &mut self.nudge {
            nudge.handle_pool(intents_waiting);
        }
    }

    /// A move would cost the device its turn. The relay may be lying, so this holds once for each epoch.
    pub(super) fn handle_slow_disks(&mut self, host: &mut dyn Host) {
        let Some(Replica { committer, member, .. }) = self.acting_replica() else { return };
        if committer.has_work() && committer.excused_in.replace(member.epoch()) != Some(member.epoch()) {
            host.excuse_until(host.clock().now + SLOWEST_COMMIT);
        }
    }

    pub(super) fn advance_commit(&mut self, context: &mut Context) -> Option<Time> {
        let reset = self.lockout.as_ref().and_then(|lockout| lockout.packages.as_deref());
        let roster = self.replica.as_ref()?.member.roster();
        let gathered = self.checkpoint.as_ref().and_then(|checkpoint| checkpoint.packages());
        let checkpoint =
            gathered.or(is_checkpoint_due(roster, roster.epoch() + 1, context.settings).then_some(&[]));
        let style = reset.map(Style::Reset).or(checkpoint.map(Style::Checkpoint)).unwrap_or(Style::Plain);
        let (replica, now) = (self.replica.as_mut()?, context.host.clock().now);
        if replica.committer.has_work() && !context.pacing.may_build(now) {
            return Some(Time(now.0 + 1));
        }
        let offered = |replica: &Replica| replica.committer.offered.as_ref().map(|(_, value)| value.hash());
        let (earlier, again_at) = (offered(replica), replica.commit(context, style));
        if offered(replica).is_some_and(|value| Some(value) != earlier) {
            context.pacing.note_built(now);
        }
        again_at
    }
}

fn build(host: &mut dyn Host, member: &mut Member, intents: &[Intent], style: Style) -> Option<Value> {
    let unix_s = host.clock().unix_s;
    let built = match style {
        Style::Plain => propose_what_fits(host, member, intents),
        Style::Reset(packages) => member.propose_reset(packages, intents, unix_s, host.rng()),
        Style::Checkpoint(packages) => match member.propose_checkpoint(packages, intents, unix_s, host.rng())
        {
            Ok(value) if value.to_wire().size() <= MAX_CHECKPOINT_BYTES => Ok(value),
            _ => propose_what_fits(host, member, intents),
        },
    };
    let group = member.roster().group();
    built
        .and_then(|value| value.in_outline())
        .inspect_err(|error| tracing::warn!(?group, %error, "cannot build a commit"))
        .ok()
        .map(|value| value.to_wire())
}

/// A large group's Welcome may leave too little of a frame for all the intents.
fn propose_what_fits(
    host: &mut dyn Host,
    member: &mut Member,
    intents: &[Intent],
) -> Result<EpochValue, Error> {
    let value = member.propose(intents, host.clock().unix_s, host.rng())?;
    match value.to_wire().size() <= MAX_VALUE_BYTES || intents.len() == 1 {
        true => Ok(value),
        false => propose_what_fits(host, member, &intents[..intents.len() / 2]),
    }
}
