//! Checking requests from devices that have no seat, before committing them.
//!
//! A roster knows only the revocations that were brought to it. So a committer asks a majority of relays whether
//! a device that wants a seat is still its user's.

use std::collections::hash_map::Entry;
use std::time::Duration;

use tessellate_group::{Action, Directory, Intent, IntentId, Member, Roster, SeatKind};
use tessellate_wire::identity::Credential;
use tessellate_wire::{DeviceId, Map, Time, UserId};

use crate::membership::Host;

const MAX_TURNED_AWAY: usize = 1024;
/// A lookup that is older may have been overtaken by a revocation.
const VERDICT_KEPT: Duration = Duration::from_secs(30);

/// Outlives a turn, which may be shorter than a lookup.
#[derive(Default)]
pub(super) struct Vetting(Map<IntentId, Case>);

enum Case {
    Asked(Credential),
    Decided { is_trusted: bool, at: Time },
}

#[derive(PartialEq, Eq)]
pub(super) enum Verdict {
    Commit,
    TurnAway,
    /// For its lookup.
    Wait,
    /// A guest leaves it to a member.
    Skip,
}

impl Vetting {
    /// The users to look up for these intents.
    pub fn open_cases(&mut self, roster: &Roster, intents: &[Intent], now: Time) -> Vec<UserId> {
        self.0.retain(|_, case| !matches!(case, Case::Decided { at, .. } if now - *at > VERDICT_KEPT));
        let mut users = Vec::new();
        for intent in intents.iter().filter(|intent| roster.needs_vetting(intent)) {
            if let Action::AddDevice(package) = intent.action()
                && let Entry::Vacant(case) = self.0.entry(intent.id())
            {
                case.insert(Case::Asked(package.credential.clone()));
                users.push(package.credential.user);
            }
        }
        users
    }

    pub fn trust(&mut self, intent: &Intent, now: Time) {
        self.0.insert(intent.id(), Case::Decided { is_trusted: true, at: now });
    }

    pub fn handle_directory(&mut self, user: UserId, directory: &Directory, now: Time) {
        for case in self.0.values_mut() {
            if let Case::Asked(credential) = case
                && credential.user == user
            {
                *case = Case::Decided { is_trusted: directory.trusts(credential), at: now };
            }
        }
    }

    pub fn verdict(&self, roster: &Roster, intent: &Intent, committer: DeviceId) -> Verdict {
        let kind = roster.seat(committer).map(|seat| seat.kind);
        let is_trusted = matches!(self.0.get(&intent.id()), Some(Case::Decided { is_trusted: true, .. }));
        match (intent.action(), self.0.get(&intent.id())) {
            _ if is_trusted => Verdict::Commit,
            _ if kind == Some(SeatKind::Code) => Verdict::Skip,
            _ if !roster.needs_vetting(intent) => Verdict::Commit,
            _ if kind != Some(SeatKind::Device) => Verdict::Skip,
            (Action::AddDevice(_), Some(Case::Asked(_)) | None) => Verdict::Wait,
            // So is a revocation. The user's devices that have seats bring every one that stands.
            _ => Verdict::TurnAway,
        }
    }

    /// What to propose. The unwanted intents come with one that refuses them, and only if that is sure to count.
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
        let unwanted: Vec<_> = with(Verdict::TurnAway).take(MAX_TURNED_AWAY).collect();
        let mut selected = Vec::new();
        if may_refuse && !unwanted.is_empty() {
            let action = Action::TurnAway(unwanted.iter().map(|intent| intent.id()).collect());
            let refusal = Intent::sign(identity, roster.group(), roster.epoch(), action, host.rng());
            if roster.wait_s(roster.payer(&refusal), &refusal, host.clock().unix_s) == 0 {
                selected.extend([refusal].into_iter().chain(unwanted.into_iter().cloned()));
            }
        }
        selected.extend(with(Verdict::Commit).cloned());
        selected
    }
}
