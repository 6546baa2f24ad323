//! Making an epoch's value.

use bytes::Bytes;
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::{DeviceId, Rng, encode};

use super::{Member, Mls, Nonce, Prepared, Root, Status};
use crate::chapter::Bookmark;
use crate::error::require;
use crate::history::Keys;
use crate::mls::{Keyed, quickly};
use crate::roster::{Decision, Draft, Spare};
use crate::value::{Basis, Body, Welcome, part_hash};
use crate::{
    Action, Chapter, Chapters, EpochHeader, EpochValue, Error, Identity, Intent, KeyPackage, RULES_VERSION,
    Roster,
};

impl Member {
    /// A group with the creator as admin and `actions` already applied. Store the member, then propose
    /// the value; use the member once the value is certified.
    pub fn create(
        identity: &Identity,
        actions: Vec<Action>,
        unix_s: u64,
        rng: &mut Rng,
    ) -> Result<(Member, EpochValue), Error> {
        Member::create_under(RULES_VERSION, identity, actions, unix_s, rng)
    }

    /// See [`Member::use_rules_up_to`].
    pub fn create_under(
        newest_rules: u16,
        identity: &Identity,
        actions: Vec<Action>,
        unix_s: u64,
        rng: &mut Rng,
    ) -> Result<(Member, EpochValue), Error> {
        let mut member = Member::new(identity, Roster::empty(), Mls::Gone, Keys::default());
        member.use_rules_up_to(newest_rules);
        let nonce: Nonce = random_bytes(rng);
        let mls = Keyed::start(identity, member.commit_seeds(None, &nonce).basis)?;
        let basis = Basis::Founding {
            group_info: mls.group_info(true)?,
            founder: identity.credential.clone(),
            actions,
        };
        let (value, prepared) = member.build(&mls, basis, &[], unix_s, nonce)?;
        member.enter(&value, prepared.decision, Mls::Keyed(Box::new(prepared.mls)), prepared.root)?;
        Ok((member, value))
    }

    /// Its proposals are under the newest rules that the group allows, and none newer than these. It is not stored.
    pub fn use_rules_up_to(&mut self, newest_rules: u16) {
        self.newest_rules = newest_rules;
    }

    /// A value for the next epoch that decides as many of `intents` as it can, in order. It skips those
    /// that are not waiting or would remove this device.
    /// The epoch does not move until the chosen value, this or another, is given to [`Member::process`].
    pub fn propose(&mut self, intents: &[Intent], unix_s: u64, rng: &mut Rng) -> Result<EpochValue, Error> {
        // Taken, since a nonce must serve for one proposal only.
        let rehearsal =
            self.rehearsal.take().filter(|rehearsal| rehearsal.previous == self.roster.fingerprint());
        let build = |nonce| self.build(self.keyed()?, Basis::Previous, intents, unix_s, nonce);
        let built = match rehearsal {
            Some(mut rehearsal) => rehearsal.agreements.lend(|| build(rehearsal.nonce)),
            None => build(random_bytes(rng)),
        }?;
        Ok(self.offer(built))
    }

