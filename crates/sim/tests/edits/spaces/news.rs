//! Closed boards have no subscriptions, and are marked as unread all the same, whatever one relay does.

use std::collections::BTreeSet;

use tessellate_device::Event;
use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, Message, World, ms, nth_board, relay};
use tessellate_wire::device::{Operation, Request, ToDevice};
use tessellate_wire::{BoardId, GroupId, Refusal, RelayId, Topic};

use super::{await_settled, create_boards, unread, visit, write_and_close};
use crate::{message_to, meter, move_to, request_from, team};

/// Bob is at relay 1, has read each board, and has all of them closed.
fn read_space(seed: u64, boards: usize) -> (World, [Dev; 3], GroupId, Vec<BoardId>) {
    let mut world = World::new(seed);
    let (team @ [ann, bob, _], group) = team(&mut world);
    let boards = create_boards(&mut world, ann, group, boards);
    move_to(&mut world, bob, relay(1));
    world.close(bob, group);
    boards.iter().for_each(|board| _ = visit(&mut world, bob, *board));
    world.run_for(ms(30_000));
    assert_eq!(unread(&mut world, bob, group), [].into());
    (world, team, group, boards)
}

#[test]
fn just_the_boards_with_anothers_unseen_edit_are_unread() {
    let (mut world, [ann, bob, eve], group, boards) = read_space(1, 4);
    write_and_close(&mut world, ann, boards[0], "news");
    let is_told = |world: &mut World| world.events(bob).contains(&Event::Changed { board: boards[0] });
    assert!(world.run_within(ms(2_000), is_told));
    write_and_close(&mut world, bob, boards[1], "own");
    write_and_close(&mut world, eve, boards[2], "fenced");
    await_settled(&mut world, eve, group);
    visit(&mut world, bob, boards[2]);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    for _ in 0..2 {
        world.run_for(3 * world.device_config.idle_check_every);
        assert_eq!(unread(&mut world, bob, group), [boards[0]].into());
        world.restart(bob);
    }

    world.isolate(bob);
    world.open(bob, boards[0]);
    world.close(bob, boards[0]);
    world.heal();
    world.run_for(ms(30_000));
    assert_eq!(unread(&mut world, bob, group), [boards[0]].into(), "a visit offline ends the news");
    visit(&mut world, bob, boards[0]);
    assert_eq!(unread(&mut world, bob, group), [].into());
}

#[test]
fn a_relay_that_hides_an_edit_in_any_way_is_found_out_within_two_idle_checks_and_a_move() {
    for way in 0..5 {
        let (mut world, [ann, bob, _], group, boards) = read_space(2, 3);
        let (liar, hidden) = (relay(1), boards[1]);
        world.distrust(liar);
        let signer = world.signer(liar).clone();
        world.tamper(move |packet| {
            let is_its_word = packet.to == bob.into() && packet.from.relay() == Some(liar);
            let (true, Message::ToDevice(message)) = (is_its_word, &mut packet.message) else {
                return Fate::Deliver;
            };
            match (way, &mut *message) {
                (0, ToDevice::Changed { .. }) | (1, ToDevice::News(_) | ToDevice::Changed { .. }) => {
                    return Fate::Drop;
                }
                // It answers in the others' place too, or only for itself.
                (2 | 3, ToDevice::News(news)) if way == 2 || news.relay == liar => {
                    let mut forged = news.statement.clone();
                    forged.groups.iter_mut().for_each(|page| page.boards.clear());
                    **news = signer.sign(forged);
                }
                (4, &mut ToDevice::Page { topic, .. }) if topic == Topic::Board(hidden) => {
                    *message =
                        ToDevice::Refused { topic, operation: Operation::Fetch, refusal: Refusal::Gone }
                }
                _ => {}
            }
            Fate::Deliver
        });
        write_and_close(&mut world, ann, hidden, "news");
        world.run_for(2 * world.device_config.idle_check_every + ms(10_000));
        assert_eq!(unread(&mut world, bob, group), [hidden].into(), "in way {way}");
    }
}

#[test]
fn marks_hide_nothing_after_each_relay_has_lost_its_disk() {
    let (mut world, [ann, bob, _], group, boards) = read_space(3, 4);
    world.kill(bob);
    write_and_close(&mut world, ann, boards[0], "before");
    await_settled(&mut world, ann, group);
    for relay in RelayId::ALL {
        world.wipe(relay);
        world.start(relay);
        world.run_until("it is repaired", |world| world.has_recovered(relay));
    }
    write_and_close(&mut world, ann, boards[3], "after");
    world.start(bob);
    world.run_for(ms(15_000));
    assert_eq!(unread(&mut world, bob, group), [boards[0], boards[3]].into());
}

