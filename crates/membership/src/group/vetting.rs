//! Finding out which intents rest on something that a user's directory denies, such as a revoked device's credential.
//!
//! A committer asks a majority before it builds on any premise. That relays would not vote for a false one is not
//! enough: a proposal holds its Welcome, which one relay that lies could hand to the thief. Only an admin
//! that has just asked a majority itself is taken at its word, since it could hand over the keys anyway.

use std::collections::hash_map::Entry;

use tessellate_group::{Action, Directory, Intent, IntentId, Member, Premise, Roster, SeatKind};
use tessellate_wire::{Clock, DeviceId, Map, Set, Time, UserId};

use crate::Host;
use crate::lookups::Lookups;
use crate::timers::{CLEARED_WITHIN, FRESH_FOR, PASSES_AGAIN_AFTER};

const MAX_TURNED_AWAY: usize = 1024;

/// Outlives a turn, which may be shorter than a lookup.
#[derive(Default)]
pub(super) struct Vetting {
    /// Relays have doubted a commit, so no admin is taken at its word any more.
    is_wary: bool,
    cases: Map<IntentId, Case>,
    /// When each revocation that was left to relays was first proposed.
    passed: Map<IntentId, Time>,
    /// The device that commits from a seat which is not its own.
    pub guest: Option<DeviceId>,
}

/// What an intent rests on.
struct Case {
    /// Each with its place among the intent's premises.
    unanswered: Vec<(usize, Premise)>,
    /// The places of those that are false.
    denied: Vec<usize>,
    answered_at: Option<Time>,
}

#[derive(PartialEq, Eq)]
pub(super) enum Verdict {
    Commit,
    /// With an intent that calls its false premises so.
    TurnAway,
    /// For its lookup.
    Wait,
    /// A guest leaves it to a member.
    Skip,
}

impl Vetting {
    /// What earlier lookups said may be the cause.
    pub fn handle_doubt(&mut self) {
        self.is_wary = true;
        self.cases.clear();
    }

    /// The users to look up for these intents.
    pub fn open_cases(
        &mut self,
        roster: &Roster,
        intents: &[Intent],
        Clock { now, unix_s }: Clock,
    ) -> Vec<UserId> {
        let is_fresh = |date: u64| date.abs_diff(unix_s) < FRESH_FOR.as_secs();
        // A revocation gives nobody a key, so it can be left to relays. It must not wait for a swollen directory.
        self.passed.retain(|_, at| now - *at < PASSES_AGAIN_AFTER);
        let is_stalled =
            |intent: &Intent| self.passed.get(&intent.id()).is_some_and(|at| now - *at >= CLEARED_WITHIN);
        let can_pass = |intent: &Intent| {
            intent.looked_up_unix_s().is_some_and(is_fresh)
                || roster.author_premise(intent).is_some() && !is_stalled(intent)
        };
        let intents: Vec<_> = intents.iter().filter(|intent| self.is_wary || !can_pass(intent)).collect();
        let wanted: Set<_> = intents.iter().map(|intent| intent.id()).collect();
        self.cases.retain(|intent, case| match case.answered_at {
            None => wanted.contains(intent),
            Some(at) => now - at < FRESH_FOR,
        });
        let mut users = Vec::new();
        for intent in intents {
            if let Entry::Vacant(case) = self.cases.entry(intent.id()) {
                let unanswered: Vec<_> = roster.premises(intent).into_iter().enumerate().collect();
                if !unanswered.is_empty() {
                    users.extend(unanswered.iter().map(|(_, premise)| premise.user()));
                    case.insert(Case { unanswered, denied: Vec::new(), answered_at: None });
                }
            }
        }
        users
    }

    pub fn handle_directory(&mut self, user: UserId, directory: &Directory, now: Time) {
        for case in self.cases.values_mut() {
            for (place, premise) in case.unanswered.extract_if(.., |(_, premise)| premise.user() == user) {
                case.denied.extend((!directory.bears_out(&premise)).then_some(place));
                case.answered_at.get_or_insert(now);
            }
        }
    }

    /// The intents are in the device's proposal. Returns when one of them may need its lookup after all.
    pub fn note_proposed<'a>(
        &mut self,
        roster: &Roster,
        intents: impl Iterator<Item = &'a Intent>,
        now: Time,
    ) -> Option<Time> {
        let revocations = intents.filter(|intent| roster.author_premise(intent).is_some());
        let due = revocations.map(|intent| *self.passed.entry(intent.id()).or_insert(now) + CLEARED_WITHIN);
        due.filter(|at| now < *at).min()
    }

    /// Whether it needs a directory that no majority supplies, so that relays will not clear it either.
    pub fn is_out_of_reach(&self, intent: &Intent, lookups: &Lookups) -> bool {
        let mut unanswered = self.cases.get(&intent.id()).into_iter().flat_map(|case| &case.unanswered);
        unanswered.any(|(_, premise)| lookups.is_overdue(premise.user()))
    }

    /// Whether a lookup is under way.
    pub fn is_waiting(&self) -> bool {
        self.cases.values().any(|case| !case.unanswered.is_empty())
    }

    pub fn verdict(&self, roster: &Roster, intent: &Intent, committer: DeviceId) -> Verdict {
        let is_by_code = roster.seat(committer).is_some_and(|seat| seat.kind == SeatKind::Code);
        match self.guest {
            Some(guest) if is_by_code && intent.author() != guest => Verdict::Skip,
            _ if self.cases.get(&intent.id()).is_some_and(|case| !case.unanswered.is_empty()) => {
                Verdict::Wait
            }
            _ if self.denied(intent).is_empty() => Verdict::Commit,
            Some(_) => Verdict::Skip,
            None => Verdict::TurnAway,
        }
    }

    /// What to propose. Intents with false premises come with one that says so, and only if that is sure to count.
    pub fn select(
        &self,
        host: &mut dyn Host,
        member: &Member,
        intents: &[Intent],
        may_refuse: bool,
    ) -> Vec<Intent> {
        let (roster, identity) = (member.roster(), member.identity());
        let with = |wanted: Verdict| {
            intents.iter().filter(move |intent| self.verdict(roster, intent, identity.device()) == wanted)
        };
        let mut denied = Vec::new();
        let fits = |intent: &&Intent| {
            let has_room = denied.len() < MAX_TURNED_AWAY;
            denied.extend(self.denied(intent).iter().map(|place| (intent.id(), *place)).filter(|_| has_room));
            has_room
        };
        let unwanted: Vec<_> = with(Verdict::TurnAway).take_while(fits).collect();
        let mut selected = Vec::new();
        if may_refuse && !unwanted.is_empty() {
            let action = Action::TurnAway(denied);
            let refusal = Intent::sign(identity, roster.group(), roster.epoch(), action, host.rng());
            if roster.wait_s(roster.payer(&refusal), &refusal, host.clock().unix_s) == 0 {
                selected.extend([refusal].into_iter().chain(unwanted.into_iter().cloned()));
            }
        }
        selected.extend(with(Verdict::Commit).cloned());
        selected
    }

    fn denied(&self, intent: &Intent) -> &[usize] {
        self.cases.get(&intent.id()).map_or(&[], |case| &case.denied)
    }
}
