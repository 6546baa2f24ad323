//! The secrets of the invite links that this device made, kept so that its user can copy one again.

use tessellate_wire::{DeviceId, GroupId, Set};

use super::{Asked, Host, InviteLink, Membership};
use crate::rows::Table;

impl Membership {
    /// A link that this device made, while it is open or waiting to be.
    pub fn invite_link(
        &mut self,
        host: &mut impl Host,
        group: GroupId,
        invite: DeviceId,
    ) -> Option<InviteLink> {
        self.live_invites(host, group).contains(&invite).then(|| host.rows().get(&link_key(group, invite)))?
    }

    /// Also erases the group's links that have ended.
    pub(super) fn keep_link(&mut self, host: &mut impl Host, link: &InviteLink) {
        let live: Set<_> =
            self.live_invites(host, link.group).into_iter().map(|id| link_key(link.group, id)).collect();
        for (key, _) in host.rows().scan_bytes(&Table::Links.of(&link.group)) {
            if !live.contains(&key[..]) {
                host.rows_mut().delete(key.into());
            }
        }
        host.rows_mut().put(link_key(link.group, link.id()), link);
    }

    fn live_invites(&mut self, host: &mut impl Host, group: GroupId) -> Vec<DeviceId> {
        let is_seated = self.groups.get(group).is_some_and(|held| held.info().role.is_some());
        let open = self.invites(host, group).into_iter().filter(|_| is_seated).map(|info| info.invite);
        let waiting = self.changes().filter(|info| info.group == Some(group)).filter_map(|info| {
            match (&info.asked, &info.outcome) {
                (Asked::CreateInvite { invite, .. }, None) => Some(*invite),
                _ => None,
            }
        });
        open.chain(waiting).collect()
    }
}

fn link_key(group: GroupId, invite: DeviceId) -> Vec<u8> {
    Table::Links.of(&(group, invite))
}
