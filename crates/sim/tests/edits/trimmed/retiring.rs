//! Each crash of a node adds a log to a board. Snapshots retire those, so that nothing that devices hear grows with them.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::retired::mark_in;
use tessellate_wire::{GroupId, Hash, RelayId, Topic};

use super::{pass_hours, race, snapshot, world};
use crate::snapshots::{absent_viewer, ask_for_snapshot, trimmed_at};
use crate::{add_member, await_key, count_events, liars, message_to, team};

/// Every relay crashes and then takes an edit, so many times.
fn crash(world: &mut World, writers: &[Dev; 5], group: GroupId, rounds: usize) {
    for round in 0..rounds {
        RelayId::ALL.into_iter().for_each(|relay| world.restart(relay));
        for (writer, relay) in writers.iter().zip(RelayId::ALL) {
            world.restart(*writer);
            crate::move_to(world, *writer, relay);
        }
        let edits =
            writers.map(|writer| world.set(writer, group, &format!("{writer:?}"), &round.to_string()));
        world.run_until("they are saved", |world| edits.iter().all(|edit| world.is_saved(*edit)));
    }
}

fn logs_at(world: &mut World, relay: RelayId, group: GroupId) -> usize {
    world.store(world.federation().owner(relay, group.shard())).logs(&Topic::of_group(group)).len()
}

/// The longest list of heads that travels between a device and a relay from now on.
fn longest_list(world: &mut World) -> Rc<Cell<usize>> {
    let longest = Rc::new(Cell::new(0));
    let seen = longest.clone();
    world.watch(move |packet| {
        let length = match &packet.message {
            Message::ToDevice(ToDevice::Heads { topic: Topic::Board(_), heads, trimmed, .. }) => {
                heads.len().max(trimmed.len())
            }
            Message::ToDevice(ToDevice::Witness(witness)) if witness.statement.topic.board().is_some() => {
                witness.statement.heads.len()
            }
            Message::ToRelay(ToRelay::Request(Request::Fetch { topic: Topic::Board(_), cursor, .. })) => {
                cursor.len()
            }
            Message::ToRelay(ToRelay::Request(Request::Subscribe {
                topic: Topic::Board(_),
                opening: Some(opening),
                ..
            })) => opening.cursor.len(),
            Message::ToRelay(ToRelay::Request(Request::Notice { record, .. })) => record.len() / 43,
            Message::ToDevice(ToDevice::Run { run, .. }) => (run.records.iter())
                .map(|record| {
                    if let Ok(Record::Fence(fence)) = Record::parse(record) {
                        fence.statement.heads.len()
                    } else {
                        0
                    }
                })
                .fold(0, usize::max),
            _ => 0,
        };
        seen.set(seen.get().max(length));
    });
    longest
}

#[test]
fn notices_heads_cursors_fences_and_witnesses_do_not_grow_with_crashes() {
    let mut world = world(1, |_| {});
    let (writers @ [ann, bob, ..], group) = team::<5>(&mut world);
    let [returning, behind] = [(); 2].map(|()| add_member(&mut world, ann, group, 0, Role::Editor));
    [returning, behind].into_iter().for_each(|absent| world.kill(absent));
    for (round, absent) in [behind, returning].into_iter().enumerate() {
        crash(&mut world, &writers, group, 14);
        world.start(absent);
        world.open(absent, group);
        world.run_for(ms(5_000));
        world.kill(absent);
        snapshot(&mut world, ann, group);
        pass_hours(&mut world, 25);
        assert!(logs_at(&mut world, relay(0), group) >= 70 * (round + 1));
    }
    world.wipe(relay(3));
    world.start(relay(3));
    world.run_until("it has recovered", |world| world.has_recovered(relay(3)));
    world.run_for(Duration::from_secs(60));
    pass_hours(&mut world, 25);

    let longest = longest_list(&mut world);
    world.restart(bob);
    world.set(bob, group, "late", "1");
    world.commit(ann, group, Change::Remove { user: world.user(writers[4]) });
    let newcomer = add_member(&mut world, ann, group, 3, Role::Viewer);
    world.open(newcomer, group);
    await_key(&mut world, newcomer, group, "late");
    snapshot(&mut world, bob, group);
    assert!(longest.get() < 20, "a list has {} heads", longest.get());

    world.settle();
    for device in world.devices() {
        let is_needless = |event: &Event| matches!(event, Event::Rebuilt { .. } | Event::Republished { .. });
        assert_eq!(count_events(&world, device, is_needless), 0, "{device:?} takes a retired log for lost");
    }
}

