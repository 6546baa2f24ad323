//! Lossless links that carry little. Bulk takes about what its bytes need, and small edits go ahead of it.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, Setup, World, ms, relay, time_for};
use tessellate_wire::device::ToDevice;
use tessellate_wire::parts::{ONE_FLIGHT_BYTES, Part, Then};
use tessellate_wire::{BlobId, BoardId, GroupId, Time, encode};

use crate::{count_events, message_to, meter, move_to, relay_of, team};

const RATES_KBIT_S: [u64; 3] = [64, 256, 500];
const ALLOWED: f64 = 1.3;
const KEYSTROKE_ALLOWANCE_MS: u64 = 500;

/// Ann has the narrow line, and types on `small` while something large travels.
struct Scene {
    world: World,
    ann: Dev,
    bob: Dev,
    small: GroupId,
    large: GroupId,
    kbit_s: u64,
    /// What ten seconds of the line carry, or 300 KB if that is more.
    bytes: usize,
    usual_keystroke: Duration,
    typing_pause: Duration,
}

impl Scene {
    /// At each rate, with Ann's relay 10 and 224 ms away.
    fn all() -> impl Iterator<Item = Scene> {
        RATES_KBIT_S.into_iter().flat_map(|kbit_s| [0, 4].map(|seat| Scene::new(kbit_s, seat)))
    }

    fn new(kbit_s: u64, seat: usize) -> Scene {
        Scene::with(Setup::new(kbit_s), kbit_s, seat)
    }

    fn with(setup: Setup, kbit_s: u64, seat: usize) -> Scene {
        let mut world = World::with(setup);
        let ([ann, bob], small) = team(&mut world);
        let large = world.group_of(ann, &[bob]);
        move_to(&mut world, ann, relay(seat));
        world.run_for(ms(5_000));
        world.narrow(ann, kbit_s, kbit_s);
        let bytes = (kbit_s as usize * 1250).max(300_000);
        let mut scene = Scene {
            world,
            ann,
            bob,
            small,
            large,
            kbit_s,
            bytes,
            usual_keystroke: Duration::ZERO,
            typing_pause: ms(2_300),
        };
        scene.usual_keystroke = scene.keystroke();
        scene
    }

    /// How long it takes to be saved.
    fn keystroke(&mut self) -> Duration {
        self.keystroke_while(|_| ())
    }

    fn keystroke_while(&mut self, mut watch: impl FnMut(&mut World)) -> Duration {
        let (began, edit) = (self.world.now(), self.world.set(self.ann, self.small, "key", "x"));
        self.world.run_until("a keystroke is saved", |world| {
            watch(world);
            world.is_saved(edit)
        });
        self.world.now() - began
    }

    /// Types until the transfer is done, and holds it to its time.
    #[track_caller]
    fn finish(&mut self, mut is_done: impl FnMut(&mut World) -> bool) {
        let (began, need) = (self.world.now(), time_for(self.bytes, self.kbit_s));
        let is_up = [self.small, self.large].iter().any(|group| !is_all_saved(&self.world, self.ann, *group));
        self.world.take_traffic(self.ann);
        let (mut slowest, mut done_at) = (Duration::ZERO, None);
        let mut watch = |world: &mut World| {
            if is_done(world) || world.now() - began > 2 * need {
                done_at.get_or_insert(world.now());
            }
            done_at.is_some()
        };
        // Below 256 kbit/s a gateway's first flight alone takes longer than a keystroke may wait.
        let mut pause =
            if is_up || self.kbit_s >= 256 { ms(100) } else { 2 * time_for(ONE_FLIGHT_BYTES, self.kbit_s) };
        while !self.world.run_within(std::mem::replace(&mut pause, self.typing_pause), &mut watch) {
            slowest = slowest.max(self.keystroke_while(|world| _ = watch(world)));
        }
        let share = (done_at.unwrap() - began).div_duration_f64(need);
        let traffic = self.world.take_traffic(self.ann);
        let (added, relay) = (slowest.saturating_sub(self.usual_keystroke), relay_of(&self.world, self.ann));
        let figures = format!(
            "{} kbit/s at {relay:?}: {share:.2} times, keystroke +{added:?}, {traffic:?}",
            self.kbit_s
        );
        println!("{figures}");
        assert!(share <= ALLOWED && added <= ms(KEYSTROKE_ALLOWANCE_MS) && traffic.dials == 0, "{figures}");
        assert!(traffic.up_bytes.max(traffic.down_bytes) as f64 <= self.bytes as f64 * ALLOWED, "{figures}");
    }

