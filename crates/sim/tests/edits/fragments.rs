//! Large edits, which travel as consecutive records.

use std::ops::Range;
use std::time::Duration;

use rand::SeedableRng;
use tessellate_device::membership::{Change, Role};
use tessellate_device::{EditId, EditState, Event};
use tessellate_sim::{Dev, Fate, Message, Unsealed, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{GroupId, Hash, Rng, StreamId, Topic, encode};

use crate::signing_twice::{common_keys, newcomer};
use crate::snapshots::{self, ask_for_snapshot, notice_from, parse_notice, trimmed_at};
use crate::{add_member, await_key, count_events, cut_from_peers, message_to, meter, move_to, pin, team};

/// Its payload's tag.
const FRAGMENT: u8 = 3;
const BYTES: usize = 320_000;
const MINUTE: Duration = Duration::from_secs(60);
/// Of the 16 fragments of a stream's first edit.
const SECOND_HALF: Range<u64> = 8..u64::MAX;

/// No relay gets the large records with these numbers from the device.
pub fn lose_fragments(world: &mut World, device: Dev, numbers: Range<u64>) {
    world.tamper(move |packet| {
        let is_lost =
            |it: &[u8]| it.len() > 4_000 && Header::of(it).is_some_and(|it| numbers.contains(&it.sequence));
        match &mut packet.message {
            Message::ToRelay(ToRelay::Request(Request::Submit {
                topic: Topic::Board(_), records, ..
            })) if packet.from == device.into() => {
                *records = records.iter().filter(|record| !is_lost(record)).collect();
                if records.0.is_empty() { Fate::Drop } else { Fate::Deliver }
            }
            _ => Fate::Deliver,
        }
    });
}

fn paste_half(world: &mut World, writer: Dev, group: GroupId) -> EditId {
    lose_fragments(world, writer, SECOND_HALF);
    let edit = world.set(writer, group, "large", &"x".repeat(BYTES));
    world.run_for(ms(900));
    world.kill(writer);
    world.stop_tampering();
    assert!(!world.is_saved(edit));
    edit
}

/// Returns the size of the snapshot by which the board is trimmed.
pub fn trim(world: &mut World, writer: Dev, group: GroupId) -> usize {
    world.set(writer, group, "news", &world.now().0.to_string());
    world.run_for(ms(5_000));
    let bytes =
        meter(world, move |it| notice_from(it, writer).map_or(0, |it| parse_notice(it).bytes as usize));
    let before = trimmed_at(world, relay(4), group);
    ask_for_snapshot(world, writer, 0, group);
    world.run_until("it is trimmed", |world| trimmed_at(world, relay(4), group) > before);
    bytes.get()
}

#[test]
fn apps_see_a_large_edit_as_one() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let edit = world.set(ann, group, "large", &"x".repeat(BYTES));
    assert_eq!(world.device(ann).board_status(group.first_board()).unsaved, 1);
    world.settle();
    let told = |device| -> Vec<EditId> {
        let edits = world.events(device).iter().filter_map(|event| match event {
            Event::Merged { edits, .. } | Event::Edits { edits, state: EditState::Saved, .. } => {
                Some(edits.ids())
            }
            _ => None,
        });
        edits.flatten().collect()
    };
    assert_eq!([told(ann), told(bob)], [[edit], [edit]]);
}

#[test]
fn a_snapshot_carries_the_first_half_of_an_edit_whose_second_comes_in_a_later_epoch() {
    let mut world = snapshots::world(2, 5_000);
    let ([ann, bob, eve], group) = team(&mut world);
    let edit = paste_half(&mut world, eve, group);
    assert!((BYTES / 2..BYTES).contains(&trim(&mut world, ann, group)));
    let viewer = newcomer(&mut world, ann, group);
    [bob, viewer].into_iter().for_each(|device| world.restart(device));
    world.start(eve);
    world.run_until("it is saved", |world| world.is_saved(edit));
    [ann, bob, viewer].into_iter().for_each(|device| await_key(&mut world, device, group, "large"));
    assert!(trim(&mut world, ann, group) < BYTES + 10_000, "the fragments are still carried");
    world.settle();
}

