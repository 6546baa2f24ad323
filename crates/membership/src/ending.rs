//! Ending the user's account.
//!
//! Until the device publishes the end, it destroys nothing and keeps the signed end only in memory. So a refusal leaves
//! all as it was, and neither a restart nor a backup can carry the request out later. Whatever comes afterwards follows
//! from the proof alone: relays bring that to the user's groups, and each device [departs](Group::depart) from its own.

use std::collections::BTreeSet;

use tessellate_device_base::timers::{FIRST_RETRY, LONGEST_RETRY};
use tessellate_group::{Action, Reason, Revocation};
use tessellate_wire::record::Record;
use tessellate_wire::{GroupId, Hash, Time, Topic, decode};

use super::changes::Part;
use super::group::{Group, WayOut};
use super::refused::DELETION_INTERRUPTED;
use super::retry::Retry;
use super::{Asked, ChangeId, Error, Host, Lookup, Membership, RecoveryKey, Refused, Shared};
use crate::rows::Table;

/// A deletion that the app has asked this device for. Only its id is stored.
pub(super) struct Ending {
    change: ChangeId,
    /// `None` once the end is published, and after a restart.
    preparation: Option<Preparation>,
}

struct Preparation {
    revocation: Revocation,
    lookup: Lookup,
    synced: BTreeSet<GroupId>,
    /// The groups in which work from before the call is unsaved.
    sending: BTreeSet<GroupId>,
}

/// What a device whose user has ended knows of the proof, since the store was opened.
#[derive(Default)]
pub(super) struct Proof {
    /// Relays hold it. They may have lost it since the last start, or never have got it.
    is_saved: bool,
    /// The device that has ended the user has had its time to depart.
    is_erased: bool,
    /// The deletion is this device's, so it takes the user's others out. They would otherwise remove each other.
    pub is_own: bool,
    is_acted_on: bool,
    lookup: Option<Lookup>,
    retry: Retry,
}

impl Proof {
    pub fn calls_for_departure(&self) -> bool {
        self.is_saved && (self.is_own || self.is_erased)
    }
}

impl Ending {
    pub fn load(host: &dyn Host) -> Option<Ending> {
        let key = host.rows().keys(&Table::Ending.key()).pop()?;
        Some(Ending { change: decode(&key[1..]).ok()?, preparation: None })
    }
}

impl Membership {
    /// Ends the user for good, and then leaves every group and deletes those that have no other member. It is refused,
    /// and changes nothing, if the user is the last admin of a group with other members, or if the device stops before
    /// it has published the end. While the change waits, the same call returns it again.
    pub fn delete_account(&mut self, host: &mut impl Host, key: &RecoveryKey) -> Result<ChangeId, Error> {
        let user = self.identity().user();
        if key.user() != user || !self.has_ended() {
            self.check_key(key)?;
            self.require_active()?;
            self.check_rules_for(host, &Action::Undelete, "an account can be deleted")?;
            // It gets the device into the groups where only the key has a seat.
            self.shared.account.lent_key = Some((key.0.clone(), host.clock().now));
        }
        let is_published = self.is_end_published();
        let Shared { changes, lookups, .. } = &mut self.shared;
        let ending = self.ending.get_or_insert_with(|| {
            let change = changes.start(host, None, Asked::DeleteAccount);
            changes.add_part(host, change);
            host.rows_mut().put(Table::Ending.of(&change), &());
            Ending { change, preparation: None }
        });
        if !is_published && ending.preparation.is_none() {
            let (revocation, lookup) = (Revocation::of_account(&key.0), lookups.want_for_app(user));
            let writable = self.groups.iter().filter(|group| group.is_seated()).map(Group::id);
            let sending = writable.filter(|group| host.is_sending(*group)).collect();
            ending.preparation = Some(Preparation { revocation, lookup, synced: BTreeSet::new(), sending });
        }
        Ok(ending.change)
    }

    /// Whether the user has deleted its account, as far as the device knows. The device then counts as revoked.
    pub fn has_ended(&self) -> bool {
        self.shared.account.directory.ending().is_some()
    }

    /// Whether relays hold the proof of that, and the device has nothing left to do about it.
    pub fn is_end_settled(&self) -> bool {
        self.shared.account.proof.is_acted_on
            && self.ending.is_none()
            && !self.groups.any(Group::is_departing)
    }

    /// Whether work in the group must wait until the user's other devices are out. Earlier work is saved before the end.
    pub(super) fn is_ending_in(&self, group: GroupId) -> bool {
        let is_sending = |it: &Preparation| it.sending.contains(&group);
        let ending = self.ending.as_ref().filter(|_| !self.shared.account.proof.is_own);
        ending.is_some_and(|it| !it.preparation.as_ref().is_some_and(is_sending))
    }

    /// A relay says that the user's directory is erased. Only a lookup can prove that.
    pub fn handle_directory_gone(&mut self) {
        let user = self.identity().user();
        if !std::mem::replace(&mut self.shared.account.proof.is_erased, true) {
            self.groups.touch_where(Group::is_seated).for_each(drop);
        }
        if !self.has_ended() {
            self.shared.account.handing_back.doubt(&mut self.shared.lookups, user);
        }
    }

    /// Relays have saved this record of the user's directory.
    pub(super) fn handle_directory_saved(&mut self, digest: Hash) {
        let (topic, account) = (self.shared.account.keys_topic(), &mut self.shared.account);
        account.proof.is_saved |=
            account.directory.ending().is_some_and(|it| Record::digest(&topic, it) == digest);
    }