    /// About `bytes` in all, in edits of this size.
    fn fill(&mut self, device: Dev, edit_bytes: usize) {
        for nth in 0..self.bytes.div_ceil(edit_bytes) {
            self.world.set(device, self.large, &nth.to_string(), &"x".repeat(edit_bytes));
        }
    }

    fn attach(&mut self, device: Dev) -> BlobId {
        let (content, group) = (vec![7; self.bytes], self.small);
        self.world.act(device, |core| core.add_attachment(group.first_board(), &content)).unwrap()
    }
}

fn is_all_saved(world: &World, device: Dev, group: GroupId) -> bool {
    let status = world.device(device).board_status(group.first_board());
    status.unsaved + status.unsaved_attachments == 0
}

fn has_attachment(world: &World, device: Dev) -> bool {
    count_events(world, device, |event| matches!(event, Event::AttachmentReady { .. })) > 0
}

fn is_attached(world: &World, device: Dev) -> bool {
    count_events(world, device, |event| matches!(event, Event::AttachmentSaved { .. })) > 0
}

#[test]
fn a_board_loads() {
    for edit_bytes in [2_000, 40_000, usize::MAX] {
        for mut scene in Scene::all() {
            let Scene { ann, bob, large, .. } = scene;
            scene.world.close(ann, large);
            let edit_bytes = edit_bytes.min(scene.bytes);
            scene.bytes = scene.bytes.next_multiple_of(edit_bytes);
            scene.fill(bob, edit_bytes);
            scene.world.run_for(ms(5_000));
            scene.world.open(ann, large);
            scene.finish(|world| world.device(ann).board_status(large.first_board()).is_synced);
            assert_eq!(scene.world.board(ann, large), scene.world.board(bob, large));
        }
    }
}

#[test]
fn an_attachment_comes_down() {
    for mut scene in Scene::all() {
        let Scene { ann, bob, small, .. } = scene;
        let blob = scene.attach(bob);
        scene.world.run_for(ms(5_000));
        assert_eq!(scene.world.act(ann, |core| core.attachment(small.first_board(), blob)), Ok(None));
        scene.finish(|world| has_attachment(world, ann));
    }
}

#[test]
fn an_attachment_goes_up() {
    for mut scene in Scene::all() {
        let Scene { ann, .. } = scene;
        scene.attach(ann);
        scene.finish(|world| is_attached(world, ann));
    }
}

#[test]
fn the_snapshot_for_an_add_does_not_wait_for_an_attachment() {
    for is_in_its_group in [true, false] {
        let mut scene = Scene::new(64, 0);
        let (ann, group) = (scene.ann, if is_in_its_group { scene.small } else { scene.large });
        let [cy] = scene.world.add_users();
        for value in ["deleted", "kept"] {
            let edit = scene.world.set(ann, group, "note", value);
            scene.world.run_until("it is saved", |world| world.is_saved(edit));
        }
        scene.bytes = 1_000_000;
        scene.attach(ann);
        let world = &mut scene.world;
        world.run_for(ms(2_000));
        let add = world.change(ann, group, Change::Add { users: vec![world.user(cy)], role: Role::Editor });
        assert!(world.run_within(ms(20_000), |world| world.outcome(ann, add).is_some()), "the add waits");
        world.await_outcome(ann, add).unwrap();
        assert!(!is_attached(world, ann));
    }
}

#[test]
fn a_large_edit_goes_up() {
    for mut scene in Scene::all() {
        let Scene { ann, large, bytes, .. } = scene;
        scene.fill(ann, bytes);
        scene.finish(|world| is_all_saved(world, ann, large));
    }
}

#[test]
fn a_backlog_goes_up() {
    for mut scene in Scene::all() {
        let Scene { ann, large, .. } = scene;
        scene.fill(ann, 2_000);
        scene.finish(|world| is_all_saved(world, ann, large));
        scene.world.settle();
    }
}

/// Acknowledgements wait behind the other direction's parts, so this is slower than either alone.
#[test]
fn an_upload_and_a_download_together_beat_one_after_the_other() {
    for mut scene in Scene::all() {
        let Scene { ann, bob, small, .. } = scene;
        let blob = scene.attach(bob);
        scene.world.run_for(ms(5_000));
        scene.world.act(ann, |core| core.attachment(small.first_board(), blob)).unwrap();
        scene.attach(ann);
        let (need, began) = (time_for(2 * scene.bytes, scene.kbit_s), scene.world.now());
        scene.world.take_traffic(ann);
        assert!(scene.world.run_within(need, |world| has_attachment(world, ann) && is_attached(world, ann)));
        let traffic = scene.world.take_traffic(ann);
        println!(
            "{} kbit/s both ways: {:.2} times",
            scene.kbit_s,
            2.0 * (scene.world.now() - began).div_duration_f64(need)
        );
        assert!(
            traffic.dials == 0 && traffic.up_bytes.max(traffic.down_bytes) < scene.bytes * 13 / 10,
            "{traffic:?}"
        );
    }
}