    /// Like [`Member::propose`], but keys the group afresh: each other seat from its standby, or from its
    /// last-resort package if it has never rotated. A seat with neither stays a member, locked out until it rejoins.
    /// It works while locked out, and `intents` must then hold what [`Member::rejoin`] gave.
    pub fn propose_reset(
        &mut self,
        packages: &[KeyPackage],
        intents: &[Intent],
        unix_s: u64,
        rng: &mut Rng,
    ) -> Result<EpochValue, Error> {
        if self.status() == Status::Removed {
            return Err(Error::NotMember);
        }
        let nonce: Nonce = random_bytes(rng);
        let mls = Keyed::start(&self.identity, self.commit_seeds(None, &nonce).basis)?;
        let seated = packages.iter().filter_map(|package| {
            package
                .device()
                .filter(|device| self.roster.seat(*device).is_some_and(|seat| seat.spare == Spare::Published))
                .map(|device| (device, package.clone()))
        });
        let packages = seated.collect::<std::collections::BTreeMap<_, _>>().into_values().collect();
        let basis = Basis::Reset { group_info: mls.group_info(true)?, packages };
        // A backup skips keys. A user who is on its way out may be their only holder, and can hand them back only
        // under a key that it shares with those who stay. So it goes in the next epoch.
        let is_by_backup = intents.iter().any(|intent| {
            intent.author() == self.identity.device() && matches!(intent.action(), Action::RejoinAfresh(_))
        });
        let removes_user = |intent: &Intent| {
            matches!(
                intent.action(),
                Action::Leave | Action::RemoveUser(_) | Action::RemoveUserKeepingLinks(_)
            )
        };
        let intents: Vec<_> =
            intents.iter().filter(|intent| !(is_by_backup && removes_user(intent))).cloned().collect();
        let built = self.build(&mls, basis, &intents, unix_s, nonce)?;
        Ok(self.offer(built))
    }

    /// The devices whose last-resort packages a checkpoint needs, or `None` if this member should make none.
    /// A seat that started from it would lack any key that no link leads to, and a lone device's backups
    /// must be able to follow every epoch.
    pub fn checkpoint_needs(&self) -> Option<Vec<DeviceId>> {
        let keyed = self.keyed().ok().filter(|_| self.keys.is_unbroken() && !self.is_only_device())?;
        self.roster.seats_without_package(&keyed.leaves(), self.identity.device())
    }

    /// Whether other members can make no checkpoint until this device has updated its key.
    pub fn lacks_standby(&self) -> bool {
        self.keyed().is_ok_and(|keyed| self.roster.lacks_standby(&keyed.leaves(), self.identity.device()))
    }

    /// Like [`Member::propose`], but also seats everyone else again. `intents` must hold a key update that this
    /// member has made, and `packages` be for those that [`Member::checkpoint_needs`].
    pub fn propose_checkpoint(
        &mut self,
        packages: &[KeyPackage],
        intents: &[Intent],
        unix_s: u64,
        rng: &mut Rng,
    ) -> Result<EpochValue, Error> {
        let is_ready = self.fresh_root(intents.iter()).is_some() && self.checkpoint_needs().is_some();
        require(is_ready, "the member cannot make a checkpoint now")?;
        let basis = Basis::Checkpoint { packages: packages.to_vec() };
        let built = self.build(self.keyed()?, basis, intents, unix_s, random_bytes(rng))?;
        Ok(self.offer(built))
    }

    /// Such an intent is left to others. This member lacks its root, and would make the path from the old one.
    pub fn is_rotation_of_copy(&self, intent: &Intent) -> bool {
        intent.author() == self.identity.device()
            && matches!(intent.action(), Action::Rotate { standby, .. }
                if self.root_of(&Spare::Standby(standby.clone().into())).is_err())
            && !self.is_only_device()
    }

