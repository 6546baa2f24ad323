//! A board that is read afresh comes to what the other members have, and can be edited meanwhile.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, Setup, World, relay};
use tessellate_wire::Topic;
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::Records;

use crate::removal::merge_a_removed_writers_edit;
use crate::signing_twice::{common_keys, newcomer, setting, sign};
use crate::snapshots::{self, ask_for_snapshot, await_trim};
use crate::{cut_from_peers, message_to, move_to, team};

const MINUTE: Duration = Duration::from_secs(60);

fn is_page_for(packet: &Packet, device: Dev) -> bool {
    matches!(message_to(packet, device), Some(ToDevice::Page { topic: Topic::Board(_), .. }))
}

/// A snapshot drops a value that the records under it bring back, once the copy that overwrote it has lost.
/// Relays still have those records. `disturb` gets a viewer, and the page in which it first read them.
fn rebuild_beside_a_snapshot(disturb: impl FnOnce(&mut World, Dev, Packet)) {
    let mut setup = Setup::new(1);
    setup.limits.trim_grace_s = 3_600;
    let mut world = World::with(setup);
    let ([ann, bob, eve], group) = team(&mut world);
    sign(&mut world, eve, group, 1, &setting(1, "b", "overwritten"));
    sign(&mut world, eve, group, 2, &setting(7, "b", "loses"));
    let packets = Rc::new(RefCell::new(Vec::new()));
    let seen = packets.clone();
    world.watch(move |packet| seen.borrow_mut().push(packet.clone()));
    let viewer = newcomer(&mut world, ann, group);
    world.stop_tampering();
    let page = packets.take().into_iter().find(|packet| is_page_for(packet, viewer)).unwrap();
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(20));

    disturb(&mut world, viewer, page);
    sign(&mut world, eve, group, 3, &setting(7, "a", "wins"));
    world.run_for(Duration::from_secs(20));
    world.stop_tampering();
    world.run_for(MINUTE);
    assert_eq!(common_keys(&world, group, &[ann, bob, viewer]), ["a"]);
}

#[test]
fn a_page_from_before_a_rebuild_does_not_take_the_snapshots_place() {
    rebuild_beside_a_snapshot(|world, viewer, page| {
        world.tamper(move |packet| match message_to(packet, viewer) {
            Some(ToDevice::Heads { topic: Topic::Board(_), .. }) => {
                Fate::Replace(vec![page.clone(), packet.clone()])
            }
            _ => Fate::Deliver,
        })
    });
}

#[test]
fn a_board_with_rivals_starts_again_from_a_snapshot_that_its_relay_offers_late() {
    rebuild_beside_a_snapshot(|world, viewer, _| {
        world.tamper(move |packet| {
            if let Message::ToDevice(ToDevice::Heads { snapshots, .. }) = &mut packet.message
                && packet.to == viewer.into()
            {
                *snapshots = Records::default();
            }
            Fate::Deliver
        })
    });
}

#[test]
fn a_value_that_is_set_during_a_rebuild_replaces_the_earlier_one() {
    for seed in 0..8 {
        let mut world = World::new(seed);
        let ([ann, eve], group) = team(&mut world);
        world.set(ann, group, "key", "earlier");
        world.settle();
        world.tamper(move |packet| if is_page_for(packet, ann) { Fate::Drop } else { Fate::Deliver });
        sign(&mut world, eve, group, 1, &setting(7, "b", "loses"));
        sign(&mut world, eve, group, 2, &setting(7, "a", "wins"));
        world.run_until("Ann reads afresh", |world| {
            !world.device(ann).board_status(group.first_board()).is_caught_up
        });
        if seed >= 4 {
            world.restart(ann);
        }
        world.set(ann, group, "key", "later");
        world.stop_tampering();
        world.settle();
        assert_eq!(world.board(eve, group)["key"], "later", "seed {seed}");
    }
}

/// The rebuild forgets Eve's record, which Ann could otherwise hand in.
#[test]
fn an_edit_during_a_rebuild_may_build_on_one_that_relays_lose() {
    let mut world = World::new(1);
    let ([ann, bob, eve], group) = team(&mut world);
    move_to(&mut world, eve, relay(0));
    sign(&mut world, eve, group, 1, &setting(7, "b", "loses"));
    world.run_for(MINUTE);
    cut_from_peers(&mut world, relay(0));
    [ann, eve].into_iter().for_each(|device| crate::pin(&mut world, device, relay(0)));
    // Bob would carry her record to the other relays.
    world.kill(bob);
    world.tamper(move |packet| if is_page_for(packet, ann) { Fate::Drop } else { Fate::Deliver });
    world.set(eve, group, "key", "earlier");
    crate::await_key(&mut world, ann, group, "key");
    sign(&mut world, eve, group, 2, &setting(7, "a", "wins"));
    assert!(!world.device(ann).board_status(group.first_board()).is_caught_up);
    assert_eq!(world.board(ann, group)["key"], "earlier");
    world.destroy(eve);
    world.wipe(relay(0));
    world.set(ann, group, "key", "later");
    world.stop_tampering();
    world.start(bob);
    world.settle();
    assert_eq!(world.board(bob, group)["key"], "later");
}

/// The viewer closes the board before it knows that a majority holds Eve's first edit, whose evidence is then trimmed.
#[test]
fn a_board_shows_a_removed_writers_saved_edit_all_through_a_rebuild() {
    for bytes in [1, 300_000] {
        let mut world = snapshots::world(1, 5_000);
        let ([ann, _, eve], group) = team(&mut world);
        let viewer = newcomer(&mut world, ann, group);
        world.set(eve, group, "first", &"x".repeat(bytes));
        crate::await_key(&mut world, viewer, group, "first");
        world.close(viewer, group);
        let second = world.set(eve, group, "second", "1");
        world.run_until("it is saved", |world| world.is_saved(second));
        world.commit(ann, group, Change::Remove { user: world.user(eve) });
        world.run_for(MINUTE);
        ask_for_snapshot(&mut world, ann, 0, group);
        await_trim(&mut world, group);
        world.open(viewer, group);
        world.run_until("it is synced", |world| {
            assert!(world.board(viewer, group).contains_key("first"), "a saved edit is hidden");
            world.device(viewer).board_status(group.first_board()).is_synced
        });
        world.settle();
    }
}

#[test]
fn a_viewer_that_is_promoted_during_a_rebuild_may_build_on_a_removed_writers_late_edit() {
    let (mut world, [ann, bob, eve], group) = merge_a_removed_writers_edit(1, Role::Viewer);
    world.set(eve, group, "large", &"x".repeat(300_000));
    crate::await_key(&mut world, bob, group, "large");
    world.destroy(eve);
    world.heal();
    world.run_until("Bob reads afresh", |world| {
        world.device(bob).merged_edits(group.first_board()).is_empty()
    });
    world.tamper(move |packet| if is_page_for(packet, bob) { Fate::Drop } else { Fate::Deliver });
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Editor });
    world.run_until("Bob may write", |world| world.device(bob).check_writable(group.first_board()).is_ok());
    assert!(world.board(bob, group).contains_key("large"), "a new value would replace nothing");
    world.set(bob, group, "large", "bob");
    world.stop_tampering();
    world.settle();
    assert_eq!(world.board(ann, group)["large"], "bob");
}
