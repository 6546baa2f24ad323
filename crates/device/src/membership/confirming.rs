//! Having this device's revocations confirmed: it gathers a majority's endorsements, and publishes them.

use std::collections::BTreeMap;

use tessellate_group::{Directory, Mail, Revocation};
use tessellate_wire::device::Request;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::listing::{Breadth, Endorsement};
use tessellate_wire::{Hash, RelaySet, Time, UserId};

use super::lookups::{Lookup, Lookups};
use super::retry::Retry;
use super::timers::FIRST_POLL;
use super::{ChangeId, Host};
use crate::rows::Table;
use crate::timers::LONGEST_RETRY;

const ATTEMPTS_PER_RELAY: u32 = 5;

#[derive(Default)]
pub(super) struct Confirming {
    /// By the revocation's hash. Each is a part of its change, if it has one.
    awaited: BTreeMap<Hash, Option<ChangeId>>,
    endorsements: BTreeMap<Hash, Vec<Endorsement>>,
    /// The relays that have barred each awaited handover.
    barred_by: BTreeMap<Hash, RelaySet>,
    retry: Retry,
    /// Asked once the confirmation of a new recovery key is saved.
    check: Option<Lookup>,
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

    pub fn is_barred(&self) -> bool {
        !self.barred_by.is_empty()
    }

    /// Returns false if it is awaited already.
    pub fn start(&mut self, host: &mut dyn Host, revocation: &Revocation, change: Option<ChangeId>) -> bool {
        let hash = revocation.hash();
        let is_new = !self.awaited.contains_key(&hash);
        if is_new {
            host.rows_mut().put(Table::Awaited.of(&hash), &change);
            self.awaited.insert(hash, change);
            self.retry = Retry::default();
        }
        is_new
    }

    /// The mail that confirms a revocation, if this endorsement is the last that it needs. Other devices'
    /// revocations are confirmed on the way, but not their handovers, which they may have given up.
    pub fn handle_endorsement(
        &mut self,
        host: &dyn Host,
        directory: &Directory,
        by: Endorsement,
    ) -> Option<Mail> {
        let hash = by.statement.0;
        let is_bar_of =
            |awaited: &&Hash| directory.revocation(awaited).is_some_and(|(own, _)| own.bar() == hash);
        if let Some(barred) = self.awaited.keys().find(is_bar_of).filter(|_| by.is_current(host.federation()))
        {
            self.barred_by.entry(*barred).or_default().insert(by.relay);
        }
        let (revocation, is_confirmed) = directory.revocation(&hash)?;
        let is_wanted = !is_confirmed && (self.awaited.contains_key(&hash) || !revocation.is_handover());
        let gathered = is_wanted.then(|| self.endorsements.entry(hash).or_default())?;
        if gathered.iter().all(|known| known.relay != by.relay) && by.is_current(host.federation()) {
            gathered.push(by);
        }
        let is_enough = gathered.len() >= directory.endorsers_needed(revocation);
        Some(Mail::Confirmed(revocation.clone(), is_enough.then(|| self.endorsements.remove(&hash))??))
    }

    /// The change that its confirmation is a part of. A replacement of the recovery key may outlast a refusal of that.
    pub fn change_of(&self, confirmation: &Mail) -> Option<ChangeId> {
        match confirmation {
            Mail::Confirmed(revocation, _) if !revocation.replaces_recovery_key() => {
                *self.awaited.get(&revocation.hash())?
            }
            _ => None,
        }
    }

    /// Whether a replacement of the recovery key is confirmed, but may have been superseded while its endorsements
    /// waited to be published.
    pub fn is_in_doubt(&self, directory: &Directory) -> bool {
        let mut awaited = self.awaited.keys().filter_map(|hash| directory.revocation(hash));
        awaited.any(|(revocation, is_confirmed)| is_confirmed && revocation.replaces_recovery_key())
    }

    pub fn double_check(&mut self, lookups: &mut Lookups, user: UserId) {
        self.check.get_or_insert_with(|| lookups.want_for_app(user));
    }

    /// Removes a revocation that is confirmed or never will be.
    pub fn poll(&mut self, host: &mut dyn Host, directory: &Directory) -> Option<(Option<ChangeId>, Ending)> {
        let is_checked = self.check.as_ref().is_some_and(Lookup::is_answered);
        let ending = |hash: &Hash| match directory.revocation(hash) {
            Some((revocation, true))
                if revocation.replaces_recovery_key() && !directory.upholds(revocation) =>
            {
                Some(Ending::Overtaken)
            }
            Some((revocation, true)) if revocation.replaces_recovery_key() && !is_checked => None,
            Some((revocation, true)) => Some(Ending::Confirmed(revocation.clone())),
            // Its confirmation may have left, and then counts if any one relay has taken it.
            Some((revocation, _)) if directory.is_barred(revocation) && !directory.has_lost(revocation) => {
                self.barred_by.get(hash).filter(|relays| relays.len() == RELAYS).map(|_| Ending::Overtaken)
            }
            Some((revocation, _)) if revocation.is_handover() && directory.is_contested(revocation) => {
                Some(Ending::Overtaken)
            }
            Some((revocation, _)) if !directory.is_disowned(&revocation.signer) => None,
            _ => Some(Ending::Overtaken),
        };
        let (hash, ending) = self.awaited.keys().find_map(|hash| Some((*hash, ending(hash)?)))?;
        host.rows_mut().delete(Table::Awaited.of(&hash));
        self.barred_by.remove(&hash);
        let change = self.awaited.remove(&hash)?;
        if !self.is_in_doubt(directory) {
            self.check = None;
        }
        Some((change, ending))
    }

    pub fn handle_connected(&mut self) {
        self.retry.repeat();
    }

    /// Asks for endorsements if that is due, and returns when it next is.
    pub fn ask(&mut self, host: &mut dyn Host, user: UserId) -> Option<Time> {
        if !self.is_idle() && self.retry.fire(host, FIRST_POLL, LONGEST_RETRY) {
            if self.retry.calls_for_another_relay(ATTEMPTS_PER_RELAY) {
                host.report_stuck();
            }
            // The device may have passed over a confirmation of its own that other relays then refused.
            let breadth = Breadth::All {
                records_from: host.relay().into_iter().filter(|_| self.is_barred()).collect(),
            };
            host.send(Request::Lookup { user, nonce: 0, breadth });
        }
        (!self.is_idle()).then(|| self.retry.at())
    }
}