#[test]
fn many_attachments_at_once_are_each_sent_once() {
    let mut scene = Scene::new(64, 0);
    let Scene { ann, bob, small, .. } = scene;
    scene.bytes = 60_000;
    let blobs = [(); 20].map(|()| scene.attach(bob));
    scene.world.run_for(ms(5_000));
    blobs
        .iter()
        .for_each(|blob| _ = scene.world.act(ann, |core| core.attachment(small.first_board(), *blob)));
    scene.bytes *= blobs.len();
    scene.finish(|world| {
        count_events(world, ann, |event| matches!(event, Event::AttachmentReady { .. })) == blobs.len()
    });
}

#[test]
fn live_records_that_take_seconds_each_come_down() {
    for mut scene in Scene::all() {
        let Scene { ann, bob, large, .. } = scene;
        scene.bytes = scene.bytes.next_multiple_of(30_000);
        scene.fill(bob, 30_000);
        scene.world.set(bob, large, "last", "small");
        let records = scene.bytes / 30_000;
        let is_merged = |event: &Event| matches!(event, Event::Merged { board: BoardId { group, .. }, .. } if *group == large);
        scene.finish(|world| count_events(world, ann, is_merged) > records);
    }
}

/// Nothing overtakes a Welcome, so answers wait behind it. That must not pass for a relay's silence.
#[test]
fn a_large_welcome_causes_no_dial_and_no_resend() {
    let mut scene = Scene::new(64, 0);
    let Scene { ann, bob, .. } = scene;
    let crowd: Vec<Dev> = (0..200).map(|_| scene.world.add_user().0).collect();
    scene.world.await_accounts(&crowd);
    crowd.iter().for_each(|device| scene.world.kill(*device));
    let group = scene.world.group_of(bob, &[]);
    let users = crowd.iter().chain([&ann]).map(|device| scene.world.user(*device)).collect();
    scene.world.take_traffic(ann);
    let welcomes = meter(&mut scene.world, move |packet| match message_to(packet, ann) {
        Some(message @ ToDevice::Epoch { .. }) => (encode(message).len() > 20_000).into(),
        _ => 0,
    });
    scene.world.commit(bob, group, Change::Add { users, role: Role::Editor });
    scene.world.run_until("the Welcome has left", |_| welcomes.get() > 0);
    let edit = scene.world.set(ann, scene.small, "key", "y");
    scene.world.run_until("it has come", |world| world.is_member(ann, group) && world.is_saved(edit));
    let is_it = |event: &Event| matches!(event, Event::Sent { edits, .. } if edits.first == edit);
    let dials = scene.world.take_traffic(ann).dials;
    assert_eq!((dials, count_events(&scene.world, ann, is_it), welcomes.get()), (0, 1, 1));
}

#[test]
fn what_has_yet_to_leave_when_a_member_is_removed_is_sealed_again() {
    let mut world = World::new(1);
    let ([bob, ann, eve], group) = team(&mut world);
    world.narrow(ann, 64, 64);
    world.act(ann, |core| core.add_attachment(group.first_board(), &[7; 200_000])).unwrap();
    world.set(ann, group, "key", &"x".repeat(40_000));
    world.commit(bob, group, Change::Remove { user: world.user(eve) });
    // The checks see each record as its last part leaves.
    world.run_until("it is saved", |world| is_all_saved(world, ann, group));
    world.commit(bob, group, Change::Add { users: vec![world.user(eve)], role: Role::Viewer });
    world.settle();
}

#[test]
fn a_relay_that_goes_silent_during_a_transfer_is_left_within_seconds() {
    let mut scene = Scene::new(256, 0);
    let Scene { ann, .. } = scene;
    scene.attach(ann);
    scene.world.run_for(ms(3_000));
    scene.world.power_off(relay(0));
    assert!(scene.keystroke() < ms(4_000));
    scene.world.run_until("it is saved", |world| is_attached(world, ann));
}

