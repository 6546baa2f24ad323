//! Following a group's certified epochs, from the first.

use tessellate_consensus::{is_backdated, is_certified, is_fork, is_valid_certificate};
use tessellate_group::{EpochHeader, EpochValue, Transition};
use tessellate_wire::epoch::{Certificate, Epoch};
use tessellate_wire::{DeviceId, Hash};

use super::kept_epochs::{keep_epoch, kept_epoch};
use super::replica::Rejected;
use super::upkeep::Pace;
use super::{Context, Group};
use crate::{Event, Status};

impl Group {
    pub(super) fn handle_epochs(&mut self, context: &mut Context, epochs: &[Epoch], newest: u64) {
        if let Some(genesis) = epochs.first().filter(|epoch| epoch.number() == 0) {
            self.handle_genesis(context, genesis);
        }
        self.guests.handle_epochs(context.host, epochs, newest);
        if self.seeking.is_some() {
            return;
        }
        self.keep_lead_in(context, epochs);
        for epoch in epochs {
            match (self.info().status, epoch.number().checked_sub(self.info().epoch)) {
                (Status::Creating, Some(0)) => self.confirm_creation(context, epoch),
                (Status::Member, Some(1)) if self.is_backdated(context, &epoch.certificate) => break,
                (Status::Member, Some(1)) if self.is_too_new(context, epoch) => break,
                (Status::Member, Some(1)) => self.enter(context, epoch),
                (Status::Member, None | Some(0)) => self.compare(context, &epoch.certificate),
                _ => break,
            }
        }
        self.handle_relay_epoch(context, Some(newest));
        if epochs.is_empty() {
            self.catch_up.handle_answer(context.host);
        }
        if let Some(nudge) = &mut self.nudge {
            nudge.handle_epochs();
        }
    }

    fn is_too_new(&mut self, context: &mut Context, epoch: &Epoch) -> bool {
        let is_newer = |header: EpochHeader| header.rules > context.settings.newest_rules;
        let is_too_new = EpochValue::header_of(&epoch.value).is_ok_and(is_newer)
            && is_certified(context.host.federation(), self.id(), epoch);
        self.summary.info.needs_upgrade |= is_too_new;
        is_too_new
    }

    /// The same for a certified Welcome, which is where a newcomer or a long absence starts.
    pub(super) fn is_welcome_too_new(&mut self, context: &Context, value: &EpochValue) -> bool {
        let is_too_new = value.header.rules > context.settings.newest_rules;
        self.summary.info.needs_upgrade |= is_too_new;
        is_too_new
    }

    pub(super) fn handle_fork(&mut self, context: &mut Context, certificates: &[Certificate; 2]) {
        let choice = certificates[0].choice;
        if choice.group == self.id()
            && is_fork(context.host.federation(), certificates)
            && !certificates.iter().any(|certificate| self.is_backdated(context, certificate))
        {
            self.stop_at_fork(context, choice.slot);
        }
    }

    /// Brings the summary up to date with the loaded state.
    pub(super) fn summarise(&mut self, context: &Context, status: Status) {
        let (Some(replica), identity) = (&self.replica, context.account.identity()) else { return };
        let (member, summary) = (&replica.member, &mut self.summary);
        let (roster, seat) = (member.roster(), member.roster().seat(identity.device()));
        summary.info.status = status;
        summary.info.epoch = roster.epoch();
        summary.info.fingerprint = roster.fingerprint();
        summary.info.role = roster.role(identity.user()).filter(|_| seat.is_some() && !roster.is_deleted());
        summary.info.title = member.title().unwrap_or(std::mem::take(&mut summary.info.title));
        summary.is_title_stale = status == Status::Member && member.lacks_key_of_title();
        summary.info.is_title_stale = summary.is_title_stale;
        summary.key = member.key(roster.epoch());
        summary.keyed_unix_s = match seat {
            // A lone device's rotation would shut nobody out, and no checkpoint would ever drop it.
            Some(_) if member.is_only_device() => u64::MAX,
            Some(seat) if !member.lacks_standby() => seat.keyed_unix_s,
            _ => 0,
        };
        summary.ownership.follow(roster, status);
        self.is_summary_stored = false;
        self.show();
    }

    /// The device is a member from this epoch on.
    pub(super) fn take_seat(&mut self, context: &mut Context, committer: DeviceId) {
        let group = self.id();
        self.summarise(context, Status::Member);
        self.summary.info.committer = Some(committer);
        (self.summary.invited_unix_s, self.summary.removed_unix_s) = (None, None);
        self.catch_up.handle_seated(self.summary.info.epoch);
        self.keep_own_entrance(committer);
        // The subscription so far was refused, or was to a group that the relay did not know.
        self.is_watched = false;
        context.events.push_back(Event::Joined { group });
        self.announce(context, false);
        self.handle_seated(context);
        self.plan_filling(context, Pace::Brisk);
        self.open_mailed_links(context);
        self.review();
    }