    /// The seed of this member's last key update among the intents.
    fn fresh_root<'a>(&self, intents: impl DoubleEndedIterator<Item = &'a Intent>) -> Root {
        intents.rev().filter(|intent| intent.author() == self.identity.device()).find_map(|intent| {
            match intent.action() {
                Action::UpdateKey(update)
                | Action::RotateWithPackage { update, .. }
                | Action::Rotate { update, .. } => self.pending.update(update),
                _ => None,
            }
        })
    }

    /// The root that a commit is made with, and that the member has once it is chosen.
    fn root_after(&self, decision: &Decision, decided: &[&Intent], is_reset: bool) -> Result<Root, Error> {
        let own_spare = |roster: &Roster| roster.seat(self.identity.device()).map(|seat| seat.spare.clone());
        let spare = own_spare(&decision.roster).ok_or(Error::NotMember)?;
        if is_reset {
            return self.root_of(&spare);
        }
        let is_new = own_spare(&self.roster).as_ref() != Some(&spare);
        let fresh = match spare {
            Spare::Lacking => self.fresh_root(decided.iter().copied()),
            _ => is_new.then(|| self.root_of(&spare).ok()).flatten().flatten(),
        };
        Ok(fresh.or(self.root))
    }

    fn offer(&mut self, (value, prepared): (EpochValue, Prepared)) -> EpochValue {
        self.prepared = Some(Box::new(prepared));
        value
    }

    fn build(
        &self,
        mls: &Keyed,
        basis: Basis,
        intents: &[Intent],
        unix_s: u64,
        nonce: Nonce,
    ) -> Result<(EpochValue, Prepared), Error> {
        let committer = self.identity.device();
        let rules = self.newest_rules.min(self.roster.newest_rules_by(committer));
        let is_reset = matches!(basis, Basis::Reset { .. });
        let (leaves, previous) = (mls.leaves(), self.leaves().ok());
        let trees = [previous.as_ref().unwrap_or(&leaves), &leaves];
        let (decided, mut decision) = quickly(|| {
            let new_draft = || Draft::new(&self.roster, trees, &basis, committer, unix_s, rules);
            let mut possible: Vec<_> =
                intents.iter().filter(|intent| !self.is_rotation_of_copy(intent)).collect();
            let mut draft = new_draft()?;
            let mut decided = draft.decide_all(&possible);
            // A link's allowance may last for only one refusal, so the joins that succeed go first.
            if decided.len() < possible.len() && draft.has_refused_a_join {
                let doomed = new_draft()?.doomed_joins(&possible);
                possible.sort_by_key(|intent| doomed.contains(&intent.id()));
                draft = new_draft()?;
                decided = draft.decide_all(&possible);
            }
            if decided.is_empty() && matches!(basis, Basis::Previous) {
                return Err(Error::NothingToCommit);
            }
            Ok((decided, draft.finish()?))
        })?;
        let root = self.root_after(&decision, &decided, is_reset)?;
        let intents: Vec<_> = decided.iter().map(|intent| intent.record().clone()).collect();

        let commit = mls.commit(&decision.changes, &nonce, self.commit_seeds(root, &nonce).commit)?;
        let key = commit.next.content_key()?;
        // A reset links to the last key that is held.
        let link = self.keys.link_from(&key).filter(|_| !self.is_on_probation() || self.keyed().is_ok());
        let chapter = Chapter::due(&self.roster, self.keys.history());
        let (bookmark, _) = Bookmark::after(&self.roster, chapter.as_ref())?;
        decision.roster.set_bookmark(bookmark);
        let roster = decision.record_key(key.hash(), link);
        let welcome = match &commit.secrets {
            Some(secrets) if decision.has_welcome => {
                let mut history = bookmark.rest_of(self.keys.history());
                history.push(key.hash(), &decision.links);
                let (tree, group_info) = (commit.next.tree()?.into(), commit.next.group_info(false)?);
                let roster = decision.roster.for_welcome(&roster)?;
                let welcome = Welcome { secrets: secrets.clone(), tree, group_info, roster, history };
                Some(Bytes::from(encode(&welcome)))
            }
            _ => None,
        };
        let secrets = commit.secrets.filter(|_| !decision.rekeyed.is_empty());
        let body = Body { basis, intents, commit: commit.message, secrets, chapter }.to_bytes();
        let header = EpochHeader {
            rules,
            group: EpochHeader::group_after(&self.roster, rules, key.hash()),
            epoch: self.roster.next_epoch(),
            previous: self.roster.fingerprint(),
            committer,
            unix_s,
            is_reset,
            body: part_hash(&body),
            welcome: welcome.as_deref().map(part_hash),
            roster: part_hash(&roster),
            key: key.hash(),
            link,
        };
        let signature = self.identity.key.sign(&header);
        let value = EpochValue { header, signature, body, welcome, chapters: Chapters::default() };
        decision.roster.settle(&value);
        let prepared = Prepared { value: value.hash(), decision, mls: commit.next, root };
        Ok((value, prepared))
    }
}
