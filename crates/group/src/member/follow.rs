//! Entering epochs that consensus has chosen.

use bytes::Bytes;

use super::seeds::standby;
use super::{Member, Mls, Root, Roots};
use crate::error::require;
use crate::history::Keys;
use crate::mls::{Keyed, Position, Public, in_batch, quickly};
use crate::roster::Decision;
use crate::step::Step;
use crate::value::Welcome;
use crate::{Access, EpochValue, Error, Identity, Keyring, Roster, Transition};

impl Member {
    /// From the certified value that seated this identity, with its Welcome. Holds every earlier key.
    /// If the Welcome's secrets are of no use, the member starts out locked out.
    pub fn join(identity: &Identity, keyring: &mut Keyring, value: &EpochValue) -> Result<Member, Error> {
        Member::join_first(identity, keyring, value, &Roots::default(), |_| Ok(()))
    }

    /// For a device that has lost the seat of this state. The result has its keys, and may be on probation.
    pub fn join_again(&self, keyring: &mut Keyring, value: &EpochValue) -> Result<Member, Error> {
        require(value.group() == self.roster.group(), "the Welcome is to another group")?;
        Member::join_first(&self.identity, keyring, value, &self.roots(), |member| {
            member.succeed(self, value)
        })
    }

    /// For a device that holds nothing of the group but the roots of a cleared seat. It joins only if `vet` agrees.
    pub fn join_first(
        identity: &Identity,
        keyring: &mut Keyring,
        value: &EpochValue,
        earlier: &Roots,
        vet: impl FnOnce(&mut Member) -> Result<(), Error>,
    ) -> Result<Member, Error> {
        let (welcome, roster) = value.open_welcome()?;
        let open = |keyring: &Keyring, root: Root| {
            Some((Keyed::join(identity, keyring.secrets(), &welcome.secrets, &welcome.tree).ok()?, root))
        };
        let by_standby = |root| open(&standby(identity, roster.group(), root), root);
        let position = Position::of(&welcome.group_info);
        let joined = open(keyring, None).or_else(|| earlier.iter().find_map(by_standby));
        let (joined, root) = joined.filter(|((keyed, _), _)| is_in_step(keyed, &position, value)).unzip();
        let (keyed, used) = joined.unzip();
        let mut member = Member::seated(identity, welcome, roster, keyed)?;
        vet(&mut member)?;
        used.iter().for_each(|used| keyring.mark_used(used));
        (member.root, member.pending) = (root.unwrap_or(earlier.root), earlier.pending.clone());
        Ok(member)
    }

    /// Skips to a certified checkpoint, given its Welcome. A copy that a key update has left behind arrives
    /// locked out, and so on probation. After an error nothing has changed.
    pub fn resume(&mut self, keyring: &Keyring, checkpoint: &EpochValue) -> Result<(), Error> {
        let (welcome, roster) = checkpoint.open_welcome_after(&self.roster)?;
        let position = Position::of(&welcome.group_info);
        let leaf = self.take_new_leaf(keyring, &welcome.secrets, &welcome.tree);
        let (keyed, root) = leaf.filter(|(keyed, _)| is_in_step(keyed, &position, checkpoint)).unzip();
        let mut resumed = Member::seated(&self.identity, welcome, roster, keyed)?;
        resumed.succeed(self, checkpoint)?;
        (resumed.root, resumed.pending) = (root.unwrap_or(self.root), std::mem::take(&mut self.pending));
        resumed.pending.handle_epoch(resumed.root);
        *self = resumed;
        Ok(())
    }

    fn seated(
        identity: &Identity,
        welcome: Welcome,
        roster: Roster,
        keyed: Option<Keyed>,
    ) -> Result<Member, Error> {
        if roster.access(identity.device()) == Access::None {
            return Err(Error::NotMember);
        }
        let (mls, key) = match keyed {
            Some(keyed) => {
                let has_no_strangers = keyed.leaves().devices().all(|device| roster.seat(device).is_some());
                require(has_no_strangers, "the tree has a leaf that the roster does not show")?;
                let key = keyed.content_key()?;
                (Mls::Keyed(Box::new(keyed)), Some(key))
            }
            None => {
                let public = in_batch(|| Public::observe(&welcome.group_info, Some(&welcome.tree)))?;
                (Mls::Public(Box::new(public)), None)
            }
        };
        let member = Member::new(identity, roster, mls, Keys::new(welcome.history, key));
        let is_unproven = member.roster.group().is_bound() && member.keys.get(0).is_none();
        Ok(Member { proven_through: is_unproven.then_some(0), ..member })
    }

    /// From the certified epoch 0 of a group that a copy of this device created. No Welcome seats a founder.
    pub fn join_as_founder(
        identity: &Identity,
        keyring: &Keyring,
        value: &EpochValue,
    ) -> Result<Member, Error> {
        require(value.header.committer == identity.device(), "another device founded the group")?;
        let mut member = Member::new(identity, Roster::empty(), Mls::Gone, Keys::default());
        member.take_step(keyring, Step::check(&member.roster, None, value)?, value)?;
        Ok(member)
    }

    /// Enters the next epoch, given its certified value. The Welcome is never needed.
    /// After an error nothing has changed.
    pub fn process(&mut self, keyring: &Keyring, value: &EpochValue) -> Result<Transition, Error> {
        let hash = value.hash();
        if let Some(prepared) = self.prepared.take_if(|prepared| prepared.value == hash) {
            return self.enter(value, prepared.decision, Mls::Keyed(Box::new(prepared.mls)), prepared.root);
        }
        let leaves = self.leaves()?;
        let step = quickly(|| Step::check(&self.roster, Some(&leaves), value))?;
        self.take_step(keyring, step, value)
    }

