//! One device of one user.

use std::sync::Arc;

use rand::SeedableRng;
use tessellate_device::membership::Host;
use tessellate_device::membership::{self, ChangeId, Membership, Status};
use tessellate_device::{Context, Device};
use tessellate_wire::Rng;
use tokio::sync::broadcast;

use crate::driver::Driver;
use crate::options::fresh_random;
use crate::shared::{Core, Handle, Shared, State, clock};
use crate::storage::AnyStorage;
use crate::{Connectivity, DeviceId, DeviceInfo, Enrolment, Error, Event, Group, GroupId, GroupInfo};
use crate::{DeviceStanding, Revoking};
use crate::{InviteLink, LinkCode, Options, Pending, RecoveryKey, RelayId, Result, Role, Storage, UserId};
use crate::{Vault, VaultSecret};

const EVENT_BUFFER: usize = 1024;

/// Cheap to clone. The device runs until [`Client::close`], or until the last clone, group and board is dropped.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Handle>,
    user: UserId,
    device: DeviceId,
}

/// The key for an [`Enrolment::NewUser`]. Show it to the user: the device does not keep it.
pub fn generate_recovery_key() -> RecoveryKey {
    RecoveryKey::generate(&mut Rng::from_seed(fresh_random()))
}

/// A key for [`Client::replace_recovery_key`]. Show it to the user first: the device does not keep it.
pub fn next_recovery_key(current: &RecoveryKey) -> Result<RecoveryKey> {
    Ok(current.successor(&mut Rng::from_seed(fresh_random()))?)
}