    fn enter(&mut self, context: &mut Context, epoch: &Epoch) {
        let group = self.id();
        let Some(replica) = self.load(context.host, context.account) else { return };
        match replica.enter(context.host.federation(), &context.account.keyring, epoch) {
            Ok((committer, transition)) => {
                let is_own = replica.committer.has_offered(epoch.certificate.choice.value);
                if is_own {
                    replica.make_way_for_filling(context.host, &transition);
                }
                replica
                    .member
                    .roster()
                    .moves()
                    .into_iter()
                    .for_each(|moves| context.host.note_moves(group, moves));
                self.summary.info.committer = Some(committer);
                keep_epoch(context.host, group, epoch);
                context.host.note_purged(group, &transition.purged.boards);
                self.review_followers_after(context, epoch, &transition);
                self.handle_transition(context, &transition);
                self.consider_checkpoint(context, &transition, is_own);
            }
            Err(Rejected::Forked) => self.stop_at_fork(context, epoch.number() - 1),
            Err(error) => tracing::warn!(?group, epoch = epoch.number(), %error, "cannot enter an epoch"),
        }
    }

    fn handle_transition(&mut self, context: &mut Context, transition: &Transition) {
        let Some(roster) = self.replica.as_ref().map(|replica| replica.member.roster()) else { return };
        let status = match roster.seat(context.account.identity().device()) {
            _ if roster.is_deleted() => Status::Deleted,
            Some(_) => Status::Member,
            None => Status::Removed,
        };
        self.open_mailed_links(context);
        self.summarise(context, status);
        self.catch_up.handle_entered(if status == Status::Member { transition.epoch } else { u64::MAX });
        self.announce(context, transition.revokes());
        let outcomes = self.weigh_epoch(context, transition);
        self.settle_wishes(context, outcomes);
        self.report_lapsed_leave(context, transition);
        self.review();
        if !transition.access.is_empty() || transition.mends_keys {
            self.plan_filling(context, Pace::Gentle);
        }
        if status != Status::Member {
            self.handle_unseated(context, transition.epoch);
        }
    }

    pub(super) fn handle_unseated(&mut self, context: &mut Context, epoch: u64) {
        self.summary_mut().removed_unix_s = Some(context.host.date().unwrap_or(u64::MAX));
        self.reclaimed_at = None;
        let is_awaited = self.nudge.is_some() || self.was_asked_to_sync;
        self.abandon_wishes(context);
        self.mail_skipped_keys(context);
        // The user may have been added again since, so a sync goes on as that of a removed device.
        if is_awaited {
            self.sync();
        }
        context.events.push_back(Event::Removed { group: self.id(), epoch });
    }

    pub(super) fn announce(&self, context: &mut Context, revokes: bool) {
        let (group, epoch, fingerprint) = (self.id(), self.info().epoch, self.info().fingerprint);
        context.events.push_back(Event::Epoch { group, epoch, fingerprint, revokes });
    }

    /// Checks an epoch that the device has already entered against the value that it entered.
    pub(super) fn compare(&mut self, context: &mut Context, certificate: &Certificate) {
        let (group, number) = (self.id(), certificate.choice.slot);
        let entered: Option<Hash> = match number == self.info().epoch {
            true => Some(self.info().fingerprint).filter(|_| self.holds_an_epoch()),
            false => kept_epoch(context.host, group, number).map(|kept| kept.certificate.choice.value),
        };
        if entered.is_some_and(|value| value != certificate.choice.value)
            && self.is_own_certificate(context, certificate)
            && !self.is_backdated(context, certificate)
        {
            self.stop_at_fork(context, number);
        }
    }

    pub(super) fn is_own_certificate(&self, context: &Context, certificate: &Certificate) -> bool {
        certificate.choice.group == self.id() && is_valid_certificate(context.host.federation(), certificate)
    }

    /// Whether it is under keys that the group has left behind, and so may be a forgery.
    pub(super) fn is_backdated(&self, context: &Context, certificate: &Certificate) -> bool {
        let newest = || Some(kept_epoch(context.host, self.id(), self.info().epoch)?.certificate);
        is_backdated(context.host.federation(), certificate, newest)
    }

    pub(super) fn stop_at_fork(&mut self, context: &mut Context, epoch: u64) {
        tracing::error!(group = ?self.id(), epoch, "relays certified two values for one epoch");
        let summary = self.summary_mut();
        (summary.info.status, summary.key) = (Status::Forked, None);
        self.seeking = None;
        context.host.sync_rows();
        context.events.push_back(Event::Forked { group: self.id(), epoch });
    }
}