    fn take_step(&mut self, keyring: &Keyring, step: Step, value: &EpochValue) -> Result<Transition, Error> {
        let (mls, root) = match step.decision.roster.access(self.identity.device()) {
            Access::None => (Mls::Gone, self.root),
            _ => self.follow(keyring, &step, value)?,
        };
        self.enter(value, step.decision, mls, root)
    }

    pub(super) fn enter(
        &mut self,
        value: &EpochValue,
        decision: Decision,
        mls: Mls,
        root: Root,
    ) -> Result<Transition, Error> {
        let mls = if decision.roster.is_deleted() { Mls::Gone } else { mls };
        let key = if let Mls::Keyed(keyed) = &mls { Some(keyed.content_key()?) } else { None };
        self.keys.push(value.header.key, &decision.links, key);
        self.roster = decision.roster;
        self.review_probation();
        self.mls = mls;
        self.prepared = None;
        self.rehearsal.take_if(|rehearsal| rehearsal.previous != self.roster.fingerprint());
        self.root = root;
        self.pending.handle_epoch(root);
        Ok(decision.transition)
    }

    fn follow(&mut self, keyring: &Keyring, step: &Step, value: &EpochValue) -> Result<(Mls, Root), Error> {
        let device = self.identity.device();
        let handovers = step.decision.handovers.iter().filter(|(author, _)| *author == device);
        handovers.for_each(|(_, sealed)| self.receive_root(sealed));
        let is_own = value.header.committer == device;
        if is_own && let Some((keyed, root)) = self.remake_commit(step, value) {
            return Ok((Mls::Keyed(Box::new(keyed)), root));
        }
        let public = if is_own || !self.follow_with_keys(step) {
            self.follow_in_public(step)?
        } else if has_key_of(self.keyed()?, value) {
            let update = step.decision.updates.get(&self.identity.device());
            let root = update.and_then(|update| self.pending.update(update)).or(self.root);
            return Ok((std::mem::replace(&mut self.mls, Mls::Gone), root));
        } else {
            self.keyed()?.to_public()?
        };
        let new_leaf = |secrets: &Bytes| self.take_new_leaf(keyring, secrets, &public.tree().ok()?);
        let leaf = step.body.secrets.as_ref().and_then(new_leaf);
        let position = Some(public.position(&step.commit));
        Ok(match leaf.filter(|(keyed, _)| is_in_step(keyed, &position, value)) {
            Some((keyed, root)) => (Mls::Keyed(Box::new(keyed)), root),
            None => (Mls::Public(Box::new(public)), self.root),
        })
    }

    /// Nothing public says which root the commit was made with, so each that is held is tried.
    fn remake_commit(&self, step: &Step, value: &EpochValue) -> Option<(Keyed, Root)> {
        let (nonce, changes) = (step.commit.nonce(), &step.decision.changes);
        let kept = self.root.filter(|_| step.fresh.is_none());
        let in_reset = self.root.filter(|_| step.fresh.is_some()).map(Some);
        std::iter::once(kept).chain(in_reset).chain(self.pending.roots()).find_map(|root| {
            let seeds = self.pending.commit(value.hash()).unwrap_or_else(|| self.commit_seeds(root, nonce));
            let keyed = match step.fresh {
                Some(_) => Keyed::start(&self.identity, seeds.basis).ok()?.remake(
                    &step.commit,
                    changes,
                    seeds.commit,
                ),
                None => self.keyed().ok()?.remake(&step.commit, changes, seeds.commit),
            };
            Some((keyed?, root)).filter(|(keyed, _)| has_key_of(keyed, value))
        })
    }

    /// Whether this device's present secrets have led it through another's commit.
    fn follow_with_keys(&mut self, step: &Step) -> bool {
        let device = self.identity.device();
        let own_update = step.decision.updates.get(&device).and_then(|update| self.update_seed(update));
        // Checking the step has unpacked it, and its stored form is about to be outdated.
        if let Mls::Packed(_, unpacked) = &mut self.mls
            && let Some(keyed) = unpacked.take()
        {
            self.mls = Mls::Keyed(keyed);
        }
        let Mls::Keyed(keyed) = &mut self.mls else { return false };
        step.fresh.is_none()
            && !step.decision.rekeyed.contains(&device)
            && keyed.follow(&step.commit, &step.decision.changes, own_update).is_ok()
    }

    /// An error here means that no honest relay would have voted for the value.
    fn follow_in_public(&self, step: &Step) -> Result<Public, Error> {
        let after = |basis: &Public| basis.after(&step.commit, &step.decision.changes);
        match (&step.fresh, &self.mls) {
            (Some(fresh), _) => after(fresh),
            (None, Mls::Public(public)) => after(public),
            (None, _) => after(&self.keyed()?.to_public()?),
        }
    }

    /// A leaf from a published key package comes with no root. One from a standby keeps the standby's.
    fn take_new_leaf(&self, keyring: &Keyring, secrets: &[u8], tree: &[u8]) -> Option<(Keyed, Root)> {
        let open =
            |keyring: &Keyring| Some(Keyed::join(&self.identity, keyring.secrets(), secrets, tree).ok()?.0);
        let by_standby = || self.standbys().find_map(|(root, standby)| Some((open(&standby)?, root)));
        open(keyring).map(|keyed| (keyed, None)).or_else(by_standby)
    }
}

fn has_key_of(keyed: &Keyed, value: &EpochValue) -> bool {
    keyed.content_key().is_ok_and(|key| key.hash() == value.header.key)
}

/// For the state that a Welcome's secrets gave.
fn is_in_step(keyed: &Keyed, position: &Option<Position>, value: &EpochValue) -> bool {
    has_key_of(keyed, value) && keyed.position() == *position
}