#[test]
fn a_relay_that_feigns_a_slow_link_is_left_in_the_end() {
    let mut scene = Scene::new(500, 0);
    let Scene { ann, bob, large, .. } = scene;
    scene.world.close(ann, large);
    scene.world.set(bob, large, "key", "value");
    scene.world.run_for(ms(2_000));
    scene.world.distrust(relay(0));
    scene.world.tamper(move |packet| match message_to(packet, ann) {
        Some(ToDevice::Page { .. }) if packet.from.relay() == Some(relay(0)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    scene.world.open(ann, large);
    let (from, to) = (scene.world.federation().owner(relay(0), large.shard()).into(), ann.into());
    let has_loaded = (0..300).position(|_| {
        let part = Part { is_first: true, then: Then::Discard, is_bulk: true, bytes: vec![0; 1000].into() };
        scene.world.inject(tessellate_sim::Packet {
            from,
            to,
            message: Message::ToDevice(ToDevice::Part(part)),
        });
        scene.world.run_within(ms(1_000), |world| !world.board(ann, large).is_empty())
    });
    assert!(has_loaded.is_some_and(|seconds| seconds < 140), "{has_loaded:?}");
}

/// One record a round trip would take a minute and a half.
#[test]
fn pages_that_start_tiny_grow_so_that_a_far_reader_needs_few_round_trips() {
    let mut world = World::new(1);
    (world.device_config.page_bytes, world.device_config.merge_backlog) = (300, false);
    let ([ann, bob], group) = team(&mut world);
    move_to(&mut world, ann, relay(4));
    world.close(ann, group);
    (0..400).for_each(|nth| _ = world.set(bob, group, &nth.to_string(), "1"));
    world.run_for(ms(5_000));
    let pages = meter(&mut world, move |packet| {
        matches!(message_to(packet, ann), Some(ToDevice::Page { .. })).into()
    });
    world.open(ann, group);
    assert!(world.run_within(ms(4_000), |world| world.board(ann, group).len() == 400));
    assert!((2..8).contains(&pages.get()), "{} pages", pages.get());
}

#[test]
fn on_a_fast_link_a_page_takes_one_round_trip() {
    const PAGES: u32 = 40;
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    move_to(&mut world, ann, relay(1));
    let blob = world
        .act(bob, |core| core.add_attachment(group.first_board(), &vec![7; 1_000_000 * PAGES as usize]))
        .unwrap();
    world.run_until("it is saved", |world| is_attached(world, bob));
    world.run_for(ms(5_000));
    world.act(ann, |core| core.attachment(group.first_board(), blob)).unwrap();
    let (began, round_trip) = (world.now(), ms(103));
    world.run_until("it has come", |world| has_attachment(world, ann));
    assert!(world.now() - began < round_trip * (PAGES + 6), "{:?}", world.now() - began);
}

/// A backlog's last record is of any size, and must not come back in full.
#[test]
fn steady_typing_beside_an_upload_of_any_size_keeps_its_allowance() {
    assert_steady_typing_keeps_its_allowance(false);
}

#[test]
fn an_upload_to_a_group_that_was_founded_in_two_epochs_dials_no_other_relay() {
    assert_steady_typing_keeps_its_allowance(true);
}

fn assert_steady_typing_keeps_its_allowance(founds_alone: bool) {
    for bytes in (100_000..200_000).step_by(8_000) {
        for is_backlog in [false, true] {
            let mut scene = Scene::with(Setup { founds_alone, ..Setup::new(64) }, 64, 0);
            let Scene { ann, large, .. } = scene;
            (scene.bytes, scene.typing_pause) = (bytes, ms(500));
            if is_backlog {
                scene.fill(ann, 2_000);
                scene.finish(|world| is_all_saved(world, ann, large));
            } else {
                scene.attach(ann);
                scene.finish(|world| is_attached(world, ann));
            }
        }
    }
}

/// The first run finds the moment at which the standby is dialled, and the others ask for something just before it.
#[test]
fn no_standby_is_dialled_between_asking_for_a_download_and_its_first_bytes() {
    let type_until = |end: Option<Time>| {
        let mut scene = Scene::new(256, 0);
        let Scene { ann, bob, large, small, .. } = scene;
        scene.world.close(ann, large);
        scene.fill(bob, 2_000);
        let blob = scene.attach(bob);
        scene.world.run_for(ms(2_000));
        scene.world.take_traffic(ann);
        for step in 0..6_000 {
            if end == Some(scene.world.now()) || scene.world.take_traffic(ann).dials > 0 {
                return (scene, blob);
            }
            if step % 100 == 0 {
                scene.world.set(ann, small, "key", "x");
            }
            scene.world.run_for(ms(10));
        }
        panic!("no standby was dialled");
    };
    let just_before = Time(type_until(None).0.world.now().0 - 10_000);
    for is_board in [false, true] {
        let (mut scene, blob) = type_until(Some(just_before));
        let Scene { ann, large, small, .. } = scene;
        if is_board {
            scene.world.open(ann, large);
            scene.finish(|world| world.device(ann).board_status(large.first_board()).is_synced);
        } else {
            scene.world.act(ann, |core| core.attachment(small.first_board(), blob)).unwrap();
            scene.finish(|world| has_attachment(world, ann));
        }
    }
}