#[test]
fn a_retired_log_that_goes_on_is_read_and_trimmed_like_any() {
    let mut world = world(2, |_| {});
    world.device_config.retire_after_logs = 1;
    let ([ann, bob], group) = team(&mut world);
    let viewer = absent_viewer(&mut world, ann, group);
    for round in 0..3 {
        let before = trimmed_at(&mut world, relay(2), group);
        world.set(bob, group, &round.to_string(), "1");
        snapshot(&mut world, ann, group);
        pass_hours(&mut world, 25);
        assert!(trimmed_at(&mut world, relay(2), group) > before);
        world.set(bob, group, &format!("after {round}"), "1");
        world.start(viewer);
        world.open(viewer, group);
        await_key(&mut world, viewer, group, &format!("after {round}"));
        world.kill(viewer);
    }
    world.settle();
}

#[test]
fn a_reader_that_has_stepped_back_in_a_retired_log_loads_the_snapshot_again() {
    let mut world = world(3, |_| {});
    world.device_config.retire_after_logs = 1;
    let ([ann, _, cat], group) = team(&mut world);
    let (viewer, board) = (absent_viewer(&mut world, ann, group), group.first_board());
    crate::move_to(&mut world, cat, relay(3));
    world.set(cat, group, "early", "1");
    world.run_for(ms(1_000));
    world.kill(cat);
    snapshot(&mut world, ann, group);
    pass_hours(&mut world, 25);
    world.start(viewer);
    crate::move_to(&mut world, viewer, relay(4));
    world.open(viewer, group);
    world.run_until("it is synced", |world| world.device(viewer).board_status(board).is_synced);

    let logs = liars::logs_at(&mut world, relay(4), group);
    let (log, mut forged) = logs.into_iter().find(|(log, _)| log.relay == relay(3)).unwrap();
    forged.hash = Hash([7; 32]);
    let has_lied = Rc::new(Cell::new(false));
    let told = has_lied.clone();
    world.distrust(relay(4));
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Heads { topic: Topic::Board(_), heads, .. }) = &mut packet.message
            && packet.to == viewer.into()
            && !told.replace(true)
        {
            assert!(mark_in(heads).is_some() && heads.iter().all(|(named, _)| *named != log), "{heads:?}");
            heads.push((log, forged));
        }
        Fate::Deliver
    });
    world.act(viewer, |core| core.sync_board(board));
    world.run_until("it has heard the lie", |_| has_lied.get());
    world.run_for(Duration::from_secs(20));
    assert!(world.device(viewer).board_status(board).is_synced);
    world.start(cat);
    world.settle();
}

/// Snapshots that have raced have different marks. The retained logs name both, and their lists are freed.
#[test]
fn a_wiped_relay_offers_no_snapshot_whose_list_of_retired_logs_is_gone() {
    let mut world = world(3, |_| {});
    world.device_config.retire_after_logs = 1;
    let (writers @ [ann, ..], group) = team::<5>(&mut world);
    snapshot(&mut world, ann, group);
    race(&mut world, &writers[..2], group);
    snapshot(&mut world, ann, group);
    world.wipe(relay(3));
    world.start(relay(3));
    world.run_until("it has recovered", |world| world.has_recovered(relay(3)));
    world.run_for(Duration::from_secs(60));

    let newcomer = add_member(&mut world, ann, group, 3, Role::Viewer);
    let surplus = world.meter_or_none(move |packet| match message_to(packet, newcomer) {
        Some(ToDevice::Heads { snapshots, .. }) => {
            let headers = snapshots.iter().filter_map(Header::of);
            headers.filter(|header| header.kind == Kind::Snapshot).count().saturating_sub(2)
        }
        _ => 0,
    });
    world.open(newcomer, group);
    await_key(&mut world, newcomer, group, "d0 2");
    assert_eq!(surplus.get(), 0, "a freed snapshot still stands");
}

