//! Those who have come and gone are in chapters, and in no Welcome.

use tessellate_group::Role::*;
use tessellate_group::*;

use crate::world::*;

/// Each rotates its keys and revokes a device of its own, and is then removed.
fn come_and_go(world: &mut World, count: usize) -> Vec<Who> {
    let visitors: Vec<_> = (0..count).map(|_| world.new_user()).collect();
    let adds: Vec<_> = visitors.iter().map(|who| world.add(*who, Editor)).collect();
    world.commit(FOUNDER, &adds);
    let mut intents = Vec::new();
    for who in &visitors {
        let lost = world.link(*who);
        let revocation = Revocation::sign(&world.devices[*who].identity, world.id(lost), Vec::new());
        intents.extend([world.update(*who), world.ask(*who, Action::Revoke(revocation))]);
    }
    assert_eq!(world.commit(FOUNDER, &intents), vec![COMMITTED; 2 * count]);
    let removals: Vec<_> = visitors.iter().map(|who| world.remove(FOUNDER, *who)).collect();
    world.commit(FOUNDER, &removals);
    visitors
}

/// Until the roster has forgotten every outcome so far, and a chapter is about to close.
fn wait(world: &mut World) {
    let end = (world.roster().epoch() + INTENT_WINDOW_EPOCHS + 2).next_multiple_of(CHAPTER_EPOCHS);
    while world.roster().epoch() < end {
        world.decide(FOUNDER, Action::SetRole { user: world.user(FOUNDER), role: Admin });
    }
}

#[test]
fn a_welcome_does_not_grow_with_those_who_have_gone() {
    let mut world = World::new(1);
    let sizes = [1, 40, 40].map(|count| {
        come_and_go(&mut world, count);
        wait(&mut world);
        let newcomer = world.new_user();
        let add = world.add(newcomer, Viewer);
        world.commit(FOUNDER, &[add]);
        let size = world.relay.welcome().unwrap().len();
        world.decide(FOUNDER, Action::RemoveUser(world.user(newcomer)));
        size
    });
    // Each of the 80 would add over 400 bytes. Numbers of epochs take a byte more from 128 on.
    assert!(sizes[2] < sizes[0] + 300, "{sizes:?}");
}

/// [`World::choose`] checks that each who starts from a Welcome has the roster that the relay has.
#[test]
fn one_who_returns_long_after_keeps_its_rotation_and_its_revocations() {
    let mut world = World::new(1);
    let who = come_and_go(&mut world, 2)[0];
    for round in 1..3 {
        wait(&mut world);
        let Device { identity, keyring, .. } = &world.devices[who];
        let (stolen, mut old_keys) = (identity.clone(), keyring.clone());
        let add = world.add(who, Editor);
        assert_eq!(world.commit(FOUNDER, &[add]), [COMMITTED]);
        let thief = Member::join(&stolen, &mut old_keys, world.chosen.last().unwrap()).unwrap();
        assert_eq!(thief.status(), Status::LockedOut);
        assert_eq!(world.roster().revoked_devices(world.user(who)).len(), round);

        let lost = world.link(who);
        world.decide(who, Action::Revoke(Revocation::sign(&stolen, world.id(lost), Vec::new())));
        let update = world.update(who);
        world.commit(FOUNDER, &[update]);
        world.decide(FOUNDER, Action::RemoveUser(world.user(who)));
    }
}