#[test]
fn a_removed_writers_half_of_an_edit_is_freed_once_all_five_relays_have_fenced() {
    let mut world = snapshots::world(3, 5_000);
    let ([ann, bob, eve], group) = team(&mut world);
    let edit = paste_half(&mut world, eve, group);
    world.kill(relay(3));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    assert!(trim(&mut world, ann, group) > BYTES / 2, "the missing relay may have the rest");
    world.start(relay(3));
    world.run_for(MINUTE);
    assert!(trim(&mut world, ann, group) < 10_000, "it is carried for ever");
    world.start(eve);
    world.run_until("it is refused", |world| world.edit_state(edit) == Some(EditState::Refused));
    let refused = world.device(eve).refused_edits(group.first_board()).unwrap();
    assert!(matches!(&refused[..], [(id, update)] if *id == edit && update.len() > BYTES));
    world.settle();
    assert!(!world.board(bob, group).contains_key("large"));
}

#[test]
fn a_writer_that_has_lost_and_regained_its_right_in_the_middle_of_an_edit_sends_it_anew() {
    for is_removed in [false, true] {
        let mut world = snapshots::world(4, 5_000);
        let ([ann, bob, eve], group) = team(&mut world);
        let (edit, user) = (paste_half(&mut world, eve, group), world.user(eve));
        let [loss, gain] = match is_removed {
            true => [Change::Remove { user }, Change::Add { users: vec![user], role: Role::Editor }],
            false => [Role::Viewer, Role::Editor].map(|role| Change::SetRole { user, role }),
        };
        world.commit(ann, group, loss);
        assert!(trim(&mut world, ann, group) < 10_000);
        world.commit(ann, group, gain);
        world.start(eve);
        world.run_until("it has an outcome", |world| world.edit_state(edit) != Some(EditState::Local));
        world.settle();
        assert!(is_removed || world.is_saved(edit));
        assert_eq!(world.board(bob, group).contains_key("large"), world.is_saved(edit));
    }
}

#[test]
fn a_removed_writer_learns_that_a_large_edit_was_saved_although_its_receipts_were_lost() {
    for stays_online in [false, true] {
        let mut world = World::new(5);
        let ([ann, eve], group) = team(&mut world);
        world.tamper(move |packet| match message_to(packet, eve) {
            Some(ToDevice::Saved(_) | ToDevice::Receipt(_)) => Fate::Drop,
            _ => Fate::Deliver,
        });
        let edit = world.set(eve, group, "large", &"x".repeat(BYTES));
        await_key(&mut world, ann, group, "large");
        world.run_for(ms(500));
        if !stays_online {
            world.kill(eve);
        }
        world.commit(ann, group, Change::Remove { user: world.user(eve) });
        world.run_for(ms(2_000));
        world.start(eve);
        assert!(world.run_within(MINUTE, |world| world.is_saved(edit)), "it is called refused");
        assert_eq!(world.device(eve).board_status(group.first_board()).refused, 0);
    }
}

#[test]
fn members_agree_on_a_removed_writers_edit_whose_end_only_one_of_them_has_read() {
    for role in [Role::Viewer, Role::Editor] {
        let mut world = World::new(6);
        let ([ann, eve], group) = team(&mut world);
        let bob = add_member(&mut world, ann, group, 4, role);
        world.open(bob, group);
        world.set(ann, group, "kept", "1");
        paste_half(&mut world, eve, group);
        world.run_for(MINUTE);
        cut_from_peers(&mut world, relay(4));
        world.start(eve);
        [bob, eve].into_iter().for_each(|device| pin(&mut world, device, relay(4)));
        await_key(&mut world, bob, group, "large");
        world.destroy(eve);
        world.commit(ann, group, Change::Remove { user: world.user(eve) });
        world.run_for(ms(2_000));
        world.heal();
        assert!(
            !world.run_within(MINUTE, |world| !world.board(bob, group).contains_key("kept")),
            "it was emptied"
        );
        world.settle();
        assert_eq!(world.board(ann, group).contains_key("large"), role == Role::Editor);
    }
}

