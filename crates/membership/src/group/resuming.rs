//! Coming back to a group whose relays have dropped the epochs that the device missed.
//!
//! It skips to a checkpoint, or learns that it has been removed. Either takes the word of two relays.

use tessellate_group::{EpochValue, Error, Outcome, Progress, Roster, Unseen};
use tessellate_wire::epoch::{Seating, Trimmed};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{Map, RelaySigned, decode};

use super::catch_up::CatchUp;
use super::chapters::Waiting;
use super::{Context, Goal, Group};
use crate::changes::Part;
use crate::refused::{NOT_COMMITTED, OUTCOME_UNKNOWN};
use crate::rows::Table;
use crate::{Refused, Status};

impl Group {
    pub(super) fn handle_trimmed(
        &mut self,
        context: &mut Context,
        notice: &RelaySigned<Trimmed>,
        checkpoint: Option<Box<Seating>>,
    ) {
        let Trimmed { group, first, unseated, ref unseen } = notice.statement;
        if checkpoint.is_some() {
            self.guests.handle_trimmed(first);
            self.lead_in.iter_mut().for_each(|lead_in| lead_in.handle_trimmed(first));
        }
        let is_as_signed = checkpoint.as_ref().is_none_or(|seating| {
            seating.certificate.choice.slot == first
                && self.is_own_certificate(context, &seating.certificate)
                && !self.is_backdated(context, &seating.certificate)
        });
        let is_news = self.is_seated() && group == self.id() && first > self.info().epoch;
        if !(is_news && is_as_signed && notice.is_valid(context.host.federation())) {
            return;
        }
        // Another relay's bare notice must not stop the device from sealing.
        if checkpoint.is_some() || context.host.relay() == Some(notice.relay) {
            self.note_offer(first);
        }
        // An honest relay sends the very next epoch itself. Its Welcome would not seat the device that committed it.
        let is_next = self.info().status == Status::Member && first == self.info().epoch + 1;
        let checkpoint = checkpoint.filter(|_| !is_next);
        let CatchUp { checkpoints, removals, .. } = &mut self.catch_up;
        if checkpoint.is_some() || checkpoints.first_at(notice.relay) < Some(first) {
            checkpoints.add(notice.relay, first, checkpoint);
        }
        if unseated == Some(context.account.identity().device()) {
            removals.add(notice.relay, first, decode(unseen).ok());
        }
        let unseen = removals.agreed().cloned();
        // One of two that differ may be lying about the outcomes, and a third can tell.
        let awaits_third = unseen.is_none()
            && removals.relays() < MAJORITY
            && self.wishes.values().any(|wish| wish.intent.is_some());
        if let Some(checkpoint) = checkpoints.take_seconded(Option::is_some).flatten() {
            self.resume(context, &checkpoint);
        } else if let Some(epoch) = removals.furthest()
            && !awaits_third
            && removals.take_seconded(|_| true).is_some()
        {
            // The earlier of the two epochs may be a liar's, and before the removal.
            self.give_up_seat(context, epoch, unseen.flatten());
        }
    }

    pub(super) fn resume(&mut self, context: &mut Context, checkpoint: &Seating) {
        let (group, left, device) = (self.id(), self.info().epoch, context.account.identity().device());
        let Ok(value) = EpochValue::from_seating(checkpoint) else { return };
        if self.is_welcome_too_new(context, &value) {
            return;
        }
        let value = value.with_chapters(self.chapters());
        let Some(replica) = self.load(context.host, context.account) else { return };
        match replica.resume(context.host, &context.account.keyring, &value) {
            Ok(()) => {}
            Err(Error::ChapterMissing(newest)) => {
                return self.fetch_chapters(context, newest, Waiting::Checkpoint(checkpoint.clone()));
            }
            Err(Error::NotMember) => {
                return self.give_up_seat(context, value.header.epoch, value.unseen_by(device));
            }
            Err(Error::OtherHistory) => return self.stop_at_fork(context, left),
            Err(error) => return tracing::warn!(?group, %error, "cannot start from a checkpoint"),
        }
        let roster = replica.member.roster().clone();
        self.note_skipped_purges(context, &roster);
        self.gathering = None;
        let was_created = self.info().status == Status::Member;
        self.summarise(context, Status::Member);
        self.summary.info.committer = Some(value.header.committer);
        self.end_forgotten_wishes(context, Some(&roster), roster.unseen_by(device), left);
        self.weigh_skipped_epochs(context, &roster, left);
        self.settle_wishes(context, Map::default());
        if !was_created {
            context.host.rows_mut().delete(Table::Genesis.of(&group));
            self.take_seat(context, value.header.committer);
        } else if let Some(seat) = roster.seat(device).filter(|seat| seat.joined > left) {
            self.summary.info.status = Status::Removed;
            self.handle_unseated(context, seat.joined - 1);
            self.take_seat_again(context, value.header.committer);
        } else {
            self.catch_up.handle_entered(roster.epoch());
            self.announce(context, roster.last_revocation() > left);
            self.review();
        }
    }

    /// The device was removed in `epoch` or before. Its state stays that of the last epoch that it entered.
    fn give_up_seat(&mut self, context: &mut Context, epoch: u64, unseen: Option<Unseen>) {
        if self.info().status == Status::Creating {
            context.host.rows_mut().delete(Table::Genesis.of(&self.id()));
            for id in self.wish_ids(|wish| matches!(wish.goal, Goal::Create)) {
                self.end_wish(context, id, Part::Committed { epoch: 0 });
            }
        }
        let summary = self.summary_mut();
        (summary.info.status, summary.info.role, summary.key) = (Status::Removed, None, None);
        self.catch_up = CatchUp::default();
        self.end_forgotten_wishes(context, None, unseen, self.info().epoch);
        self.handle_unseated(context, epoch);
    }

    /// An intent that has expired unseen may have been committed, so it must not be signed again.
    /// Only a second key rotation or revocation would do no harm.
    fn end_forgotten_wishes(
        &mut self,
        context: &mut Context,
        roster: Option<&Roster>,
        unseen: Option<Unseen>,
        left: u64,
    ) {
        let forgotten = self.wish_ids(|wish| {
            let is_forgotten = |intent| {
                roster.is_none_or(|roster| {
                    roster.progress(intent) == Progress::Expired && !matches!(wish.goal, Goal::Rotate)
                })
            };
            !wish.goal.is_in_every_group() && wish.intent.as_ref().is_some_and(is_forgotten)
        });
        for id in forgotten {
            let wish = &self.wishes[&id];
            let commit = unseen.as_ref().and_then(|unseen| unseen.commit_of(wish.request()));
            let part = match (commit, roster.zip(wish.intent.as_ref())) {
                (Some((epoch, outcome)), _) => match (outcome, &wish.goal) {
                    (Outcome::Committed { left_out }, Goal::Add { user, .. }) if !left_out.is_empty() => {
                        Part::PartlyAdded { epoch, user: *user, why: left_out[0].1.into() }
                    }
                    _ => Part::Committed { epoch },
                },
                (None, Some((roster, intent))) if roster.shows_effect_of(intent) => {
                    Part::Committed { epoch: roster.epoch() }
                }
                _ if !unseen.as_ref().is_some_and(|unseen| unseen.is_whole_after(left)) => {
                    Part::Refused(Refused(OUTCOME_UNKNOWN.into()))
                }
                // It ends like any wish of a device that has lost its seat.
                (None, None) => continue,
                (None, Some(_)) => wish.goal.refused(Refused(NOT_COMMITTED.into())),
            };
            self.end_wish(context, id, part);
        }
    }
}
