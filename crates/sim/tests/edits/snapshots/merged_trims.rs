//! Past 24 trims, those of different epochs are kept as one.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Setup, World, ms, relay};

use super::absent_viewer;
use super::renewing::{has_read_secret, type_and_delete};
use crate::{add_member, move_to, pin, team};

const MINUTE: Duration = Duration::from_secs(60);

/// Returns whether a guest gets deleted text from a relay that is refilled once the snapshots' signers are viewers.
fn leaks_after(earlier_shares: usize, refilled: impl IntoIterator<Item = usize>) -> bool {
    let limits = tessellate_relay::Limits { trim_grace_s: 2, ..Default::default() };
    let mut world = World::with(Setup { limits, ..Setup::new(1) });
    let ([ann, bob], group) = team(&mut world);
    let share = |world: &mut World| {
        world.set(ann, group, "early", &world.now().0.to_string());
        world.run_for(ms(500));
        let guest = absent_viewer(world, ann, group);
        world.run_for(ms(12_000));
        guest
    };
    (0..earlier_shares).for_each(|_| _ = share(&mut world));
    type_and_delete(&mut world, ann, group);
    let guest = share(&mut world);
    share(&mut world);
    let cat = add_member(&mut world, ann, group, 2, Role::Admin);
    for signer in [ann, bob] {
        world.commit(cat, group, Change::SetRole { user: world.user(signer), role: Role::Viewer });
    }
    for seat in refilled {
        world.wipe(relay(seat));
        world.start(relay(seat));
        world.run_for(MINUTE);
    }
    world.start(guest);
    world.open(guest, group);
    world.run_for(ms(10_000));
    move_to(&mut world, guest, relay(4));
    pin(&mut world, guest, relay(4));
    world.act(guest, |core| core.recover_board(group.first_board())).unwrap();
    world.run_for(MINUTE);
    has_read_secret(&mut world, guest, group)
}

#[test]
fn a_refilled_relay_hides_what_former_writers_have_trimmed() {
    assert!(!leaks_after(3, [4]), "the guest reads deleted text");
}

#[test]
fn so_it_does_after_more_trims_than_it_keeps_apart() {
    assert!(!leaks_after(26, 0..5), "the guest reads deleted text");
}