#[test]
fn fragments_with_hostile_counts_hold_up_nothing_and_go_with_their_author() {
    let mut world = snapshots::world(7, 5_000);
    let ([ann, bob, eve], group) = team(&mut world);
    let (author, epoch) = (world.device_id(eve), world.group(eve, group).unwrap().epoch);
    let shapes: [(u16, u16, usize); 7] = [
        (9, 10, 2),
        (0, 0, 0),
        (1, 1, 0),
        (u16::MAX, u16::MAX, 16),
        (0, u16::MAX, 16),
        (0, 1, 0),
        (0, 2, 900),
    ];
    let records = (0..).zip(shapes).map(|(sequence, (index, count, siblings))| Unsealed {
        header: Header { kind: Kind::Edit, epoch, author, stream: StreamId([7; 8]), sequence },
        count: 1,
        plaintext: encode(&(FRAGMENT, index, count, vec![Hash::ZERO; siblings], vec![7_u8; 20_000])),
    });
    world.submit_forged(
        eve,
        Topic::Board(group.first_board()),
        &Vec::from_iter(records),
        &mut Rng::seed_from_u64(1),
    );
    assert!((20_000..30_000).contains(&trim(&mut world, ann, group)));
    newcomer(&mut world, ann, group);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    assert!(trim(&mut world, ann, group) < 10_000);
    world.settle();
    assert_eq!(world.board(bob, group).len(), 1);
}

#[test]
fn members_and_snapshots_skip_what_is_cut_short_or_expands_too_far() {
    /// Sets a key to 4,096 letters.
    const BOMB: &[u8] = b"\xed\xc1\xbb\x09\x00\x20\x0c\x40\xc1\x04\x44\x70\x0b\x4b\xe7\x0a\x7e\x2a\x09\xd8\
        \x68\xe9\xe8\xee\x21\xef\x4e\x35\x49\xd1\xd8\x7d\x8d\x56\x83\xf9\x34\xdd\x37\x1f\
        \x00\x00\x00\x00\x00\xf0\x3d\x79";
    let padded = [BOMB, &[0; 256]].concat();
    for (data, keys) in [(BOMB, 0), (&BOMB[..20], 0), (&[], 0), (&padded, 1)] {
        let mut world = snapshots::world(7, 5_000);
        let ([ann, bob, eve], group) = team(&mut world);
        let (author, epoch) = (world.device_id(eve), world.group(eve, group).unwrap().epoch);
        let record = Unsealed {
            header: Header { kind: Kind::Edit, epoch, author, stream: StreamId([7; 8]), sequence: 0 },
            count: 1,
            plaintext: encode(&(FRAGMENT, 0_u16, 1_u16, Vec::<Hash>::new(), data)),
        };
        world.submit_forged(eve, Topic::of_group(group), &[record], &mut Rng::seed_from_u64(1));
        trim(&mut world, ann, group);
        let members = [ann, bob, newcomer(&mut world, ann, group)];
        assert_eq!(common_keys(&world, group, &members).len(), keys);
    }
}

#[test]
fn a_large_edit_is_compressed() {
    let mut world = World::new(8);
    world.device_config.compression_level = 2;
    let ([ann, bob], group) = team(&mut world);
    let text: String = (0..30_000).map(|number| format!("shape {number} ")).collect();
    world.take_traffic(ann);
    world.set(ann, group, "large", &text);
    await_key(&mut world, bob, group, "large");
    assert!(world.board(bob, group)["large"] == text);
    assert!(world.take_traffic(ann).up_bytes < text.len() / 3);
}

/// A known issue: a log is read in order.
#[test]
#[should_panic(expected = "it waits behind the paste")]
fn a_slow_reader_sees_anothers_keystroke_while_it_gets_a_paste() {
    let mut world = World::new(9);
    let ([ann, bob], group) = team(&mut world);
    let reader = newcomer(&mut world, ann, group);
    move_to(&mut world, bob, relay(0));
    world.narrow(reader, 64, 64);
    world.run_for(ms(5_000));
    world.set(ann, group, "large", &"x".repeat(BYTES));
    world.run_for(ms(2_000));
    // This builds on nothing.
    let keystroke = crate::signing_twice::setting(1, "key", "1");
    let edit = world.act(bob, |core| core.apply_edit(group.first_board(), keystroke)).unwrap();
    let is_it = |event: &Event| matches!(event, Event::Merged { edits, .. } if edits.contains(edit));
    assert!(
        world.run_within(ms(3_000), |world| count_events(world, reader, is_it) > 0),
        "it waits behind the paste"
    );
}
