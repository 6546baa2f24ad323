//! Finding the keys that a backup's reset has skipped.
//!
//! The seat of a secret follows every epoch, but cannot share what it holds. So a member that lacks a key follows the
//! seat of each secret that it has, takes the key from there, and shares it like any other.

use tessellate_group::{Action, ContentKey};
use tessellate_wire::{DeviceId, Time};

use super::{Context, Goal, Group};
use crate::Status;
use crate::retry::Retry;
use crate::timers::{LONGEST_WELCOME_WAIT, WELCOME_WITHIN};

const ATTEMPTS_PER_RELAY: u32 = 3;

#[derive(Default)]
pub(super) struct KeySearch {
    /// As of the last review.
    lacks_keys: bool,
    pub retry: Retry,
}

/// Whether the seat of a recovery key may still give the device something in a group.
#[derive(PartialEq, Eq)]
pub(crate) enum KeyUse {
    /// Not known yet, or it is doing so now.
    Open,
    /// It may, but the device does not have the key.
    Possible,
    Exhausted,
}

impl Group {
    /// The app has given the device a recovery key.
    pub fn try_secrets_again(&mut self) {
        self.guests.spent.clear();
        self.review();
    }

    pub fn may_use_secrets(&self) -> bool {
        match self.info().status {
            Status::Member => self.upkeep.needs_review || !self.guests.all.is_empty(),
            Status::Joining => !self.is_invited_in_vain(),
            _ => self.is_returning() || self.seeking.as_ref().is_some_and(|seeking| seeking.is_admitted()),
        }
    }

    pub fn may_use_secret(&self, secret: DeviceId) -> bool {
        self.may_use_secrets() && !self.guests.is_in_vain(secret)
    }

    /// Whether the device knows of something that it has not been able to get here.
    pub fn is_wanting(&self) -> bool {
        self.key_search.lacks_keys || self.info().status == Status::Joining && !self.is_invited_in_vain()
    }

    /// Call after [`Self::sync`]. `held` is the key's id, if the device has the key.
    pub fn use_of_key(&self, held: Option<DeviceId>) -> KeyUse {
        let is_sharing =
            || self.wishes.values().any(|wish| matches!(wish.goal, Goal::Act(Action::ShareKeys(_))));
        match (self.info().status, &self.seeking, held) {
            (Status::Member, ..) if !self.is_caught_up() || self.may_use_secrets() || is_sharing() => {
                KeyUse::Open
            }
            (Status::Member, _, None) if self.key_search.lacks_keys => KeyUse::Possible,
            (_, Some(seeking), None) if seeking.is_admitted() => KeyUse::Possible,
            (_, Some(seeking), _)
                if !seeking.is_settled() && !held.is_some_and(|key| self.guests.is_in_vain(key)) =>
            {
                KeyUse::Open
            }
            _ => KeyUse::Exhausted,
        }
    }

    pub(super) fn plan_key_search(&mut self, context: &mut Context) {
        let member = self.member(context.host, context.account);
        self.key_search.lacks_keys = member.is_some_and(|member| member.lacks_keys_from(0));
        if self.key_search.lacks_keys {
            self.guests.try_own_secrets(context.account, self.id());
        }
    }

    pub(super) fn advance_key_search(&mut self, context: &mut Context) -> Option<Time> {
        if !self.guests.all.is_empty() {
            let held: Vec<_> = self.guests.all.iter().flat_map(|guest| guest.keys()).collect();
            self.learn_keys(context, &held);
            let (member, date) = (&self.replica.as_ref()?.member, context.host.date());
            self.guests.end(context.host, |guest| !guest.may_help(member, date));
        }
        self.take_guests_keys(context);
        let (Some(guest), retry) = (self.guests.all.first_mut(), &mut self.key_search.retry) else {
            self.key_search.retry = Retry::default();
            return None;
        };
        if retry.fire(context.host, WELCOME_WITHIN, LONGEST_WELCOME_WAIT) {
            if retry.calls_for_another_relay(ATTEMPTS_PER_RELAY) {
                context.host.report_stuck();
            }
            guest.ask_again(context.host, false);
        }
        guest.follow(context.host);
        Some(retry.at())
    }

    /// Those of epochs that are not past yet are kept, in case the device is locked out of them.
    fn take_guests_keys(&mut self, context: &mut Context) {
        let newest = self.info().epoch;
        let past: Vec<_> = self.guests.keys.extract_if(.., |(epoch, _)| *epoch < newest).collect();
        if !past.is_empty() {
            self.learn_keys(context, &past);
        }
    }

    fn learn_keys(&mut self, context: &mut Context, keys: &[(u64, ContentKey)]) {
        if let Some(replica) = self.load(context.host, context.account)
            && replica.member.learn_keys(keys)
        {
            replica.note_new_secrets();
            self.review();
        }
    }
}
