//! Cursors: who is sent them, how often, and how late.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::peer::{PeerMessage, PresenceMessage};
use tessellate_wire::presence::{BaseId, SignedPatch};
use tessellate_wire::record::Header;
use tessellate_wire::{GroupId, encode};

use crate::{add_member, message_to, meter, move_to, request_from, team};

fn point(world: &mut World, device: Dev, group: GroupId, state: &[u8]) {
    world.act(device, |core| core.set_presence(group.first_board(), state.to_vec())).unwrap();
}

/// The state of `author` that `viewer` shows.
fn shown(world: &World, viewer: Dev, author: Dev) -> Option<Vec<u8>> {
    world.events(viewer).iter().rev().find_map(|event| match event {
        Event::Presence { device, state, .. } if *device == world.device(author).id() => Some(state.to_vec()),
        _ => None,
    })
}

#[test]
fn a_relay_gets_cursors_while_it_has_viewers_even_if_its_word_is_lost() {
    for is_word_lost in [false, true] {
        let mut world = World::new(1);
        let ([ann, bob], group) = team(&mut world);
        let mut place = 0;
        let mut wave = |world: &mut World, moves: u8| {
            for _ in 0..moves {
                place += 1;
                point(world, ann, group, &[place]);
                world.run_for(ms(40));
            }
            place
        };
        world.close(bob, group);
        wave(&mut world, 25);
        let states = meter(&mut world, |packet| {
            matches!(packet.message, Message::Peer(PeerMessage::Presence(PresenceMessage::State { .. })))
                .into()
        });
        wave(&mut world, 50);
        assert_eq!(states.get(), 2 * 4, "each relay is probed once a second");

        let mut words = 0;
        world.tamper(move |packet| {
            let is_word = matches!(
                packet.message,
                Message::Peer(PeerMessage::Presence(PresenceMessage::Viewers { .. }))
            );
            words += u32::from(is_word && packet.to.relay() == Some(relay(0)));
            if is_word && words <= 1 && is_word_lost { Fate::Drop } else { Fate::Deliver }
        });
        if !is_word_lost {
            world.allow_idle_tamper();
        }
        world.open(bob, group);
        let last = wave(&mut world, if is_word_lost { 30 } else { 4 });
        world.run_for(ms(200));
        assert_eq!(shown(&world, bob, ann), Some(vec![last]));
    }
}

#[test]
fn cursors_from_several_relays_share_a_tick_and_none_is_late() {
    let mut world = World::new(2);
    let (movers @ [ann, ..], group) = team::<3>(&mut world);
    let viewer = add_member(&mut world, ann, group, 3, Role::Viewer);
    world.open(viewer, group);
    world.run_for(Duration::from_secs(2));
    let ticks = meter(&mut world, move |packet| {
        matches!(message_to(packet, viewer), Some(ToDevice::Presence { .. })).into()
    });
    // Each moves every 18 ms, which is more often than it sends.
    for step in 0..3 * 220u32 {
        let nth = step as usize % 3;
        point(&mut world, movers[nth], group, &step.to_le_bytes());
        world.run_for(ms(6));
        let seen = shown(&world, viewer, movers[nth]).map(|it| u32::from_le_bytes(it.try_into().unwrap()));
        let age_ms = 6 * (step + 1).saturating_sub(seen.map_or(0, |seen| seen + 3));
        let links_ms = 10 + [118, 196, 284][nth] / 2;
        assert!(age_ms <= links_ms + 120, "{age_ms} ms at step {step}");
    }
    assert!((35..=60).contains(&ticks.get()), "{} ticks in 4 s", ticks.get());
}

