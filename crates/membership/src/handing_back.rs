//! Publishing again what relays have lost of the user's directory, as after all five were restored from backups.
//!
//! Three things raise the doubt. Witnesses lack what a majority once held, or a record of the device's own is saved and
//! has not come back, which is for a device that exits before it has asked them, or a step of a handover does not pass.
//! A lookup then shows what is missing.

use std::collections::BTreeMap;

use tessellate_wire::{Hash, Time, Topic, UserId};

use super::account::sign_mail;
use super::lookups::Lookups;
use super::retry::Retry;
use super::{Host, Lookup, Membership};
use crate::rows::Table;
use tessellate_device_base::timers::{FIRST_RETRY, LONGEST_RETRY};

#[derive(Default)]
pub(super) struct HandingBack {
    /// The digests of own records that witnesses have not confirmed, and whether each has come back.
    unconfirmed: BTreeMap<Hash, bool>,
    lookup: Option<Lookup>,
    retry: Retry,
}

impl HandingBack {
    pub fn open(host: &dyn Host) -> HandingBack {
        let unconfirmed = host.rows().all::<Hash, ()>(Table::OwnMail).into_iter();
        HandingBack {
            unconfirmed: unconfirmed.map(|(digest, ())| (digest, false)).collect(),
            ..HandingBack::default()
        }
    }

    pub fn is_idle(&self) -> bool {
        self.lookup.is_none()
    }

    pub fn awaits_witnesses(&self) -> bool {
        self.unconfirmed.values().any(|has_come_back| *has_come_back)
    }

    /// For a device that cannot wait for the next routine round. Returns when to be called again.
    pub fn ask_witnesses(&mut self, host: &mut dyn Host, topic: Topic) -> Option<Time> {
        if !self.awaits_witnesses() {
            self.retry = Retry::default();
            return None;
        }
        if self.retry.fire(host, FIRST_RETRY, LONGEST_RETRY) {
            host.ask_witnesses(topic);
        }
        Some(self.retry.at())
    }

    pub fn handle_published(&mut self, host: &mut dyn Host, digest: Hash) {
        self.unconfirmed.insert(digest, false);
        host.rows_mut().put(Table::OwnMail.of(&digest), &());
    }

    pub fn handle_read(&mut self, digest: Hash) {
        self.unconfirmed.entry(digest).and_modify(|has_come_back| *has_come_back = true);
    }

    pub fn doubt(&mut self, lookups: &mut Lookups, user: UserId) {
        self.lookup.get_or_insert_with(|| lookups.want_for_app(user));
    }

    /// The directory is too large to look up.
    pub fn give_up(&mut self) {
        self.lookup = None;
    }

    fn forget(&mut self, host: &mut dyn Host, is_done: impl Fn(&Hash, bool) -> bool) {
        for (digest, _) in self.unconfirmed.extract_if(.., |digest, is_back| is_done(digest, *is_back)) {
            host.rows_mut().delete(Table::OwnMail.of(&digest));
        }
    }
}

impl Membership {
    /// The device has read all that a majority of relays hold of its user's directory. `is_confirmed` says that they
    /// hold all that it has read, and `is_loss` that none holds something which a majority once did.
    pub fn handle_directory_witnessed(&mut self, host: &mut impl Host, is_confirmed: bool, is_loss: bool) {
        let (user, changes) = (self.identity().user(), &self.shared.changes);
        let own = &mut self.shared.account.handing_back;
        if is_loss {
            // It stands for what is lost, so that the doubt outlasts a restart.
            own.handle_published(host, Hash::ZERO);
        }
        own.forget(host, |_, has_come_back| has_come_back && is_confirmed);
        if own.unconfirmed.iter().any(|(digest, is_back)| !is_back && !changes.is_posting(digest)) {
            own.doubt(&mut self.shared.lookups, user);
        }
    }

    pub(super) fn advance_handing_back(&mut self, host: &mut dyn Host) {
        let (account, changes) = (&mut self.shared.account, &mut self.shared.changes);
        let Some(lookup) = account.handing_back.lookup.take_if(|lookup| lookup.is_answered()) else { return };
        // Until then its own packages do not count, and so would not be missed.
        if account.directory.is_admitted(&account.identity().credential) {
            account.handing_back.forget(host, |digest, is_back| !is_back && !changes.is_posting(digest));
        }
        let (own, topic) = (account.identity(), account.keys_topic());
        let at_relays = lookup.directory.get().expect("it is answered");
        for mail in account.directory.mail_lacking_in(at_relays, own.device()) {
            let record = sign_mail(host, own, topic, &mail);
            changes.post(host, topic, record, None);
        }
    }
}
