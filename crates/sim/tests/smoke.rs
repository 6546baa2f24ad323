//! The main job, with no faults and with simple ones.

use tessellate_device::membership::Change;
use tessellate_sim::{Message, Packet, Setup, World, ms, relay};
use tessellate_wire::peer::PeerMessage;

#[test]
fn an_edit_is_saved_and_seen() {
    for setup in
        [Setup::new(1), Setup { owners: [1, 2, 3, 2, 1], gateways: [0, 0, 1, 2, 0], ..Setup::new(2) }]
    {
        let mut world = World::with(setup);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        let edit = world.set(ann, group, "colour", "red");
        world.run_until("it is saved", |world| world.is_saved(edit));
        world.run_until("it is seen", |world| world.board(bob, group).contains_key("colour"));
        world.settle();
    }
}

#[test]
fn everything_survives_the_whole_federation_losing_power() {
    let mut world = World::new(3);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    let edit = world.set(ann, group, "colour", "red");
    world.run_until("it is saved", |world| world.is_saved(edit));
    (0..5).for_each(|seat| world.power_off(relay(seat)));
    world.settle();
    let users = vec![world.user(bob)];
    world.commit(ann, group, Change::Add { users, role: tessellate_device::membership::Role::Editor });
    world.settle();
    assert_eq!(world.board(bob, group)["colour"], "red");
}

#[test]
fn one_more_packet_changes_no_id_and_no_later_time() {
    let play = |seed, is_disturbed| {
        let mut world = World::new(seed);
        world.run_for(ms(1_000));
        if is_disturbed {
            let [from, to] = [0, 1].map(|seat| world.nodes()[seat].into());
            world.inject(Packet { from, to, message: Message::Peer(PeerMessage::Pulse) });
        }
        world.run_for(ms(1_000));
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        let edit = world.set(ann, group, "colour", "red");
        world.run_until("the edit is saved", |world| world.is_saved(edit));
        (group, edit, world.now())
    };
    let changed: Vec<u64> = (0..20).filter(|seed| play(*seed, false) != play(*seed, true)).collect();
    assert_eq!(changed, [0; 0]);
}
