//! The membership half of a device: its account, its groups' epochs, and the changes that it asks for.
#![allow(unused_variables, dead_code)]

mod api;
mod host;
mod identity;
mod text;

pub use api::*;
pub use host::Host;
pub use identity::{Enrolment, Identity, LinkCode, RecoveryKey};
pub use tessellate_group::{ContentKey, Role};
use tessellate_wire::device::Operation;
use tessellate_wire::epoch::EpochReply;
use tessellate_wire::log::Records;
use tessellate_wire::{DeviceId, GroupId, Hash, Refusal, Time, Topic, UserId};

pub struct Membership {
    identity: Identity,
}

impl Membership {
    /// Sets up a new store. Publishing the device's key packages is part of [`Membership::is_account_settled`].
    pub fn enrol(host: &mut impl Host, settings: Settings, enrolment: Enrolment) -> Membership {
        Membership { identity: Identity::enrol(&enrolment, host.rng()) }
    }
    pub fn open(host: &mut impl Host, settings: Settings) -> Result<Membership, Error> {
        Err(Error::Damaged("no identity".into()))
    }
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    // Operations.

    pub fn create_group(&mut self, host: &mut impl Host, title: &str) -> Result<(GroupId, ChangeId), Error> {
        Err(Error::NotMember)
    }
    pub fn change(
        &mut self,
        host: &mut impl Host,
        group: GroupId,
        change: Change,
    ) -> Result<ChangeId, Error> {
        Err(Error::NotMember)
    }
    /// The link works once the change has committed.
    pub fn create_invite(
        &mut self,
        host: &mut impl Host,
        group: GroupId,
        role: Role,
        expires_unix_s: u64,
    ) -> Result<(InviteLink, ChangeId), Error> {
        Err(Error::NotMember)
    }
    pub fn accept_invite(&mut self, host: &mut impl Host, link: &InviteLink) -> Result<ChangeId, Error> {
        Err(Error::NotMember)
    }
    pub fn link_device(&mut self, host: &mut impl Host) -> Result<LinkCode, Error> {
        self.identity.link(host.rng())
    }
    /// Ends once the device is out of every group that this one is in.
    pub fn revoke_device(&mut self, host: &mut impl Host, device: DeviceId) -> Result<ChangeId, Error> {
        Err(Error::UnknownDevice)
    }

    // Questions. Those without a host are answered from memory.

    pub fn groups(&self) -> impl Iterator<Item = &GroupInfo> {
        std::iter::empty()
    }
    pub fn group(&self, group: GroupId) -> Option<&GroupInfo> {
        None
    }
    pub fn members(&mut self, host: &mut impl Host, group: GroupId) -> Vec<MemberInfo> {
        Vec::new()
    }
    pub fn invites(&mut self, host: &mut impl Host, group: GroupId) -> Vec<InviteInfo> {
        Vec::new()
    }
    pub fn devices(&self) -> Vec<DeviceInfo> {
        Vec::new()
    }
    /// The user of a device that is in the group now.
    pub fn user_of(&mut self, host: &mut impl Host, group: GroupId, device: DeviceId) -> Option<UserId> {
        None
    }
    /// If the key is missing, starts fetching it: try again after [`Event::Epoch`] or [`Event::History`].
    pub fn content_key(&mut self, host: &mut impl Host, group: GroupId, epoch: u64) -> Option<ContentKey> {
        None
    }
    pub fn authority(
        &mut self,
        host: &mut impl Host,
        group: GroupId,
        author: DeviceId,
        epoch: u64,
    ) -> Authority {
        Authority::Unknown
    }
    /// Whether the device has entered the newest epoch that it has heard of. Seal nothing until it has.
    pub fn is_current(&self, group: GroupId) -> bool {
        true
    }
    /// Starts joining the group if the device has been invited, and commits intents that are waiting.
    pub fn sync(&mut self, host: &mut impl Host, group: GroupId) {}
    /// Whether nothing is waiting: no Welcome, no epoch, no change of this device's, no known intent.
    pub fn is_settled(&self, group: GroupId) -> bool {
        true
    }
    /// Whether the device's key packages and revocations are saved.
    pub fn is_account_settled(&self) -> bool {
        true
    }

    // Input.

    /// A session has started or restarted, and the host has sent its subscriptions.
    pub fn handle_connected(&mut self, host: &mut impl Host) {}
    pub fn handle_reply(&mut self, host: &mut impl Host, group: GroupId, reply: EpochReply) {}
    pub fn handle_directory(&mut self, host: &mut impl Host, user: UserId, records: Records) {}
    /// An encoded record of a followed topic, unchecked. Repeats are fine.
    pub fn handle_mail(&mut self, host: &mut impl Host, topic: Topic, record: &[u8]) {}
    /// A posted record is saved, or was refused and dropped. The host retries refusals that pass with time.
    pub fn handle_posted(
        &mut self,
        host: &mut impl Host,
        topic: Topic,
        digest: Hash,
        result: Result<(), Refusal>,
    ) {
    }
    /// Every refusal of an `Epoch`, a `Lookup`, or a `Subscribe` to a board.
    pub fn handle_refused(
        &mut self,
        host: &mut impl Host,
        topic: Topic,
        operation: Operation,
        refusal: Refusal,
    ) {
    }
    /// The device's own relay holds this epoch and no newer, by its `Heads` or a refusal.
    pub fn handle_relay_epoch(&mut self, host: &mut impl Host, group: GroupId, epoch: Option<u64>) {}
    /// A witness, a stale receipt or a record says that at least this epoch exists. Cheap if it is not news.
    pub fn handle_epoch_heard(&mut self, host: &mut impl Host, group: GroupId, epoch: u64) {}
    pub fn handle_timeout(&mut self, host: &mut impl Host) {}
    /// Call after each round of input, before writing rows and sending. Work is batched until then.
    pub fn end_turn(&mut self, host: &mut impl Host) {}

    // Output.

    pub fn deadline(&self) -> Option<Time> {
        None
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        None
    }
}