    /// Sees to it that relays hold the proof of the user's end. Returns when to be called again.
    pub(super) fn advance_proof(&mut self, host: &mut dyn Host) -> Option<Time> {
        self.has_ended().then_some(())?;
        let (user, topic) = (self.identity().user(), self.shared.account.keys_topic());
        // Relays erase both, and nothing in them counts any more.
        [topic, Topic::Inbox(user)].into_iter().for_each(|mail| self.handle_mail_read(mail));
        let Shared { account, changes, lookups, .. } = &mut self.shared;
        let proof = &mut account.proof;
        let answered = proof.lookup.take_if(|lookup| lookup.is_answered());
        proof.is_saved |=
            answered.is_some_and(|it| it.directory.get().is_some_and(|it| it.ending().is_some()));
        let is_own = self.ending.is_some();
        if proof.is_saved && (!proof.is_acted_on || is_own && !proof.is_own) {
            (proof.is_acted_on, proof.is_own) = (true, is_own);
            self.groups.touch_where(Group::is_seated).for_each(drop);
        }
        if proof.is_saved || proof.lookup.is_some() || changes.is_posting_to(topic) {
            return None;
        }
        if proof.retry.fire(host, FIRST_RETRY, LONGEST_RETRY) {
            proof.lookup = Some(lookups.want_for_app(user));
            account.handing_back.doubt(lookups, user);
        }
        Some(proof.retry.at())
    }

    /// Returns whether there are groups to advance again.
    pub(super) fn advance_ending(&mut self, host: &mut impl Host) -> bool {
        let Some(mut ending) = self.ending.take() else { return false };
        let (change, stamp) = (ending.change, self.groups.stamp());
        let part = match ending.preparation.take() {
            _ if self.has_ended() => (self.shared.account.proof.is_own
                && !self.groups.any(Group::is_departing))
            .then_some(Part::Done),
            Some(mut preparation) => match self.prepare_end(host, &mut preparation) {
                Ok(true) => {
                    let Shared { account, changes, .. } = &mut self.shared;
                    account.publish_revocation(host, changes, preparation.revocation, Some(change));
                    None
                }
                Ok(false) => {
                    ending.preparation = Some(preparation);
                    None
                }
                Err(error) => Some(Part::Refused(Refused(error.to_string()))),
            },
            None if self.is_end_published() => None,
            // If relays have refused the end, the change has that reason already.
            None => Some(Part::Refused(Refused(DELETION_INTERRUPTED.into()))),
        };
        let Some(part) = part else {
            self.ending = Some(ending);
            return self.groups.stamp() != stamp;
        };
        if matches!(part, Part::Refused(_)) {
            for group in self.groups.touch_where(Group::is_seated) {
                group.take_back_notice(&mut self.shared.with(host));
            }
        }
        self.shared.account.lent_key = None;
        host.rows_mut().delete(Table::Ending.of(&change));
        self.shared.events.extend(self.shared.changes.end_part(host, change, part));
        true
    }

    fn is_end_published(&self) -> bool {
        let account = &self.shared.account;
        self.has_ended() || account.confirming.awaits_an_end(&account.directory)
    }

    /// Returns whether the end may be published: every group can do without the user, whose work is saved.
    fn prepare_end(&mut self, host: &mut impl Host, preparation: &mut Preparation) -> Result<bool, Error> {
        let Preparation { revocation, lookup, synced, sending } = preparation;
        self.require_active()?;
        sending.retain(|id| {
            self.groups.get(*id).is_some_and(|it| it.is_seated() && !it.is_kept()) && host.is_sending(*id)
        });
        let is_read = lookup.is_answered() && self.shared.is_mail_fresh(host);
        if !is_read || self.check_took_over(&revocation.signer).transpose()?.is_none() {
            return Ok(false);
        } else if self.shared.account.directory.is_disowned(&revocation.signer) {
            return Err(Error::Invalid(crate::DeviceStanding::KeyReplaced.to_string()));
        }
        let unsynced = self.groups.touch_where(|it| it.may_be_users() && !synced.contains(&it.id()));
        let unsynced = Vec::from_iter(unsynced.map(look_at));
        synced.extend(&unsynced);
        let is_busy = |id: &GroupId| {
            !self.is_in_step(*id)
                || self.groups.get(*id).is_some_and(|it| !it.is_seated() && it.awaits_seat())
        };
        if !unsynced.is_empty() || !sending.is_empty() || synced.iter().any(is_busy) || host.date().is_none()
        {
            return Ok(false);
        }
        let mut unwarned = Vec::new();
        for id in synced.iter() {
            match self.groups.consult(*id).map(|group| group.way_out(&mut self.shared.with(host))) {
                Some(WayOut::None) => {
                    let why = Reason::LastAdmin;
                    let why = format!("in group {id}: {why}; name another admin or delete the group first");
                    return Err(Refused(why).into());
                }
                Some(WayOut::AfterNotice) => unwarned.push(*id),
                Some(WayOut::Open) | None => {}
            }
        }
        for id in &unwarned {
            let group = self.groups.touch(*id).expect("it has just been consulted");
            group.give_notice(&mut self.shared.with(host), true);
        }
        Ok(unwarned.is_empty())
    }
}

fn look_at(group: &mut Group) -> GroupId {
    group.try_secrets_again();
    group.sync();
    group.id()
}
