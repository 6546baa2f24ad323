//! Honest relays may fence different stories of a liar's under one name. Only hashes say which a fence covers.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, World, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::{Fence, Record};
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, Topic, encode};

use crate::evidence::stop_repair;
use crate::liars::{swallow_last_edit, tell, tell_signing_all_but};
use crate::stories::tell_stories;
use crate::synced::has_when_synced;
use crate::{add_member, count_events, move_to, snapshots, team};

fn liars_log(run: u64) -> LogId {
    LogId { relay: relay(4), run }
}

/// Relay 3 alone gets a story that begins with Eve's edit. These get the letters under the same name.
fn tell_two_stories(world: &mut World, eve: Dev, group: GroupId, seats: &[usize], letters: &str) {
    let records = swallow_last_edit(world, eve, group, "late").iter().chain([&b"x"[..]]).collect();
    stop_repair(world);
    seats.iter().for_each(|seat| tell_stories(world, group, &[(*seat, 1, letters)]));
    let story = Run { log: liars_log(1), after: Head::START, records };
    tell_signing_all_but(world, relay(3), group, story, vec![0]);
    world.run_for(Duration::from_secs(1));
}

#[track_caller]
fn assert_boards_agree(world: &mut World, devices: [Dev; 2], group: GroupId) {
    world.stop_tampering();
    world.run_for(Duration::from_secs(60));
    devices.into_iter().for_each(|device| assert!(has_when_synced(world, device, group, 30).is_some()));
    assert_eq!(world.board(devices[0], group), world.board(devices[1], group), "the boards differ");
}

/// Bob has forgotten the hashes when he gets the fences of relay 0, which has the other story, and of the liar.
#[test]
fn three_fences_under_one_name_do_not_split_a_board() {
    for role in [Role::Viewer, Role::Editor] {
        let mut world = World::new(1);
        let ([ann, eve], group) = team(&mut world);
        let bob = add_member(&mut world, ann, group, 3, role);
        world.open(bob, group);
        world.close(ann, group);
        move_to(&mut world, ann, relay(1));
        world.run_for(Duration::from_secs(2));
        world.close(bob, group);
        tell_two_stories(&mut world, eve, group, &[0], "t");
        world.isolate(relay(0));
        let epoch = world.commit(ann, group, Change::Remove { user: world.user(eve) }).epoch;
        world.run_for(Duration::from_secs(2));
        world.stop_tampering();
        world.run_for(Duration::from_secs(60));
        world.open(bob, group);
        assert!(has_when_synced(&mut world, bob, group, 30).is_some());
        world.close(bob, group);

        world.tamper(|packet| {
            if let Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) =
                &mut packet.message
                && packet.from.relay() == Some(relay(0))
            {
                pages.iter_mut().for_each(|page| page.runs.retain(|run| !run.log.is_family_of(liars_log(1))));
            }
            Fate::Deliver
        });
        world.heal();
        let heads = vec![(liars_log(1), Head { position: 1, ..Head::START })];
        let fence = world.signer(relay(4)).sign(Fence { board: group.first_board(), epoch, heads });
        let records = Records::one(&encode(&Record::Fence(fence)));
        let run = Run { log: liars_log(3), after: Head::START, records };
        relay(4).others().for_each(|peer| tell(&mut world, peer, group, run.clone()));
        world.run_for(Duration::from_secs(30));
        world.open(bob, group);
        world.run_for(Duration::from_secs(30));
        world.open(ann, group);
        assert_boards_agree(&mut world, [ann, bob], group);
    }
}

/// Bob has read the story that three relays have fenced. The snapshot carries the edit under that story's name.
#[test]
fn a_snapshot_puts_no_edit_under_the_fences_of_a_longer_story_with_the_same_name() {
    let mut world = snapshots::world(1, 5_000);
    let ([ann, eve], group) = team(&mut world);
    let bob = add_member(&mut world, ann, group, 0, Role::Viewer);
    world.open(bob, group);
    world.close(ann, group);
    tell_two_stories(&mut world, eve, group, &[0, 1, 2], "tuv");
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(Duration::from_secs(2));
    assert!(has_when_synced(&mut world, bob, group, 10).is_some());
    world.close(bob, group);
    world.stop_tampering();
    world.run_for(Duration::from_secs(60));
    move_to(&mut world, ann, relay(3));
    world.open(ann, group);
    assert!(has_when_synced(&mut world, ann, group, 10).is_some());
    snapshots::write(&mut world, ann, group, 60);
    world.run_for(Duration::from_secs(30));
    snapshots::ask_for_snapshot(&mut world, ann, 3, group);
    world.run_for(Duration::from_secs(30));

    move_to(&mut world, bob, relay(4));
    world.tamper(|packet| {
        let is_shown = |log: LogId| !log.is_family_of(liars_log(1));
        match &mut packet.message {
            _ if packet.from.relay() != Some(relay(4)) => {}
            Message::ToDevice(ToDevice::Heads { topic: Topic::Board(_), heads, trimmed, .. }) => {
                [heads, trimmed].into_iter().for_each(|named| named.retain(|(log, _)| is_shown(*log)))
            }
            Message::ToDevice(ToDevice::Page { runs, .. }) => runs.retain(|run| is_shown(run.log)),
            _ => {}
        }
        Fate::Deliver
    });
    world.open(bob, group);
    world.run_for(Duration::from_secs(30));
    assert!(count_events(&world, bob, |event| matches!(event, Event::SnapshotMerged { .. })) > 0);
    assert_boards_agree(&mut world, [ann, bob], group);
}
