//! Work is saved at a relay's limits, and what waits there does not multiply.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_device::{EditId, EditState, Event};
use tessellate_sim::{Dev, Fate, Message, Setup, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::{GroupId, Topic};

use crate::snapshots::{ask_for_snapshot, trimmed_at};
use crate::space::{attach, fill, remove, save, with_quota};
use crate::{await_key, count_events, request_from, team};

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn an_upload_ends_at_a_rate_limit_of_less_than_a_chunk_a_second() {
    let mut setup = Setup::new(1);
    setup.limits.device_bytes_per_s = 16_000;
    let mut world = World::with(setup);
    let ([ann], group) = team(&mut world);
    attach(&mut world, ann, group, 300_000);
}

#[test]
fn two_relays_save_small_edits_of_far_more_than_the_rate_limits_burst() {
    let mut setup = Setup::new(1);
    setup.limits.device_bytes_per_s = 1_000_000;
    let mut world = World::with(setup);
    let ([ann], group) = team(&mut world);
    (2..5).for_each(|seat| world.kill(relay(seat)));
    world.run_for(ms(10_000));
    (0..300).for_each(|_| _ = world.set(ann, group, "key", &"x".repeat(40_000)));
    assert!(save(&mut world, ann, group, "later"));
}

#[test]
fn a_group_far_over_its_quota_gets_the_snapshot_that_frees_what_was_removed() {
    let mut world = with_quota(1 << 20);
    let ([ann], group) = team(&mut world);
    let blob = attach(&mut world, ann, group, 1_000_000);
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::SnapshotWanted { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    fill(&mut world, ann, group);
    (0..33).for_each(|_| _ = world.set(ann, group, "key", &"x".repeat(30_000)));
    remove(&mut world, ann, group, blob);
    // The relay has forgotten its promise, and no edit is left to renew it.
    world.restart(relay(0));
    world.run_for(MINUTE);
    world.stop_tampering();
    let before = trimmed_at(&mut world, relay(1), group);
    let is_trimmed = world.run_within(20 * MINUTE, |world| trimmed_at(world, relay(1), group) > before);
    assert!(is_trimmed, "the snapshot is refused");
}

#[test]
fn restarts_take_no_further_snapshot_while_a_notice_waits() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    assert!(save(&mut world, ann, group, "1"));
    world.tamper(move |packet| match request_from(packet, ann) {
        Some(Request::Notice { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    for _ in 0..4 {
        world.restart(ann);
        world.run_for(ms(500));
        ask_for_snapshot(&mut world, ann, 0, group);
        world.run_for(ms(1_000));
    }
    assert_eq!(crate::snapshots::blobs(&mut world, group), 1);
}

#[test]
fn restarts_publish_nothing_again_while_edits_wait_behind_the_quota() {
    let mut world = with_quota(200_000);
    let ([ann, bob], group) = team(&mut world);
    (2..5).for_each(|seat| world.kill(relay(seat)));
    world.run_for(ms(10_000));
    fill(&mut world, bob, group);
    await_key(&mut world, ann, group, "d1 0");
    world.kill(bob);
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Witness(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.restart(ann);
    world.set(ann, group, "d1 0", "built on Bob's");
    for _ in 0..6 {
        world.run_for(ms(15_000));
        world.restart(ann);
    }
    let copies = count_events(&world, ann, |event| matches!(event, Event::Republished { .. }));
    assert!(copies <= 1, "{copies} copies wait in the outbox");
}

#[test]
fn a_writer_with_over_two_quotas_of_unsaved_edits_makes_room() {
    let mut world = with_quota(500_000);
    let ([ann], group) = team(&mut world);
    world.isolate(ann);
    let edits: Vec<_> = (0..100).map(|_| world.set(ann, group, "key", &"x".repeat(30_000))).collect();
    world.heal();
    assert!(world.run_within(10 * MINUTE, |world| world.is_saved(edits[99])), "the group stays full");
}

/// Runs until the edit is saved, and the group has room for an attachment.
fn await_room(world: &mut World, writer: Dev, group: GroupId, edit: EditId) {
    assert!(world.run_within(10 * MINUTE, |world| world.is_saved(edit)), "the group stays full");
    world.run_for(5 * MINUTE);
    attach(world, writer, group, 1_000);
    world.settle();
}

#[test]
fn two_writers_whose_backlogs_span_restarts_and_blobs_make_room() {
    (1..=4).for_each(make_room_with_two_backlogs);
}

fn make_room_with_two_backlogs(seed: u64) {
    let mut setup = Setup::new(seed);
    (setup.limits.group_stored_bytes, setup.limits.trim_grace_s) = (500_000, 2);
    let mut world = World::with(setup);
    let ([ann, bob], group) = team(&mut world);
    let mut last = None;
    for writer in [ann, bob] {
        world.isolate(writer);
        for round in 0..40 {
            let value = round.to_string().repeat([15_000, 35_000][round % 2]);
            last = Some(world.set(writer, group, &format!("{writer:?}"), &value));
            world.set(writer, group, &format!("{writer:?} {round}"), "kept");
            if round % 16 == 7 {
                world.run_for(ms(100));
                world.restart(writer);
                world.open(writer, group);
            }
        }
    }
    world.heal();
    await_room(&mut world, ann, group, last.unwrap());
    assert_eq!(world.board(ann, group).len(), 82);
    assert!(world.board(bob, group)[&format!("{ann:?}")] == "39".repeat(35_000));
}

#[test]
fn a_writer_makes_room_by_deleting_unsaved_content_that_could_never_fit() {
    for (keys, bytes) in [(100, 30_000), (1, 3_000_000)] {
        let mut world = with_quota(500_000);
        let ([ann, bob], group) = team(&mut world);
        let set_all = |world: &mut World, value: &str| {
            (0..keys).map(|key| world.set(ann, group, &key.to_string(), value)).last().unwrap()
        };
        let refused = set_all(&mut world, &"x".repeat(bytes));
        world.run_for(10 * MINUTE);
        assert!(!world.is_saved(refused));
        let last = set_all(&mut world, "small");
        await_room(&mut world, bob, group, last);
        assert!(world.is_saved(refused) && world.board(bob, group).values().all(|value| value == "small"));
    }
}

#[test]
fn a_backlog_past_the_quota_is_saved_while_its_board_is_closed() {
    let mut world = with_quota(500_000);
    let ([ann], group) = team(&mut world);
    world.isolate(ann);
    let edits: Vec<_> =
        (0..30).map(|round| world.set(ann, group, "key", &format!("{round:02}").repeat(35_000))).collect();
    world.close(ann, group);
    world.run_for(ms(100));
    world.restart(ann);
    world.heal();
    assert!(
        world.run_within(MINUTE, |world| edits.iter().all(|edit| world.is_saved(*edit))),
        "they still wait"
    );
}

#[test]
fn a_backlog_that_was_condensed_and_then_refused_is_in_the_export() {
    let mut world = with_quota(500_000);
    let ([ann, bob], group) = team(&mut world);
    world.kill(ann);
    fill(&mut world, bob, group);
    let edits: Vec<_> =
        (0..9).map(|round| world.set(bob, group, "key", &round.to_string().repeat(30_000))).collect();
    world.run_for(5 * MINUTE);
    world.restart(bob);
    world.open(bob, group);
    world.start(ann);
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Viewer });
    world.run_for(MINUTE);
    assert!(edits.iter().all(|edit| world.edit_state(*edit) == Some(EditState::Refused)));
    let export = world.device(bob).export(group.first_board()).unwrap().unwrap();
    assert!(export.windows(30_000).any(|window| window.iter().all(|byte| *byte == b'8')));
    let kept: usize = world
        .device(bob)
        .refused_edits(group.first_board())
        .unwrap()
        .iter()
        .map(|(_, update)| update.len())
        .sum();
    assert!(kept < 100_000, "{kept} bytes were never condensed");
}

#[test]
fn a_burst_of_small_attachments_passes_the_quota_by_little() {
    let mut world = with_quota(500_000);
    let ([ann], group) = team(&mut world);
    (0..60).for_each(|_| {
        _ = world.act(ann, |core| core.add_attachment(group.first_board(), &[7; 50_000])).unwrap()
    });
    world.run_for(MINUTE);
    let saved = count_events(&world, ann, |event| matches!(event, Event::AttachmentSaved { .. }));
    assert!((9..=20).contains(&saved), "{saved} were taken");
}

#[test]
fn a_group_makes_room_after_its_quota_is_lowered_to_a_tenth_of_what_it_holds() {
    let mut world = with_quota(10_000_000);
    let ([ann], group) = team(&mut world);
    let blobs: Vec<_> = (0..10).map(|_| attach(&mut world, ann, group, 500_000)).collect();
    world.limits.group_stored_bytes = 500_000;
    (0..5).for_each(|seat| world.restart(relay(seat)));
    blobs.iter().for_each(|blob| {
        _ = world.act(ann, |core| core.remove_attachment(group.first_board(), *blob)).unwrap()
    });
    let edit = world.set(ann, group, "key", "1");
    await_room(&mut world, ann, group, edit);
}

#[test]
fn a_writer_with_more_unsaved_content_than_fits_confirms_a_snapshot() {
    let mut world = with_quota(500_000);
    let ([ann, bob], group) = team(&mut world);
    let blob = attach(&mut world, bob, group, 480_000);
    (0..100).for_each(|key| _ = world.set(ann, group, &key.to_string(), &"x".repeat(30_000)));
    world.run_for(MINUTE);
    remove(&mut world, bob, group, blob);
    world.run_for(10 * MINUTE);
    let owner = world.federation().owner(relay(0), group.shard());
    assert!(world.store(owner).logs(&Topic::Blob(group.first_board(), blob)).is_empty(), "nothing is freed");
}

#[test]
fn a_snapshot_that_awaits_its_confirmation_takes_none_of_the_quota() {
    let mut world = with_quota(1 << 20);
    let ([ann, bob], group) = team(&mut world);
    world.kill(bob);
    assert!(save(&mut world, ann, group, &"x".repeat(900_000)));
    let notices = crate::meter(&mut world, crate::snapshots::notices_from(ann));
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_until("it is proposed", |_| notices.get() > 0);
    let edit = world.set(ann, group, "new", "1");
    assert!(world.run_within(MINUTE, |world| world.is_saved(edit)), "the snapshot keeps edits out");
    attach(&mut world, ann, group, 1_000);
}

#[test]
fn a_paste_that_does_not_fit_leaves_room_for_others_keystrokes() {
    type_beside_a_paste_that_does_not_fit(8 << 20);
}

#[test]
fn so_does_one_under_a_small_quota() {
    [100_000, 400_000, 1 << 20, 3 << 20].into_iter().for_each(type_beside_a_paste_that_does_not_fit);
}

#[test]
fn so_does_a_paste_with_small_fragments() {
    type_beside_a_paste(with_quota(100_000), 760_000);
}

#[test]
fn keystrokes_are_saved_while_a_full_groups_snapshots_await_their_trim() {
    type_through_a_trim(2_000_000, 4_000_000, 1);
}

#[test]
fn a_trim_writes_off_a_large_value_whole_although_keystrokes_follow_it() {
    // Too large for the reserve.
    type_through_a_trim(3_600_000, 0, 10_000);
}

fn type_through_a_trim(value_bytes: usize, paste_bytes: usize, last_bytes: usize) {
    let mut world = with_quota(4_000_000);
    world.limits.trim_grace_s = 40;
    (0..5).for_each(|seat| world.restart(relay(seat)));
    let ([ann, bob], group) = team(&mut world);
    assert!(crate::space::save(&mut world, ann, group, &"x".repeat(value_bytes)));
    world.set(ann, group, "paste", &"y".repeat(paste_bytes));
    crate::snapshots::ask_for_snapshot(&mut world, bob, 1, group);
    for second in 0..=70 {
        let edit =
            world.set(bob, group, &second.to_string(), &"z".repeat(if second < 70 { 1 } else { last_bytes }));
        assert!(world.run_within(ms(5_000), |world| world.is_saved(edit)), "it is refused after {second} s");
        world.run_for(ms(1_000));
    }
}

fn type_beside_a_paste_that_does_not_fit(quota: u64) {
    // Relays may take a little past the quota, which could be all of a smaller excess.
    type_beside_a_paste(with_quota(quota), quota + (quota / 2).max(1 << 20));
}

fn type_beside_a_paste(mut world: World, bytes: u64) {
    let ([ann, bob], group) = team(&mut world);
    let paste = world.set(bob, group, "large", &"x".repeat(bytes as usize));
    let behind = world.set(bob, group, "behind", "1");
    assert!(!world.run_within(MINUTE, |world| world.is_saved(paste) || world.is_saved(behind)));
    let keystroke = world.set(ann, group, "key", "1");
    assert!(world.run_within(MINUTE, |world| world.is_saved(keystroke)), "the paste has taken all room");
    world.set(bob, group, "large", "undone");
    assert!(
        world.run_within(5 * MINUTE, |world| world.is_saved(paste) && world.is_saved(behind)),
        "the undone paste is not saved"
    );
    await_key(&mut world, ann, group, "behind");
}