#[test]
fn a_device_that_stops_between_a_list_and_its_checks_misses_no_news() {
    let (mut world, [ann, bob, _], group, boards) = read_space(4, 40);
    let edited = BTreeSet::from_iter(boards.iter().copied().step_by(2));
    let deaf_until = world.now() + 20 * world.device_config.idle_check_every;
    let is_deaf = std::rc::Rc::new(std::cell::Cell::new(true));
    let drops = is_deaf.clone();
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Witness(it))
            if drops.get() && boards.iter().any(|id| it.statement.topic == Topic::Board(*id)) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    edited.iter().for_each(|board| write_and_close(&mut world, ann, *board, "news"));
    // By then every relay's mark lies past the edits.
    world.run_for(deaf_until - world.now());
    assert_eq!(unread(&mut world, bob, group), [].into());
    world.restart(bob);
    is_deaf.set(false);
    world.run_for(ms(10_000));
    assert_eq!(unread(&mut world, bob, group), edited);
}

#[test]
fn a_member_asks_as_seldom_among_60_boards_as_among_two_and_seldom_in_a_busy_space() {
    let [few, many] = [2, 60].map(|count| {
        let (mut world, [ann, bob, _], _, boards) = read_space(5, count);
        world.run_for(20 * world.device_config.idle_check_every);
        let requests = meter(&mut world, move |packet| request_from(packet, bob).is_some().into());
        world.run_for(10 * world.device_config.idle_check_every);
        let idle = requests.get();
        let questions = meter(&mut world, move |packet| {
            matches!(request_from(packet, bob), Some(Request::AskNews { .. })).into()
        });
        world.open(ann, boards[0]);
        for key in 0..300 {
            world.set(ann, boards[0], &key.to_string(), "1");
            world.run_for(ms(200));
        }
        assert!(questions.get() < 25, "{} questions in a minute", questions.get());
        idle
    });
    assert!(many < few + few / 4, "{many} requests against {few}");
}

#[test]
fn a_board_that_is_kept_current_can_be_read_offline_and_stays_unread() {
    let mut world = World::new(6);
    let ([ann, bob], group) = team(&mut world);
    let mut kept = create_boards(&mut world, ann, group, 10);
    let other = std::mem::replace(&mut kept[0], group.first_board());
    [ann, bob].into_iter().for_each(|device| world.close(device, group));
    kept.iter().for_each(|board| world.act(bob, |core| core.keep_current(*board, true).unwrap()));
    let has_given = |world: &World, id: BoardId, text: &str| {
        world.events(bob).iter().any(|event| {
            matches!(event, Event::Refreshed { board, update } if *board == id && String::from_utf8_lossy(update).contains(text))
        })
    };
    world.run_until("it has each", |world| kept[1..].iter().all(|board| has_given(world, *board, "first")));
    world.restart(bob);
    kept.iter().chain([&other]).for_each(|board| write_and_close(&mut world, ann, *board, "later"));
    world.run_until("it has the news", |world| kept.iter().all(|board| has_given(world, *board, "later")));
    world.synced_list(bob, group);
    assert_eq!(unread(&mut world, bob, group).len(), 11);
    world.isolate(bob);
    for board in kept.into_iter().chain([other]) {
        world.open(bob, board);
        assert_eq!(world.board(bob, board).contains_key("later"), board != other);
    }
}

#[test]
fn a_liar_cannot_have_a_device_open_a_board_that_nobody_has_made() {
    let (mut world, [ann, bob, _], group, boards) = read_space(7, 1);
    let made_up = nth_board(group, 9);
    world.distrust(relay(1));
    world.tamper(move |packet| {
        if let Message::ToDevice(message @ ToDevice::Changed { topic: Topic::Group(_) }) = &mut packet.message
        {
            *message = ToDevice::SnapshotWanted { board: made_up, confirm: Some(vec![1; 200].into()) };
        }
        Fate::Deliver
    });
    let requests = world.meter_or_none(move |packet| {
        request_from(packet, bob).is_some_and(|request| request.topic() == Topic::Board(made_up)).into()
    });
    write_and_close(&mut world, ann, boards[0], "news");
    world.run_for(ms(5_000));
    assert_eq!(requests.get(), 0);
}
