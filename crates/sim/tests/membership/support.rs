use std::collections::BTreeSet;
use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{self, Change, ChangeId, Committed, MemberInfo, Refused, Role};
use tessellate_group::Reason;
use tessellate_sim::{Dev, Message, Packet, World};
use tessellate_wire::device::{Request, ToRelay};
use tessellate_wire::epoch::EpochRequest;
use tessellate_wire::{GroupId, UserId};

pub const DAY_S: i64 = 24 * 3600;

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn refused(reason: Reason) -> Result<Committed, Refused> {
    Err(reason.into())
}

pub fn epoch_request(packet: &mut Packet) -> Option<&mut EpochRequest> {
    match &mut packet.message {
        Message::ToRelay(ToRelay::Request(Request::Epoch { request, .. })) => Some(request),
        _ => None,
    }
}

pub trait Membership {
    fn add_many(&mut self, count: usize) -> Vec<Dev>;
    fn adding(&self, devices: &[Dev]) -> Change;
    fn removing(&self, device: Dev) -> Change;
    fn promote(&mut self, admin: Dev, group: GroupId, device: Dev);
    fn roster(&mut self, device: Dev, group: GroupId) -> Vec<MemberInfo>;
    fn epoch(&self, device: Dev, group: GroupId) -> u64;
    fn outcome_count(&self, device: Dev, change: ChangeId) -> usize;
    /// Makes an edit and waits until it is saved.
    fn save(&mut self, device: Dev, group: GroupId, key: &str);
    /// Opens the board and waits until the key is on it.
    fn await_key(&mut self, device: Dev, group: GroupId, key: &str);
    /// Waits until these devices are members in one epoch, and checks that their users are the only ones.
    fn assert_members(&mut self, group: GroupId, devices: &[Dev]);
}

impl Membership for World {
    fn add_many(&mut self, count: usize) -> Vec<Dev> {
        let devices: Vec<Dev> = (0..count).map(|_| self.add_user().0).collect();
        self.await_accounts(&devices);
        devices
    }

    fn adding(&self, devices: &[Dev]) -> Change {
        Change::Add { users: devices.iter().map(|device| self.user(*device)).collect(), role: Role::Editor }
    }

    fn removing(&self, device: Dev) -> Change {
        Change::Remove { user: self.user(device) }
    }

    fn promote(&mut self, admin: Dev, group: GroupId, device: Dev) {
        let epoch =
            self.commit(admin, group, Change::SetRole { user: self.user(device), role: Role::Admin }).epoch;
        self.run_until("it knows its role", |world| world.epoch(device, group) >= epoch);
        // The new admin seats its recovery key.
        self.run_for(seconds(4));
    }

    fn roster(&mut self, device: Dev, group: GroupId) -> Vec<MemberInfo> {
        self.act(device, |core| core.with_membership(|membership, host| membership.members(host, group)))
    }

    fn epoch(&self, device: Dev, group: GroupId) -> u64 {
        self.group(device, group).expect("the device knows the group").epoch
    }

    fn outcome_count(&self, device: Dev, wanted: ChangeId) -> usize {
        let is_outcome = |event: &&Event| matches!(event, Event::Membership(membership::Event::Outcome { change, .. }) if *change == wanted);
        self.events(device).iter().filter(is_outcome).count()
    }

    #[track_caller]
    fn save(&mut self, device: Dev, group: GroupId, key: &str) {
        let edit = self.set(device, group, key, "yes");
        self.run_until("the edit is saved", |world| world.is_saved(edit));
    }

    #[track_caller]
    fn await_key(&mut self, device: Dev, group: GroupId, key: &str) {
        self.open(device, group);
        self.run_until(&format!("{device:?} reads {key}"), |world| {
            world.board(device, group).contains_key(key)
        });
    }

    #[track_caller]
    fn assert_members(&mut self, group: GroupId, devices: &[Dev]) {
        self.run_until("the members are in one epoch", |world| {
            let fingerprint = |device| world.group(device, group).map(|info| info.fingerprint);
            devices.iter().all(|device| {
                world.is_member(*device, group) && fingerprint(*device) == fingerprint(devices[0])
            })
        });
        let users: BTreeSet<UserId> =
            self.roster(devices[0], group).iter().map(|member| member.user).collect();
        assert_eq!(users, devices.iter().map(|device| self.user(*device)).collect());
    }
}
