//! All five relays are restored from backups, and devices supply the attachments that came later.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role, Status};
use tessellate_sim::{Dev, Fate, World, ms};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::record::Header;
use tessellate_wire::{BlobId, GroupId, RelayId, Topic};

use crate::{add_member, await_key, message_to, request_from, team};

/// Ann and Bob are writers, and the third a viewer. Afterwards all three are down.
pub fn restore_after<T>(
    later: impl FnOnce(&mut World, [Dev; 3], GroupId) -> T,
) -> (World, [Dev; 3], GroupId, T) {
    restore_between(|_, _, _| {}, |world, devices, group, ()| later(world, devices, group))
}

/// The same, with backups that are taken between the two steps.
fn restore_between<E, T>(
    earlier: impl FnOnce(&mut World, [Dev; 3], GroupId) -> E,
    later: impl FnOnce(&mut World, [Dev; 3], GroupId, E) -> T,
) -> (World, [Dev; 3], GroupId, T) {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let devices = [ann, bob, add_member(&mut world, ann, group, 3, Role::Viewer)];
    attach(&mut world, ann, group, 0);
    world.settle();
    let made = earlier(&mut world, devices, group);
    let backups: Vec<_> = world.nodes().into_iter().map(|node| (node, world.copy_disk(node))).collect();
    let made = later(&mut world, devices, group, made);
    world.run_for(Duration::from_secs(40));
    devices.into_iter().for_each(|device| world.kill(device));
    RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
    backups.into_iter().for_each(|(node, disk)| world.restore_disk(node, disk));
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    (world, devices, group, made)
}

fn content(number: u8) -> Vec<u8> {
    (0..30_000u32).map(|index| (index % 251) as u8 ^ number).collect()
}

fn attach(world: &mut World, device: Dev, group: GroupId, number: u8) -> BlobId {
    world.act(device, |core| core.add_attachment(group.first_board(), &content(number))).unwrap()
}

fn fetch(world: &mut World, device: Dev, group: GroupId, blob: BlobId) -> Option<Vec<u8>> {
    let read =
        |world: &mut World| world.act(device, |core| core.attachment(group.first_board(), blob)).unwrap();
    world.run_within(Duration::from_secs(60), |world| read(world).is_some());
    read(world)
}

/// Starts the writer, and counts the chunks that it submits of these blobs and of others.
fn uploads_of(world: &mut World, writer: Dev, blobs: &[BlobId]) -> [usize; 2] {
    let blobs = blobs.to_vec();
    let count = world.meter_or_none(move |packet| match request_from(packet, writer) {
        Some(Request::Submit { topic: Topic::Blob(_, blob), .. }) if blobs.contains(blob) => 1,
        Some(Request::Submit { topic: Topic::Blob(..), .. }) => 1 << 16,
        _ => 0,
    });
    world.start(writer);
    world.run_for(Duration::from_secs(60));
    [count.get() % (1 << 16), count.get() >> 16]
}

#[test]
fn an_author_uploads_again_the_attachments_that_are_lost_and_no_others() {
    let (mut world, [ann, bob, viewer], group, blobs) =
        restore_after(|world, [ann, ..], group| [1, 2, 3].map(|number| attach(world, ann, group, number)));
    let [lost, others] = uploads_of(&mut world, ann, &blobs);
    world.kill(ann);
    [bob, viewer].into_iter().for_each(|device| world.start(device));
    for (number, blob) in (1..).zip(blobs) {
        assert!(fetch(&mut world, viewer, group, blob) == Some(content(number)), "an attachment is lost");
    }
    assert_eq!([lost, others], [3 * 4, 0]);
    assert_eq!(uploads_of(&mut world, ann, &blobs), [0, 0]);
}

#[test]
fn so_does_a_writer_that_has_only_read_one() {
    let (mut world, [_, bob, viewer], group, blob) = restore_after(|world, [ann, bob, _], group| {
        let blob = attach(world, ann, group, 1);
        world.set(ann, group, "picture", &blob.to_string());
        fetch(world, bob, group, blob).unwrap();
        blob
    });
    uploads_of(&mut world, bob, &[]);
    world.kill(bob);
    world.start(viewer);
    assert!(fetch(&mut world, viewer, group, blob) == Some(content(1)), "an attachment is lost");
}

