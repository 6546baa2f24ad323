//! Having this device's revocations confirmed: it gathers a majority's endorsements, and publishes them.

use std::collections::BTreeMap;

use tessellate_group::{Directory, HandoverStep, Mail, Revocation};
use tessellate_wire::device::Request;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::listing::{Breadth, Endorsement};
use tessellate_wire::{Hash, RelaySet, Time, UserId};

use super::lookups::{Lookup, Lookups};
use super::retry::Retry;
use super::timers::FIRST_POLL;
use super::{ChangeId, Host};
use crate::rows::Table;
use tessellate_device_base::timers::LONGEST_RETRY;

const ATTEMPTS_PER_RELAY: u32 = 5;
const ATTEMPTS_IN_A_SYNC: u32 = 3;

#[derive(Default)]
pub(super) struct Confirming {
    /// By the revocation's hash. Each is a part of every change that has asked for it. Earlier releases stored an
    /// `Option`, which is encoded like a list of one or none.
    awaited: BTreeMap<Hash, Vec<ChangeId>>,
    endorsements: BTreeMap<Hash, Vec<Endorsement>>,
    retry: Retry,
    /// Asked once the confirmation of a new recovery key is saved.
    check: Option<Lookup>,
    doubted: Option<Hash>,
}

pub(super) enum Ending {
    Confirmed(Revocation),
    /// Its signer is revoked, or another handover stands in its way.
    Overtaken,
}