#[test]
fn a_dozen_viewers_get_fewer_ticks_and_no_cursor_older_than_200_ms() {
    let ticks_among = |viewers: usize, relays: usize| {
        let mut world = World::new(2);
        let crowd: [Dev; 12] = world.add_users();
        // Both are in the first relay's region.
        let (mover, viewer, group) = (crowd[0], crowd[5], world.group_of(crowd[0], &crowd[1..]));
        (0..).zip(crowd).for_each(|(nth, device)| move_to(&mut world, device, relay(nth % relays)));
        crowd[viewers..].iter().for_each(|device| world.close(*device, group));
        world.run_for(Duration::from_secs(2));
        let ticks = meter(&mut world, move |packet| {
            matches!(message_to(packet, viewer), Some(ToDevice::Presence { .. })).into()
        });
        for step in 0..400u32 {
            point(&mut world, mover, group, &step.to_le_bytes());
            world.run_for(ms(10));
            let seen = shown(&world, viewer, mover).map(|it| u32::from_le_bytes(it.try_into().unwrap()));
            let age_ms = 10 * (step - seen.unwrap_or(0));
            let links_ms = 10;
            assert!(age_ms <= links_ms + 200, "{age_ms} ms at step {step}");
        }
        ticks.get()
    };
    for relays in [1, 5] {
        let (few, dozen) = (ticks_among(11, relays), ticks_among(12, relays));
        assert!(3 * dozen < 2 * few, "{few} ticks, then {dozen} at {relays} relays");
    }
}

#[test]
fn the_cursor_of_a_drag_shares_the_frames_of_its_edits() {
    let frames = |has_cursor: bool| {
        let mut world = World::new(5);
        world.device_config.merge_backlog = true;
        let ([ann, far], group) = team(&mut world);
        let near = add_member(&mut world, ann, group, 0, Role::Viewer);
        world.open(near, group);
        world.run_for(Duration::from_secs(2));
        [near, far].into_iter().for_each(|viewer| _ = world.take_traffic(viewer));
        for step in 0..240u8 {
            if step % 2 == 0 {
                world.set(ann, group, "x", &step.to_string());
            }
            if step % 5 == 1 && has_cursor {
                point(&mut world, ann, group, &[step]);
            }
            world.run_for(Duration::from_micros(8_333));
        }
        world.run_for(ms(400));
        assert!(
            [near, far].iter().all(|viewer| shown(&world, *viewer, ann) == has_cursor.then(|| vec![236]))
        );
        [near, far].map(|viewer| world.take_traffic(viewer).down_frames)
    };
    let (without, with) = (frames(false), frames(true));
    assert!(
        (0..2).all(|nth| without[nth] > 30 && with[nth] <= without[nth] + 2),
        "{without:?}, then {with:?}"
    );
}

#[test]
fn a_viewer_that_missed_a_large_state_asks_for_it() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    world.run_for(Duration::from_secs(1));
    let state =
        |place: u8| [place].into_iter().chain((0..5000u32).flat_map(u32::to_le_bytes)).collect::<Vec<_>>();
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Presence { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    point(&mut world, ann, group, &state(1));
    world.run_for(Duration::from_secs(1));
    world.stop_tampering();
    point(&mut world, ann, group, &state(2));
    world.run_for(Duration::from_secs(1));
    assert_eq!(shown(&world, bob, ann), Some(state(2)));
    assert_eq!(shown(&world, ann, bob), None, "asking is no state of the viewer's");
}

#[test]
fn a_crowd_of_cursors_takes_turns_within_a_share_of_the_link() {
    let mut world = World::new(4);
    let crowd: [Dev; 40] = world.add_users();
    let (viewer, group) = (crowd[0], world.group_of(crowd[0], &crowd[1..]));
    move_to(&mut world, viewer, relay(0));
    world.run_for(Duration::from_secs(2));
    let bytes = meter(&mut world, move |packet| match message_to(packet, viewer) {
        Some(ToDevice::Presence { records, .. }) => records.0.len(),
        _ => 0,
    });
    for place in 0..50 {
        crowd[1..].iter().for_each(|mover| point(&mut world, *mover, group, &[place; 500]));
        world.run_for(ms(40));
    }
    assert!(bytes.get() < 340_000, "{} bytes in 2 s", bytes.get());
    assert!(crowd[1..].iter().all(|mover| shown(&world, viewer, *mover).is_some_and(|state| state[0] > 35)));
    world.run_for(Duration::from_secs(1));
    assert!(crowd[1..].iter().all(|mover| shown(&world, viewer, *mover) == Some(vec![49; 500])));
}