#[test]
fn an_attachment_that_was_removed_is_not_uploaded_again() {
    let (mut world, [ann, bob, _], _, blob) = restore_after(|world, [ann, bob, _], group| {
        let blob = attach(world, ann, group, 1);
        fetch(world, bob, group, blob).unwrap();
        world.act(bob, |core| core.remove_attachment(group.first_board(), blob)).unwrap();
        blob
    });
    [ann, bob].into_iter().for_each(|writer| assert_eq!(uploads_of(&mut world, writer, &[blob]), [0, 0]));
}

#[test]
fn an_attachment_that_was_removed_after_the_backups_stays_removed() {
    let (mut world, [ann, ..], group, blob) = restore_after(|world, [ann, ..], group| {
        let blob = world.events(ann).iter().find_map(|event| match event {
            Event::AttachmentSaved { blob, .. } => Some(*blob),
            _ => None,
        });
        world.act(ann, |core| core.remove_attachment(group.first_board(), blob.unwrap())).unwrap();
        blob.unwrap()
    });
    uploads_of(&mut world, ann, &[]);
    let newcomer = add_member(&mut world, ann, group, 2, Role::Viewer);
    world.open(newcomer, group);
    world.run_until("it is synced", |world| {
        world.device(newcomer).board_status(group.first_board()).is_synced
    });
    assert!(
        world.act(newcomer, |core| core.attachment(group.first_board(), blob)).is_err(),
        "the attachment is back"
    );
}

#[test]
fn a_viewer_supplies_what_only_it_holds_once_it_is_made_an_editor() {
    let (mut world, [ann, _, viewer], group, blob) = restore_after(|world, [ann, bob, viewer], group| {
        world.kill(ann);
        let blob = attach(world, bob, group, 1);
        world.set(bob, group, "key", "1");
        fetch(world, viewer, group, blob).unwrap();
        blob
    });
    world.start(viewer);
    world.run_for(Duration::from_secs(30));
    world.restart(viewer);
    world.run_for(Duration::from_secs(30));
    world.close(ann, group);
    world.start(ann);
    world.commit(ann, group, Change::SetRole { user: world.user(viewer), role: Role::Editor });
    world.run_for(Duration::from_secs(30));
    world.open(ann, group);
    await_key(&mut world, ann, group, "key");
    assert!(fetch(&mut world, ann, group, blob) == Some(content(1)), "an attachment is lost");
}

/// The group is quiet for so many days after the first ten changes.
fn edit_after_later_changes(changes: usize, days: i64) -> (bool, bool) {
    let (mut world, [ann, bob, _], group, ()) = restore_after(|world, [ann, bob, viewer], group| {
        [bob, viewer].into_iter().for_each(|device| world.kill(device));
        let jump = |world: &mut World, days: i64| {
            RelayId::ALL.into_iter().for_each(|relay| world.jump_clock(relay, days * 86_400, ms(0)));
            world.jump_clock(ann, days * 86_400, ms(0));
            world.run_for(Duration::from_secs(10));
        };
        (0..10).for_each(|_| _ = world.commit(ann, group, Change::Rotate));
        jump(world, days);
        (10..changes).for_each(|_| _ = world.commit(ann, group, Change::Rotate));
        // Otherwise Bob's keys would be due, and he would change the group first.
        jump(world, -days);
    });
    world.run_for(Duration::from_secs(10));
    [ann, bob].into_iter().for_each(|device| world.start(device));
    let edit = world.set(ann, group, "key", "1");
    world.run_for(Duration::from_secs(60));
    let is_in_step = world.device(ann).membership().is_in_step(group);
    assert_eq!(
        world.is_saved(edit),
        world.board(bob, group).contains_key("key"),
        "it is saved and unreadable"
    );
    (world.is_saved(edit), is_in_step)
}

#[test]
fn an_edit_is_saved_only_if_its_author_can_hand_back_the_epochs_that_lead_to_its_key() {
    assert_eq!([20, 70].map(|changes| edit_after_later_changes(changes, 91)), [(true, true), (false, false)]);
}