impl Client {
    /// Sets up a device in empty storage. Others can add its user once [`Client::sync`] has returned.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn create(storage: impl Storage, options: Options, enrolment: Enrolment) -> Result<Client> {
        let storage = AnyStorage::vacant(storage, options.storage_key.as_ref())?;
        let device = Device::create(options.seeded_config(), storage, enrolment, clock())?;
        Ok(Client::start(device, options))
    }

    /// Resumes the device that `storage` holds, and sends whatever it had waiting.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn open(storage: impl Storage, options: Options) -> Result<Client> {
        let storage = AnyStorage::new(storage, options.storage_key.as_ref())?;
        let device = Device::open(options.seeded_config(), storage, clock())?;
        Ok(Client::start(device, options))
    }

    /// Ends once everything is on disk and the storage is released. It does not wait for the relays.
    pub async fn close(self) -> Result<()> {
        self.shared.request_close();
        match self.shared.wait_for(|_| Ok(None)).await {
            Err(Error::Closed) => Ok(()),
            ended => ended,
        }
    }

    /// Waits for a snapshot of an open board, or a group's checkpoint, that the device has under way. Relays need
    /// those to drop what is old. It also waits for versions, and for mail such as keys that the device hands back after its removal.
    /// A program that runs for only a moment calls this, with a timeout, before it closes.
    pub async fn finish_upkeep(&self) -> Result<()> {
        self.shared.wait_for(|state| Ok((!state.device.has_upkeep()).then_some(()))).await
    }

    /// Ends once all that the app has done so far is on this device's disk.
    pub async fn stored(&self) -> Result<()> {
        self.shared.act(|_| Ok(()))?;
        let sync = |state: &mut State| Ok((!state.is_turn_due).then(|| state.device.store().0.sync()));
        Ok(self.shared.wait_for(sync).await?.await?)
    }

    /// The five operators' names, by the newest federation that the device has learned.
    pub fn relay_names(&self) -> Result<[String; tessellate_wire::ids::RELAYS]> {
        self.with_membership(|_, host| Ok(host.federation().relays.each_ref().map(|it| it.name.clone())))
    }

    pub fn user(&self) -> UserId {
        self.user
    }

    pub fn device(&self) -> DeviceId {
        self.device
    }

    /// Events until the client stops. A receiver that falls far behind is told how many it missed;
    /// [`Options::on_event`] misses none.
    pub fn events(&self) -> broadcast::Receiver<Event> {
        let subscribed = self.shared.read(|state| {
            Ok(state.events.get_or_insert_with(|| broadcast::Sender::new(EVENT_BUFFER)).subscribe())
        });
        subscribed.unwrap_or_else(|_| broadcast::channel(1).1)
    }

    /// Waits until the device's key packages, name and link codes are saved, the codes have their seats in its groups,
    /// and it has read its user's invitations and devices. Fails with [`Error::TurnedDown`] if its link code or recovery key is of no use.
    pub async fn sync(&self) -> Result<()> {
        let settled = |membership: &Membership| match membership.standing() {
            standing if standing.is_turned_down() => Err(Error::TurnedDown(standing)),
            _ if membership.is_end_settled() => Err(Error::AccountDeleted),
            _ if membership.has_ended() => Ok(None),
            _ => Ok(membership.is_account_synced().then_some(())),
        };
        self.shared.wait_for(|state| settled(state.device.membership())).await
    }

    /// Why the device is offline or a board is waiting, with the device's own reasons first. Empty if nothing waits.
    pub fn diagnose(&self) -> Result<Vec<crate::Finding>> {
        self.shared.read(|state| Ok(state.device.diagnose()))
    }

    /// The groups in which this device holds refused edits or attachments.
    pub fn groups_with_refused_work(&self) -> Result<Vec<GroupId>> {
        let mut groups = Vec::from_iter(self.boards_with_refused_work()?.iter().map(|board| board.group));
        groups.dedup();
        Ok(groups)
    }

    /// Whether erasing the device would lose an edit, an attachment or a change, or leave a device that it
    /// links without a seat.
    pub fn has_unsaved_work(&self) -> Result<bool> {
        self.shared.read(|state| Ok(state.device.has_unsaved_work()))
    }

    pub fn connectivity(&self) -> Result<Connectivity> {
        self.shared.read(|state| Ok(state.device.connectivity()))
    }

    #[doc(hidden)]
    pub fn move_reason(&self) -> Result<crate::MoveReason> {
        self.shared.read(|state| Ok(state.device.move_reason()))
    }

    #[doc(hidden)]
    pub fn dials(&self) -> Result<Vec<(crate::DialReason, u32)>> {
        self.shared.read(|state| Ok(state.device.dials().to_vec()))
    }

    /// `false` drops the connection and makes no other until this is called with `true`, which dials at once.
    pub fn set_online(&self, is_online: bool) -> Result<()> {
        self.shared.act(|state| {
            state.is_online = is_online;
            state.was_offline |= !is_online;
            state.device.reconnect_now();
            Ok(())
        })
    }

    /// Call when the system says that the network has changed. The client checks its connection, dials at once if
    /// that is gone, and looks for the nearest relay again. Without the call, an idle client may need a minute to notice.
    pub fn network_changed(&self) -> Result<()> {
        self.shared.act(|state| {
            state.device.reconnect_now();
            Ok(())
        })
    }

    /// Moves to this relay now, and tries it first from now on.
    pub fn prefer_relay(&self, relay: Option<RelayId>) -> Result<()> {
        self.shared.act(|state| {
            state.device.prefer_relay(relay);
            Ok(())
        })
    }

    /// Makes a group with this user as its admin. Its board can be edited at once.
    pub fn create_group(&self, title: &str) -> Result<(Group, Pending)> {
        let (group, pending) = self.request(|membership, host| membership.create_group(host, title))?;
        Ok((self.group(group), pending))
    }

    /// Like [`Self::create_group`] followed by [`Group::add`], at about half the cost and a third of the wait.
    /// It returns once relays have certified the group, so it needs a majority. If it is dropped after it has
    /// fetched the users' keys, the group may still be made.
    pub async fn create_group_with(
        &self,
        title: &str,
        members: &[(UserId, Role)],
    ) -> Result<(Group, Pending)> {
        self.found(title, None, members).await
    }

    pub(crate) async fn found(
        &self,
        title: &str,
        owner: Option<UserId>,
        members: &[(UserId, Role)],
    ) -> Result<(Group, Pending)> {
        loop {
            let (owner, members) = self.with_membership(|membership, _| {
                let members = members.iter().map(|(user, role)| (membership.look_up(*user), *role));
                let members = Vec::from_iter(members);
                Ok((owner.map(|user| membership.look_up(user)), members))
            })?;
            let lookups = || members.iter().map(|(lookup, _)| lookup).chain(&owner);
            self.shared.wait_for(|_| Ok(lookups().all(|lookup| lookup.is_answered()).then_some(()))).await?;
            let (group, pending) = self.request(|membership, host| match &owner {
                Some(owner) => membership.create_owned_group(host, title, owner, &members),
                None => membership.create_group_with(host, title, &members),
            })?;
            if !self.shared.wait_for(|state| Ok(is_void(state.device.membership(), group))).await? {
                return Ok((self.group(group), pending));
            }
            // One of its first seats was revoked meanwhile, and its id is the hash of the epoch that has them.
            self.group(group).clear()?;
        }
    }

    /// A handle for a group, whether or not the device has joined it yet. It joins by itself when added.
    pub fn group(&self, id: GroupId) -> Group {
        Group { client: self.clone(), id }
    }

    /// The groups that the device is in, is joining or has been removed from.
    pub fn groups(&self) -> Result<Vec<GroupInfo>> {
        self.shared.read(|state| Ok(state.device.membership().groups().cloned().collect()))
    }

    /// Joins the group that `link` names. No other member need be online.
    pub fn join(&self, link: &InviteLink) -> Result<Pending> {
        self.request_change(|membership, host| membership.accept_invite(host, link))
    }

    /// A code for [`Enrolment::Link`] on one new device. It works once, for an hour from when it reaches the
    /// relays. This device then gives it a seat in each of its groups. [`Self::sync`] waits for both.
    pub fn link_device(&self) -> Result<LinkCode> {
        self.with_membership(|membership, host| Ok(membership.link_device(host)?))
    }

    /// The user's devices, and the link codes that none has used.
    pub fn devices(&self) -> Result<Vec<DeviceInfo>> {
        self.shared.read(|state| Ok(state.device.membership().devices()))
    }

    /// Whether this device is still one of its user's. A revoked one is also removed from every group.
    pub fn standing(&self) -> Result<DeviceStanding> {
        self.shared.read(|state| Ok(state.device.membership().standing()))
    }

    /// Names this device, in at most 100 bytes. The user's other devices and the relays see the name.
    pub fn rename_device(&self, name: &str) -> Result<()> {
        self.with_membership(|membership, host| Ok(membership.rename_device(host, name)?))
    }

    /// Removes one of the user's devices from every group, for good, or cancels a link code. All that the device
    /// linked goes with it, but for this device and those that lead to it. [`Self::revoked_with`] lists them.
    pub fn revoke_device(&self, device: DeviceId) -> Result<Pending> {
        self.revoke_device_with(device, &Revoking::default())
    }

    pub fn revoke_device_with(&self, device: DeviceId, how: &Revoking) -> Result<Pending> {
        self.request_change(|membership, host| membership.revoke_device_with(host, device, how))
    }

    /// The devices and unused codes that revoking `device` would revoke, itself among them.
    pub fn revoked_with(&self, device: DeviceId, how: &Revoking) -> Result<Vec<DeviceId>> {
        self.shared.read(|state| Ok(state.device.membership().revoked_with(device, how)?))
    }

    /// `new` comes from [`next_recovery_key`]. It works in place of `current` once the change has committed.
    pub fn replace_recovery_key(&self, current: &RecoveryKey, new: &RecoveryKey) -> Result<Pending> {
        self.request_change(|membership, host| membership.replace_recovery_key(host, current, new))
    }

    /// A vault that the app's server can keep. [`Vault::open`] gives the key back, for an [`Enrolment::Recover`].
    pub fn wrap_recovery_key(&self, key: &RecoveryKey, secret: &VaultSecret) -> Result<Vault> {
        self.with_membership(|membership, host| Ok(membership.wrap_recovery_key(host, key, secret)?))
    }

    /// The key of an [`Enrolment::Recover`] is never stored. Pass it again if the client was closed before it
    /// had joined its groups, or they wait for one of their members.
    pub fn resume_recovery(&self, key: &RecoveryKey) -> Result<()> {
        self.with_membership(|membership, host| Ok(membership.resume_recovery(host, key)?))
    }

    /// Fails for a key from a replacement that has not happened. The device can tell only after [`Client::sync`].
    pub fn check_key_took_over(&self, key: &RecoveryKey) -> Result<()> {
        self.with_membership(|membership, host| Ok(membership.check_key_took_over(host, key)?))
    }

    fn start(mut core: Core, options: Options) -> Client {
        if options.tokens.is_some() {
            core.renew_tokens();
        }
        let (user, device) = (core.user(), core.id());
        let shared = Arc::new(Shared::new(core));
        Driver::spawn(shared.clone(), options);
        Client { shared: Arc::new(Handle(shared)), user, device }
    }

    pub(crate) fn with_membership<T>(
        &self,
        call: impl FnOnce(&mut Membership, &mut Context<AnyStorage>) -> Result<T>,
    ) -> Result<T> {
        self.shared.act(|state| state.device.with_membership(call))
    }

    /// Starts a change, and listens for its outcome before a turn can report it.
    pub(crate) fn request<T>(
        &self,
        start: impl FnOnce(&mut Membership, &mut Context<AnyStorage>) -> Result<(T, ChangeId), membership::Error>,
    ) -> Result<(T, Pending)> {
        self.shared.act(|state| {
            let (made, change) = state.device.with_membership(start)?;
            Ok((made, Pending::of(state, change)))
        })
    }

    pub(crate) fn request_change(
        &self,
        start: impl FnOnce(&mut Membership, &mut Context<AnyStorage>) -> Result<ChangeId, membership::Error>,
    ) -> Result<Pending> {
        Ok(self.request(|membership, host| Ok(((), start(membership, host)?)))?.1)
    }
}

/// Whether relays would not certify a new group. `None` until they have, or its change has ended.
fn is_void(membership: &Membership, group: GroupId) -> Option<bool> {
    let info = membership.group(group)?;
    let has_ended =
        || membership.changes().all(|change| change.group != Some(group) || change.outcome.is_some());
    match info.status {
        Status::Creating => None,
        Status::Removed if info.committer.is_none() => has_ended().then_some(true),
        _ => Some(false),
    }
}