#[test]
fn a_closed_board_that_has_read_every_edit_reports_no_change_across_a_retirement() {
    let mut world = world(4, |_| {});
    world.device_config.retire_after_logs = 1;
    let ([ann, bob], group) = team(&mut world);
    let viewer = add_member(&mut world, ann, group, 2, Role::Viewer);
    world.open(viewer, group);
    [ann, bob].into_iter().for_each(|writer| _ = world.set(writer, group, &format!("{writer:?}"), "1"));
    world.settle();
    world.run_for(ms(5_000));
    world.close(viewer, group);
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(ms(40_000));
    pass_hours(&mut world, 25);
    assert!(trimmed_at(&mut world, relay(2), group) > 0);
    let changes = |world: &World| count_events(world, viewer, |event| matches!(event, Event::Changed { .. }));
    let before = changes(&world);
    world.restart(relay(2));
    world.run_for(ms(20_000));
    assert_eq!(changes(&world), before, "a retirement passes for an edit");
}

/// Relays keep their records for a day, and send them to whoever does not name those logs.
#[test]
fn retired_logs_are_no_news_on_a_closed_board_and_hide_none() {
    let mut world = world(3, |_| {});
    let (writers @ [ann, bob, ..], group) = team::<5>(&mut world);
    crash(&mut world, &writers, group, 14);
    snapshot(&mut world, ann, group);
    let is_news = |world: &World| world.events(bob).contains(&Event::Changed { board: group.first_board() });
    world.set(bob, group, "own", "1");
    world.close(bob, group);
    assert!(!world.run_within(Duration::from_secs(10), |world| is_news(world)), "its own edit is news");
    world.set(ann, group, "news", "1");
    assert!(world.run_within(Duration::from_secs(2), |world| is_news(world)));
}

/// Only the snapshot says which logs its mark stands for.
#[test]
fn nor_are_logs_that_were_retired_and_erased_while_it_was_closed() {
    let mut world = world(3, |_| {});
    let (writers @ [ann, ..], group) = team::<5>(&mut world);
    let viewer = add_member(&mut world, ann, group, 0, Role::Viewer);
    crash(&mut world, &writers, group, 14);
    world.open(viewer, group);
    world.run_for(Duration::from_secs(30));
    world.close(viewer, group);
    let told = |world: &World| count_events(world, viewer, |event| matches!(event, Event::Changed { .. }));
    let before = told(&world);
    crate::snapshots::ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(40));
    assert_eq!(told(&world), before);
    pass_hours(&mut world, 25);
    world.restart(viewer);
    world.run_for(Duration::from_secs(10));
    assert_eq!(told(&world), before, "the mark is news");
}

#[test]
fn an_edit_that_only_a_snapshot_still_holds_is_news() {
    let mut world = world(4, |_| {});
    world.device_config.retire_after_logs = 1;
    let ([ann, bob], group) = team(&mut world);
    let viewer = add_member(&mut world, ann, group, 2, Role::Viewer);
    world.open(viewer, group);
    world.set(ann, group, "seen", "1");
    await_key(&mut world, viewer, group, "seen");
    world.close(viewer, group);
    world.run_for(ms(5_000));
    world.kill(viewer);
    world.set(bob, group, "unseen", "1");
    world.run_for(ms(30_000));
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(ms(40_000));
    pass_hours(&mut world, 25);
    assert!(trimmed_at(&mut world, relay(2), group) > 0);
    let told = |world: &World| count_events(world, viewer, |event| matches!(event, Event::Changed { .. }));
    let before = told(&world);
    world.start(viewer);
    assert!(world.run_within(ms(5_000), |world| told(world) > before));
}

