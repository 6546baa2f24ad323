//! Random batches of stale and conflicting intents. `World::commit` checks that everyone agrees.

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tessellate_group::*;

use crate::world::*;

#[test]
fn members_and_relays_agree_on_any_batch() {
    let (mut committed, mut refused) = (0, 0);
    for seed in 0..12 {
        let mut world = World::new(seed);
        let mut waiting = Vec::new();
        for _ in 0..25 {
            waiting.extend((0..5).filter_map(|_| random_intent(&mut world)));
            waiting.shuffle(&mut world.rng);
            let Some(committer) = random_member(&mut world) else { break };
            let batch = waiting.split_off(waiting.len() / 3);
            if world.propose(committer, &batch) == Err(Error::NothingToCommit) {
                continue;
            }
            for outcome in world.commit(committer, &batch) {
                *(if outcome == COMMITTED { &mut committed } else { &mut refused }) += 1;
            }
            world.restart(committer);
        }
    }
    assert!(committed > 300 && refused > 100, "{committed} committed, {refused} refused");
}

fn random_member(world: &mut World) -> Option<Who> {
    let members: Vec<_> =
        (0..world.devices.len()).filter(|who| world.roster().seat(world.id(*who)).is_some()).collect();
    members.choose(&mut world.rng).copied()
}

fn random_intent(world: &mut World) -> Option<Intent> {
    let asker = random_member(world)?;
    let target = world.rng.random_range(..world.devices.len());
    let role = *[Role::Admin, Role::Admin, Role::Editor, Role::Viewer].choose(&mut world.rng)?;
    let action = match world.rng.random_range(0..14) {
        0..4 => {
            let who = world.new_user();
            world.add(who, role).action().clone()
        }
        4 => world.add(target, role).action().clone(),
        5 => {
            let linked = world.link(target);
            return Some(world.add_self(linked));
        }
        6 => Action::RemoveUser(world.user(target)),
        7 => Action::RemoveDevice(world.id(target)),
        8 => Action::SetRole { user: world.user(target), role },
        9 => Action::Rejoin(world.package(asker)),
        10 => Action::Leave,
        11 => InviteLink::create(world.group(), role, None, &mut world.rng).1,
        _ => return Some(world.update(asker)),
    };
    Some(world.ask(asker, action))
}
