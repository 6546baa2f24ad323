//! An owner stays an admin until it gives that up itself, and nobody else brings a deleted group back.

use std::collections::BTreeSet;

use tessellate_device::membership::{Change, Event, Role};
use tessellate_wire::{BoardId, GroupId, Map, Set, UserId};

use crate::{Dev, SimDevice};

#[derive(Default)]
pub struct Owners {
    /// The newest epoch that each device has shown, its owner, and whether the group was deleted and kept.
    seen: Map<(Dev, GroupId), (u64, Option<UserId>, bool)>,
    giving_up: Set<(GroupId, UserId)>,
    undeleting: Set<(GroupId, UserId)>,
}

impl Owners {
    pub fn see_asked(&mut self, asker: UserId, group: GroupId, change: &Change) {
        match change {
            Change::Undelete => _ = self.undeleting.insert((group, asker)),
            Change::Leave | Change::SetOwner { .. } => _ = self.giving_up.insert((group, asker)),
            Change::Remove { user } if *user == asker => _ = self.giving_up.insert((group, asker)),
            _ => {}
        }
    }

    /// The `ending` users have asked to delete their accounts. Whoever leaves the space of a `detached` board may
    /// leave that too.
    pub fn see_event(
        &mut self,
        device: Dev,
        core: &mut SimDevice,
        event: &Event,
        ending: &BTreeSet<UserId>,
        detached: &BTreeSet<BoardId>,
    ) {
        let Event::Epoch { group, .. } = *event else { return };
        let Some(info) = core.membership().group(group).cloned() else { return };
        let is_kept = info.kept_until_unix_s.is_some();
        if info.role.is_none() && !is_kept {
            return;
        }
        if let Some(owner) = info.owner {
            let members = core.with_membership(|groups, host| groups.members(host, group));
            let is_admin = members.iter().any(|member| member.user == owner && member.role == Role::Admin);
            assert!(is_admin, "the owner of {group:?} is no admin in epoch {}", info.epoch);
        }
        let before = self.seen.insert((device, group), (info.epoch, info.owner, is_kept));
        if let Some((_, Some(owner), was_kept)) = before.filter(|(epoch, ..)| *epoch < info.epoch) {
            let mut groups = detached.iter().map(|board| board.group).chain([group]);
            assert!(
                info.owner == Some(owner)
                    || groups.any(|it| self.giving_up.contains(&(it, owner)))
                    || ending.contains(&owner),
                "{group:?} has been taken from its owner"
            );
            assert!(
                !was_kept || is_kept || self.undeleting.contains(&(group, owner)),
                "{group:?} is back, and its owner has not asked for that"
            );
        }
    }
}
