//! Work that is called saved reaches every member, and no call drops or overtakes work that is not.

mod old_pastes;
mod premises;
mod table;
mod waiting;

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, World};
use tessellate_wire::{GroupId, Hash};

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Text that compresses to no fewer than so many bytes.
pub fn noise(bytes: u64) -> String {
    (0..bytes / 32).map(|part| Hash::of("noise", &part).to_string()).collect()
}

fn set_role(world: &mut World, [admin, member]: [Dev; 2], group: GroupId, role: Role) {
    world.commit(admin, group, Change::SetRole { user: world.user(member), role });
}
