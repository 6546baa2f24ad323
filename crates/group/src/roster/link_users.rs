//! Which users have used each open invite link, so that a user's removal ends those links whatever has become of its
//! devices. Rules before version 5 knew only the link that each present seat came by.

use tessellate_wire::{DeviceId, UserId};

use super::{Draft, Roster};

impl Roster {
    pub(super) fn links_used_by(&self, user: UserId) -> impl Iterator<Item = DeviceId> {
        let links = self.fifth().into_iter().flat_map(|fifth| &fifth.link_users);
        links.filter(move |(_, users)| users.contains(&user)).map(|(link, _)| *link)
    }
}

impl Draft<'_> {
    /// Does nothing unless `link` is an open invite link, and the device has a seat.
    pub(super) fn note_use_of_link(&mut self, link: DeviceId, device: DeviceId) {
        if self.roster.invites.contains_key(&link)
            && let Some(user) = self.roster.seat(device).map(|seat| seat.user)
            && let Some(fifth) = self.fifth()
        {
            fifth.link_users.entry(link).or_default().insert(user);
        }
    }

    pub(super) fn take_over_link_users(&mut self) {
        for (device, seat) in self.before.seats() {
            seat.invited_by.into_iter().for_each(|link| self.note_use_of_link(link, device));
        }
    }
}
