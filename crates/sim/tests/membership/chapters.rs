//! Groups so old that most of their keys are in chapters, outside any Welcome.

use std::cell::Cell;
use std::rc::Rc;

use tessellate_device::membership::{Change, Enrolment, Role};
use tessellate_group::CHAPTER_EPOCHS;
use tessellate_sim::{Dev, Fate, Message, World, relay};
use tessellate_wire::GroupId;
use tessellate_wire::device::ToDevice;
use tessellate_wire::epoch::{EpochPeerMessage, EpochReply};
use tessellate_wire::peer::PeerMessage;

use crate::invites::{accept, invite};
use crate::support::{Membership, seconds};
use crate::trimming::{age, world_with_checkpoints};

pub fn reach_chapter(world: &mut World, admin: Dev, group: GroupId, chapter: u64) {
    while world.epoch(admin, group) < chapter * CHAPTER_EPOCHS {
        world.commit(admin, group, Change::SetRole { user: world.user(admin), role: Role::Admin });
    }
}

#[test]
fn a_welcome_does_not_grow_with_age_and_its_newcomer_reads_everything() {
    let mut world = World::new(1);
    world.device_config.membership.rotate_after = None;
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.save(ann, group, "first");
    let size = Rc::new(Cell::new(0));
    let latest = size.clone();
    world.watch(move |packet| {
        if let Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Welcome { seating, .. }, .. }) =
            &packet.message
        {
            latest.set(seating.welcome.len());
        }
    });
    // By the fifth chapter the roster holds as many outcomes as it ever will.
    let sizes = [(5, bob), (10, world.add_users::<1>()[0])].map(|(chapter, newcomer)| {
        reach_chapter(&mut world, ann, group, chapter);
        world.commit(ann, group, world.adding(&[newcomer]));
        world.await_key(newcomer, group, "first");
        world.commit(ann, group, world.removing(newcomer));
        size.get()
    });
    // The 320 epochs between them would add 22,000 bytes. One past member adds about 200.
    assert!(sizes[1] < sizes[0] + 1_000, "{sizes:?}");
}

#[test]
fn chapters_outlive_their_epochs_and_every_relays_disk_whatever_one_relay_sends() {
    let mut world = world_with_checkpoints(1);
    let (ann, recovery_key) = world.add_user();
    let [away, guest] = world.add_users();
    let group = world.group_of(ann, &[away]);
    world.kill(away);
    world.commit(ann, group, Change::Rotate);
    world.save(ann, group, "old");
    reach_chapter(&mut world, ann, group, 2);
    age(&mut world, ann, group);
    world.jump_clock(ann, 182 * crate::support::DAY_S, Default::default());
    let link = invite(&mut world, ann, group, Role::Editor);
    world.run_for(seconds(5));
    world.destroy(ann);

    // Relay 0 spoils what it sends, and the others send one chapter at a time.
    world.distrust(relay(0));
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Chapters(page), .. })
        | Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Chapters { page, .. })) = &mut packet.message
        {
            page.truncate(1);
            if packet.from.relay() == Some(relay(0)) {
                page.iter_mut().for_each(|chapter| *chapter = chapter.slice(..chapter.len() - 1));
            }
        }
        Fate::Deliver
    });
    for seat in 0..5 {
        world.wipe(relay(seat));
        world.start(relay(seat));
        world.run_until("it has recovered", |world| world.has_recovered(relay(seat)));
        world.run_for(seconds(10));
    }

    [away, guest].into_iter().for_each(|device| world.prefer_relay(device, relay(0)));
    world.start(away);
    world.await_key(away, group, "old");
    world.kill(away);
    let joining = accept(&mut world, guest, &link);
    world.await_outcome(guest, joining).unwrap();
    world.await_key(guest, group, "old");
    world.kill(guest);
    let found = world.add_device(Enrolment::Recover(recovery_key));
    world.await_key(found, group, "old");
}
