//! Finding out which intents rest on something that a user's directory denies, such as a revoked device's credential.
//!
//! Relays vote for no commit that a directory speaks against. That is rare, so a committer takes every premise for
//! true until relays doubt one of its commits. For a while it then asks a majority about each one first.

use std::time::Duration;

use tessellate_group::{Action, Directory, Intent, IntentId, Member, Premise, Roster, SeatKind};
use tessellate_wire::{DeviceId, Map, Time, UserId};

use crate::membership::Host;

const MAX_TURNED_AWAY: usize = 1024;
/// One commit in this time is all that a stream of false requests can spoil.
const WARY_FOR: Duration = Duration::from_secs(600);

/// Outlives a turn, which may be shorter than a lookup.
#[derive(Default)]
pub(super) struct Vetting {
    wary_until: Time,
    /// Each intent's premises, and whether they are true once that has been looked up.
    cases: Map<IntentId, Vec<(Premise, Option<bool>)>>,
    /// The device that commits from a seat which is not its own.
    pub guest: Option<DeviceId>,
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
    pub fn handle_doubt(&mut self, now: Time) {
        self.wary_until = now + WARY_FOR;
        self.cases.clear();
    }

    /// The users to look up for these intents.
    pub fn open_cases(&mut self, roster: &Roster, intents: &[Intent], now: Time) -> Vec<UserId> {
        let (mut earlier, mut users) = (std::mem::take(&mut self.cases), Vec::new());
        for intent in intents.iter().filter(|_| now < self.wary_until) {
            let case = earlier.remove(&intent.id()).unwrap_or_else(|| {
                let premises = roster.premises(intent);
                users.extend(premises.iter().map(Premise::user));
                premises.into_iter().map(|premise| (premise, None)).collect()
            });
            self.cases.insert(intent.id(), case);
        }
        users
    }

    pub fn handle_directory(&mut self, user: UserId, directory: &Directory) {
        for (premise, is_true) in
            self.cases.values_mut().flatten().filter(|(premise, _)| premise.user() == user)
        {
            *is_true = Some(directory.bears_out(premise));
        }
    }

    pub fn verdict(&self, roster: &Roster, intent: &Intent, committer: DeviceId) -> Verdict {
        let is_by_code = roster.seat(committer).is_some_and(|seat| seat.kind == SeatKind::Code);
        let has = |wanted| self.case(intent).iter().any(|(_, is_true)| *is_true == wanted);
        match self.guest {
            Some(guest) if is_by_code && intent.author() != guest => Verdict::Skip,
            _ if has(None) => Verdict::Wait,
            _ if !has(Some(false)) => Verdict::Commit,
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
            let places =
                self.case(intent).iter().enumerate().filter(|(_, (_, is_true))| *is_true == Some(false));
            denied.extend(places.map(|(place, _)| (intent.id(), place)).filter(|_| has_room));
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

    fn case(&self, intent: &Intent) -> &[(Premise, Option<bool>)] {
        self.cases.get(&intent.id()).map_or(&[], Vec::as_slice)
    }
}