/// What the app's Yjs awareness sends at this step of a wave.
fn awareness(step: usize) -> Vec<u8> {
    let (x, y) = (400 + 7 * step, 300 + 3 * step);
    let state =
        format!(r##"{{"user":{{"name":"Ada Lovelace","color":"#30bced"}},"pointer":{{"x":{x},"y":{y}}}}}"##);
    [&[90, 1, 200, 201, 202, 203, 4, step as u8, 80], state.as_bytes()].concat()
}

fn wave(world: &mut World, device: Dev, group: GroupId, steps: std::ops::Range<usize>) {
    for step in steps {
        point(world, device, group, &awareness(step));
        world.run_for(ms(200));
    }
}

#[test]
fn a_move_costs_a_viewer_little_more_than_its_signature() {
    let mut world = World::new(6);
    let ([ann, bob], group) = team(&mut world);
    wave(&mut world, ann, group, 0..5);
    let bytes = meter(&mut world, move |packet| match message_to(packet, bob) {
        Some(message @ ToDevice::Presence { .. }) => encode(message).len(),
        _ => 0,
    });
    wave(&mut world, ann, group, 5..105);
    assert_eq!(shown(&world, bob, ann), Some(awareness(104)));
    assert!(bytes.get() < 100 * 112, "{} bytes for 100 moves", bytes.get());
}

#[test]
fn a_single_move_is_shown_whichever_hop_lacks_its_base() {
    let mut world = World::new(7);
    let ([ann, bob], group) = team(&mut world);
    let near = add_member(&mut world, ann, group, 0, Role::Viewer);
    world.close(bob, group);
    wave(&mut world, ann, group, 0..5);
    [bob, near].into_iter().for_each(|viewer| world.open(viewer, group));
    for (step, seat) in [(5, 0), (6, 2)] {
        move_to(&mut world, ann, relay(seat));
        world.run_for(Duration::from_secs(1));
        point(&mut world, ann, group, &awareness(step));
        world.run_for(Duration::from_secs(1));
        assert_eq!([bob, near].map(|viewer| shown(&world, viewer, ann)), [step; 2].map(awareness).map(Some));
    }
}

/// Bob's relay passes on Cat's moves as Ann's, and then Ann's with a bit changed.
#[test]
fn no_move_is_shown_that_its_author_did_not_sign() {
    let mut world = World::new(8);
    let ([ann, bob, cat], group) = team(&mut world);
    world.run_for(Duration::from_secs(1));
    let mut anns = None;
    world.tamper(move |packet| {
        if let (Message::ToDevice(ToDevice::Presence { records, .. }), true) =
            (&mut packet.message, packet.to == bob.into())
        {
            let forge = |record: &[u8]| {
                let Some(patch) = SignedPatch::parse(record) else { return record.to_vec() };
                let (base, mut sealed) = (*anns.get_or_insert(patch.base), patch.sealed.to_vec());
                sealed[2] ^= u8::from(base == patch.base);
                SignedPatch { base, sealed: &sealed, ..patch }.encode()
            };
            *records = records.iter().map(forge).collect();
        }
        Fate::Deliver
    });
    for mover in [ann, cat] {
        for place in 0..5 {
            point(&mut world, mover, group, &[place]);
            world.run_for(ms(300));
        }
    }
    assert_eq!(shown(&world, cat, ann), Some(vec![4]));
    assert_eq!([ann, cat].map(|mover| shown(&world, bob, mover)), [Some(vec![0]), Some(vec![0])]);
}

#[test]
fn no_patch_builds_on_a_base_from_before_a_removal() {
    let mut world = World::new(9);
    let ([ann, bob, eve], group) = team(&mut world);
    wave(&mut world, ann, group, 0..5);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    let epoch = world.group(ann, group).unwrap().epoch;
    let mut base = None;
    world.watch(move |packet| {
        if let Some(Request::Presence { board, record, .. }) = request_from(packet, ann) {
            match SignedPatch::parse(record) {
                Some(patch) => assert_eq!(Some(patch.base), base),
                None if Header::of(record).unwrap().epoch == epoch => {
                    base = Some(BaseId::of(*board, record).name())
                }
                None => panic!("a state is sealed under an old key"),
            }
        }
    });
    wave(&mut world, ann, group, 5..10);
    assert_eq!(shown(&world, bob, ann), Some(awareness(9)));
}

#[test]
fn relays_can_read_no_patch() {
    let mut world = World::new(10);
    let ([ann, bob], group) = team(&mut world);
    wave(&mut world, ann, group, 0..5);
    // The simulator searches every frame for this word.
    point(&mut world, ann, group, b"plaintext");
    world.run_for(ms(400));
    assert_eq!(shown(&world, bob, ann), Some(b"plaintext".to_vec()));
}