impl Confirming {
    pub fn open(host: &dyn Host) -> Confirming {
        Confirming { awaited: host.rows().all(Table::Awaited).into_iter().collect(), ..Confirming::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Whether a sync need not wait for it. A lock that lacks a fourth relay holds one up only briefly, as does
    /// another device's replacement of the recovery key.
    pub fn is_settled(&self, directory: &Directory) -> bool {
        let lacks_a_fourth = |hash: &Hash| {
            let step = directory.revocation(hash).and_then(|(own, _)| directory.handover_step(own.device));
            step.and_then(|step| self.endorsements.get(&step.hash())).is_some_and(|by| by.len() >= MAJORITY)
        };
        // An earlier release sent these. They count only if the key's replacement is finished after all.
        let awaits_its_key = |hash: &Hash| {
            directory
                .revocation(hash)
                .is_some_and(|(own, _)| own.is_by_user() && !directory.is_admitted(&own.signer))
        };
        !self.has_work(directory)
            || self.retry.attempts() >= ATTEMPTS_IN_A_SYNC
                && self.awaited.keys().all(|hash| lacks_a_fourth(hash) || awaits_its_key(hash))
    }

    fn has_work(&self, directory: &Directory) -> bool {
        !self.is_idle() || self.steps(directory).next().is_some()
    }

    /// Whether relays may lack what a step rests on, since it has not passed in the time that a sync allows.
    /// It says so once for each step.
    pub fn take_doubt(&mut self, directory: &Directory) -> bool {
        let step = (self.retry.attempts() >= ATTEMPTS_IN_A_SYNC).then(|| directory.pressing_steps().next());
        step.flatten().map(|step| step.hash()).is_some_and(|hash| self.doubted.replace(hash) != Some(hash))
    }

    pub fn awaits_a_new_key(&self, directory: &Directory) -> bool {
        self.awaited_in(directory).any(|(own, _)| own.replaces_recovery_key())
    }

    /// The changes that wait for a new recovery key to be confirmed.
    pub fn replacements(&self, directory: &Directory) -> impl Iterator<Item = ChangeId> {
        let replaces = |hash| directory.revocation(hash).is_some_and(|(own, _)| own.replaces_recovery_key());
        self.awaited.iter().filter(move |(hash, _)| replaces(hash)).flat_map(|(_, changes)| changes).copied()
    }

    pub fn awaits_an_end(&self, directory: &Directory) -> bool {
        self.awaited_in(directory).any(|(own, _)| own.ends_account())
    }

    pub fn start(&mut self, host: &mut dyn Host, revocation: &Revocation, change: Option<ChangeId>) {
        let hash = revocation.hash();
        let changes = self.awaited.entry(hash).or_default();
        changes.extend(change);
        host.rows_mut().put(Table::Awaited.of(&hash), changes);
        self.retry = Retry::default();
    }

    /// The mail to publish, if this endorsement is the last that a revocation or a step of a handover needs.
    /// Other devices' revocations are confirmed on the way.
    pub fn handle_endorsement(
        &mut self,
        host: &dyn Host,
        directory: &Directory,
        by: Endorsement,
    ) -> Option<Mail> {
        let hash = by.statement.0;
        if let Some((revocation, is_confirmed)) = directory.revocation(&hash) {
            (!is_confirmed && !revocation.is_handover() && self.gather(host, by).len() >= MAJORITY)
                .then_some(())?;
            return Some(Mail::Confirmed(revocation.clone(), self.endorsements.remove(&hash)?));
        }
        let step = self.steps(directory).find_map(|step| step.form(hash))?;
        step.is_passed_by(self.gather(host, by)).then_some(())?;
        self.retry = Retry::default();
        Some(Mail::Passed(step, self.endorsements.remove(&hash)?))
    }

    fn gather(&mut self, host: &dyn Host, by: Endorsement) -> RelaySet {
        let gathered = self.endorsements.entry(by.statement.0).or_default();
        if gathered.iter().all(|known| known.relay != by.relay) && by.is_current(host.federation()) {
            gathered.push(by);
        }
        gathered.iter().map(|known| known.relay).collect()
    }

    /// The steps that this device publishes.
    fn steps(&self, directory: &Directory) -> impl Iterator<Item = HandoverStep> {
        let handovers = self.awaited_in(directory).map(|(own, _)| own).filter(|own| own.is_handover());
        let own = handovers.filter_map(|own| {
            directory.handover_step(own.device).filter(|step| !step.is_first() || step.handover == *own)
        });
        own.chain(directory.pressing_steps())
    }

    fn awaited_in<'a>(&self, directory: &'a Directory) -> impl Iterator<Item = (&'a Revocation, bool)> {
        self.awaited.keys().filter_map(|hash| directory.revocation(hash))
    }

    /// The changes that its confirmation is a part of. A handover's steps may outlast a refusal.
    pub fn changes_of(&self, confirmation: &Mail) -> Vec<ChangeId> {
        match confirmation {
            Mail::Confirmed(revocation, _) => {
                self.awaited.get(&revocation.hash()).cloned().unwrap_or_default()
            }
            _ => Vec::new(),
        }
    }

    /// Whether a replacement of the recovery key is confirmed here, and relays have yet to be asked about it.
    /// A confirmation that an earlier release left in the outbox may have been superseded.
    pub fn is_in_doubt(&self, directory: &Directory) -> bool {
        self.awaited_in(directory).any(|(own, is_confirmed)| is_confirmed && own.replaces_recovery_key())
    }

    pub fn double_check(&mut self, lookups: &mut Lookups, user: UserId) {
        self.check.get_or_insert_with(|| lookups.want_for_app(user));
    }

    /// Removes a revocation that is confirmed or never will be. A directory that is not `is_fresh` may lack a lock
    /// that a copy of this device has published.
    pub fn poll(
        &mut self,
        host: &mut dyn Host,
        directory: &Directory,
        is_fresh: bool,
    ) -> Option<(Vec<ChangeId>, Ending)> {
        let is_checked = self.check.as_ref().is_some_and(Lookup::is_answered);
        let ending = |hash: &Hash| match directory.revocation(hash) {
            Some((revocation, true))
                if revocation.replaces_recovery_key() && !directory.upholds(revocation) =>
            {
                Some(Ending::Overtaken)
            }
            Some((revocation, true)) if revocation.replaces_recovery_key() && !is_checked => None,
            Some((revocation, true)) => Some(Ending::Confirmed(revocation.clone())),
            Some((own, _))
                if own.is_handover()
                    && (directory.is_handed_over(own.device) || is_fresh && directory.is_hopeless(own)) =>
            {
                Some(Ending::Overtaken)
            }
            // A later page may hold the pardon.
            Some((revocation, _)) if !is_fresh || !directory.is_disowned(&revocation.signer) => None,
            _ => Some(Ending::Overtaken),
        };
        let (hash, ending) = self.awaited.keys().find_map(|hash| Some((*hash, ending(hash)?)))?;
        host.rows_mut().delete(Table::Awaited.of(&hash));
        let changes = self.awaited.remove(&hash)?;
        if !self.is_in_doubt(directory) {
            self.check = None;
        }
        Some((changes, ending))
    }

    pub fn handle_connected(&mut self) {
        self.retry.repeat();
    }

    /// Asks for endorsements if that is due, and returns when it next is.
    pub fn ask(&mut self, host: &mut dyn Host, directory: &Directory, user: UserId) -> Option<Time> {
        if !self.has_work(directory) {
            self.retry = Retry::default();
            return None;
        }
        if self.retry.fire(host, FIRST_POLL, LONGEST_RETRY) {
            if !self.is_idle() && self.retry.calls_for_another_relay(ATTEMPTS_PER_RELAY) {
                host.report_stuck();
            }
            // The device may have passed over another's decision for its own, which relays then refused.
            let wants_records = self.retry.attempts() > 1 && self.awaits_a_new_key(directory);
            let records_from = host.relay().into_iter().filter(|_| wants_records).collect();
            host.send(Request::Lookup { user, nonce: 0, breadth: Breadth::All { records_from } });
        }
        Some(self.retry.at())
    }
}