#[test]
fn a_device_that_is_far_ahead_of_restored_relays_carries_on() {
    assert_eq!(edit_after_later_changes(70, 0), (true, true), "it waits for good");
}

/// An open bug. A device keeps only its recent epochs.
#[test]
#[should_panic(expected = "it waits for good")]
fn so_does_one_that_is_ahead_of_backups_from_over_90_days_ago() {
    assert_eq!(edit_after_later_changes(70, 91), (true, true), "it waits for good");
}

#[test]
fn a_device_notices_that_restored_relays_have_another_epoch_in_place_of_its_own() {
    let (mut world, [ann, bob, _], group, ()) = restore_after(|world, [ann, bob, viewer], group| {
        [bob, viewer].into_iter().for_each(|device| world.kill(device));
        world.commit(ann, group, Change::Rotate);
        world.set(ann, group, "key", "1");
    });
    world.allow_forks();
    world.start(bob);
    world.commit(bob, group, Change::Rotate);
    world.start(ann);
    world.run_for(Duration::from_secs(60));
    let statuses = [ann, bob].map(|device| world.group(device, group).unwrap().status);
    assert_eq!(statuses, [Status::Forked, Status::Member], "it goes on in a history of its own");
}

#[test]
fn a_deletion_is_handed_back_by_a_device_that_only_connects() {
    let (mut world, [ann, bob, _], group, ()) = restore_after(|world, [ann, bob, viewer], group| {
        [bob, viewer].into_iter().for_each(|device| world.kill(device));
        world.commit(ann, group, Change::Delete);
        world.close(ann, group);
    });
    [ann, bob].into_iter().for_each(|device| world.start(device));
    world.run_for(Duration::from_secs(30));
    assert_eq!(world.group(bob, group).unwrap().status, Status::Deleted, "the group is back");
}

#[test]
fn half_an_upload_that_was_sent_twice_does_not_pass_for_whole() {
    let send_half_twice = |world: &mut World, [ann, bob, _]: [Dev; 3], group| {
        let is_late = |record: &[u8]| Header::of(record).is_some_and(|header| header.sequence >= 2);
        world.tamper(move |packet| match (request_from(packet, ann), message_to(packet, ann)) {
            (Some(Request::Submit { topic: Topic::Blob(..), records, .. }), _)
                if records.iter().any(is_late) =>
            {
                Fate::Drop
            }
            (_, Some(ToDevice::Saved(_))) => Fate::Drop,
            _ => Fate::Deliver,
        });
        let blob = attach(world, ann, group, 1);
        world.run_for(Duration::from_secs(2));
        for _ in 0..3 {
            world.commit(bob, group, Change::Rotate);
            world.run_for(Duration::from_secs(5));
            world.restart(ann);
            world.run_for(Duration::from_secs(10));
        }
        let topic = Topic::Blob(group.first_board(), blob);
        let held = [0, 1, 2, 3, 4].map(|seat| crate::space::records_at(world, seat, topic));
        assert!(held.iter().all(|records| *records >= 4), "the test sends no repeats: {held:?}");
        blob
    };
    let (mut world, [ann, _, viewer], group, blob) = restore_between(send_half_twice, |world, _, _, blob| {
        world.stop_tampering();
        world.run_for(Duration::from_secs(60));
        blob
    });
    uploads_of(&mut world, ann, &[]);
    world.start(viewer);
    assert!(fetch(&mut world, viewer, group, blob) == Some(content(1)), "half of it is lost");
    world.kill(ann);
    assert_eq!(uploads_of(&mut world, ann, &[blob]), [0, 0]);
}

/// An open bug. A viewer keeps the merged board, without its authors' signatures.
#[test]
#[should_panic(expected = "synced without the saved edit")]
fn a_viewer_supplies_what_only_it_holds_to_restored_relays() {
    let (mut world, [ann, _, viewer], group, ()) = restore_after(|world, [ann, bob, _], group| {
        world.kill(ann);
        world.set(bob, group, "key", "1");
    });
    [viewer, ann].into_iter().for_each(|device| world.start(device));
    world.run_for(Duration::from_secs(60));
    assert!(world.board(ann, group).contains_key("key"), "the edit is lost");
}
