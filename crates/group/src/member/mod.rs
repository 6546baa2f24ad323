//! A group as one of its seats holds it.

use tessellate_wire::Rng;

use crate::{
    Action, ContentKey, EpochValue, Error, Identity, Intent, KeyPackage, Keyring, Roster, Transition,
};

#[derive(Clone)]
pub struct Member {}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Status {
    Active,
    /// Still a member, and still following the roster, but a chosen commit gave it no usable key.
    /// It asks to `Rejoin`, and proposes a reset if nobody commits that.
    LockedOut,
    /// Removed, or the group is deleted. Earlier keys remain. If added again, it joins afresh.
    Removed,
}

impl Member {
    /// A group with the creator as admin and `actions` already applied. Store the member, then propose
    /// the value; use the member once the value is certified.
    pub fn create(
        identity: &Identity,
        actions: Vec<Action>,
        unix_s: u64,
        rng: &mut Rng,
    ) -> Result<(Member, EpochValue), Error> {
        todo!()
    }
    /// From the certified value that seated this identity, with its Welcome. Holds every earlier key.
    pub fn join(identity: &Identity, keyring: &mut Keyring, value: &EpochValue) -> Result<Member, Error> {
        todo!()
    }
    /// A value for the next epoch that decides as many of `intents` as it can, in order. It skips those
    /// that are not waiting or would remove this device. Store the member before sending the value.
    /// The epoch does not move until the chosen value, this or another, is given to [`Member::process`].
    pub fn propose(&mut self, intents: &[Intent], unix_s: u64, rng: &mut Rng) -> Result<EpochValue, Error> {
        todo!()
    }
    /// Like [`Member::propose`], but keys the group afresh from the other seats' last-resort packages.
    /// Works while locked out. A seat without a package stays a member, locked out until it rejoins.
    pub fn propose_reset(
        &mut self,
        packages: &[KeyPackage],
        intents: &[Intent],
        unix_s: u64,
        rng: &mut Rng,
    ) -> Result<EpochValue, Error> {
        todo!()
    }
    /// Enters the next epoch, given its certified value. The Welcome is never needed.
    /// After an error nothing has changed.
    pub fn process(&mut self, keyring: &Keyring, value: &EpochValue) -> Result<Transition, Error> {
        todo!()
    }
    /// Store the member before sending the intent. It stays good while epochs pass.
    pub fn update_key(&mut self, rng: &mut Rng) -> Result<Action, Error> {
        todo!()
    }
    pub fn set_title(&self, title: &str, rng: &mut Rng) -> Result<Action, Error> {
        todo!()
    }
    pub fn title(&self) -> Option<String> {
        todo!()
    }
    /// After a reset: shares the keys that this device holds and that newcomers could not reach.
    pub fn missing_links(&self) -> Option<Action> {
        todo!()
    }
    pub fn status(&self) -> Status {
        todo!()
    }
    pub fn roster(&self) -> &Roster {
        todo!()
    }
    pub fn epoch(&self) -> u64 {
        todo!()
    }
    /// The content key of any epoch up to the newest.
    pub fn key(&self, epoch: u64) -> Option<ContentKey> {
        todo!()
    }
    /// Holds secrets, and pending proposals and key updates.
    pub fn to_bytes(&self) -> Vec<u8> {
        todo!()
    }
    pub fn from_bytes(identity: &Identity, bytes: &[u8]) -> Result<Member, Error> {
        todo!()
    }
}