/// A new mark makes Bob load the snapshot although he has read its records, and he loads it again on reopening.
#[test]
fn a_snapshot_that_is_loaded_twice_is_not_taken_to_lack_its_own_edits() {
    let mut world = world(150_000_000, |limits| limits.keep_trimmed_s = 0);
    world.device_config.retire_after_logs = 1;
    let ([ann, bob, cat], group) = team(&mut world);
    crate::move_to(&mut world, cat, relay(0));
    snapshot(&mut world, bob, group);
    world.tamper(move |packet| match packet.message {
        Message::ToDevice(ToDevice::Witness(_)) if packet.to == bob.into() => Fate::Drop,
        _ => Fate::Deliver,
    });
    let loads =
        |world: &World| count_events(world, bob, |event| matches!(event, Event::SnapshotMerged { .. }));
    let before = loads(&world);
    world.set(ann, group, "shape", "1");
    await_key(&mut world, cat, group, "shape");
    ask_for_snapshot(&mut world, cat, 0, group);
    // The log goes on past the snapshot, which therefore confirms none of it for him.
    let has_loaded = (0..100).any(|step| {
        world.set(cat, group, &format!("note {step}"), "1");
        world.run_for(ms(100));
        loads(&world) > before
    });
    assert!(has_loaded);
    world.close(bob, group);
    world.run_for(Duration::from_secs(40));
    world.stop_tampering();
    world.open(bob, group);
    let edit = world.set(bob, group, "shape", "2");
    world.run_until("he has loaded it again", |world| loads(world) > before + 1);
    world.run_until("he has synced", |world| world.device(bob).board_status(group.first_board()).is_synced);
    assert!(world.is_saved(edit), "it waits for relays to hold a record that the snapshot has");
    world.settle();
    assert_eq!(count_events(&world, bob, |event| matches!(event, Event::Republished { .. })), 0);
}

#[test]
fn a_removed_writers_record_that_a_snapshot_has_is_not_published_again() {
    reopen_after_a_snapshot_with_a_removed_writers("1");
}

#[test]
fn nor_is_a_removed_writers_large_edit() {
    let noise = (0..5_000u64).map(|part| Hash::of("noise", &part).to_string());
    reopen_after_a_snapshot_with_a_removed_writers(&noise.collect::<String>());
}

fn reopen_after_a_snapshot_with_a_removed_writers(value: &str) {
    let mut world = world(150_000_001, |limits| limits.keep_trimmed_s = 0);
    let ([ann, bob, cat, _], group) = team(&mut world);
    world.set(cat, group, "shape", value);
    await_key(&mut world, bob, group, "shape");
    world.close(bob, group);
    world.run_for(ms(2_000));
    world.commit(ann, group, Change::Remove { user: world.user(cat) });
    snapshot(&mut world, ann, group);
    world.open(bob, group);
    let edit = world.set(bob, group, "shape", "2");
    world.run_until("his edit is saved", |world| world.is_saved(edit));
    world.settle();
    let republished = count_events(&world, bob, |event| matches!(event, Event::Republished { .. }));
    assert_eq!(republished, 0, "he has published it again");
}

/// A share does not build on a snapshot that is only proposed, so its list of retired logs is another.
#[test]
fn a_newcomer_is_told_of_no_mark_that_only_a_hidden_snapshot_has() {
    let mut world = world(1, |_| {});
    world.device_config.retire_after_logs = 0;
    let ([ann, bob], group) = team(&mut world);
    let proposal = Rc::new(RefCell::new(None));
    let withheld = proposal.clone();
    world.tamper(move |packet| match &packet.message {
        Message::ToDevice(ToDevice::SnapshotWanted { confirm: Some(_), .. }) => {
            if packet.to == ann.into() {
                withheld.borrow_mut().get_or_insert_with(|| packet.clone());
            }
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    _ = ["draft", "final"].map(|text| world.set(bob, group, "note", text));
    snapshot(&mut world, bob, group);
    world.kill(bob);
    world.set(ann, group, "later", "1");
    world.run_for(ms(1_000));
    let newcomer = add_member(&mut world, ann, group, 3, Role::Viewer);
    world.stop_tampering();
    world.inject(proposal.take().unwrap());
    world.run_for(Duration::from_secs(40));
    pass_hours(&mut world, 25);
    assert!(trimmed_at(&mut world, relay(3), group) > 0, "the earlier snapshot is not confirmed");

    world.open(newcomer, group);
    world.run_for(Duration::from_secs(20));
    let loads = count_events(&world, newcomer, |event| matches!(event, Event::SnapshotMerged { .. }));
    assert_eq!(loads, 1, "it looks for a mark that its snapshot lacks");
    let status = world.device(newcomer).board_status(group.first_board());
    assert!(status.is_caught_up && status.is_synced);
}
