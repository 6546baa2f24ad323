//! Boards are made and named with no commit, and every member comes to the same list.

use std::collections::BTreeSet;

use tessellate_device::membership::{Change, Role};
use tessellate_device::{Error, Event, YrsDocument};
use tessellate_sim::{Dev, Fate, Message, World, ms, nth_board, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::limits::MAX_BOARDS;
use tessellate_wire::news::BoardNews;
use tessellate_wire::{GroupId, Topic};
use yrs::{Map, WriteTxn};

use super::{await_settled, create, create_boards, list, unread, visit, write_and_close};
use crate::{add_member, await_key, meter, move_to, request_from, team};

fn titles(world: &mut World, device: Dev, group: GroupId) -> Vec<String> {
    let mut titles =
        Vec::from_iter(world.synced_list(device, group).into_iter().skip(1).map(|info| info.title));
    titles.sort();
    titles
}

#[test]
fn boards_that_were_made_offline_in_a_new_group_reach_a_hire_who_fetches_only_the_one_that_it_opens() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    world.isolate(ann);
    let (group, _) = world.create_group(ann);
    let boards =
        Vec::from_iter((0..40).map(|number| create(&mut world, ann, group, &format!("{number:02}"))));
    boards.iter().for_each(|board| write_and_close(&mut world, ann, *board, "offline"));
    world.run_for(ms(1_000));
    world.restart(ann);
    assert_eq!(list(&mut world, ann, group).len(), 41);
    world.heal();
    await_settled(&mut world, ann, group);
    assert_eq!(unread(&mut world, ann, group), [].into());

    let (hire, opened) = (add_member(&mut world, ann, group, 2, Role::Viewer), boards[7]);
    let strays = world.meter_or_none(move |packet| {
        let board = request_from(packet, hire).and_then(|request| request.topic().board());
        board.is_some_and(|board| ![group.first_board(), group.index(), opened].contains(&board)).into()
    });
    assert_eq!(titles(&mut world, hire, group), Vec::from_iter((0..40).map(|number| format!("{number:02}"))));
    assert_eq!(visit(&mut world, hire, opened), ["offline"]);
    world.run_for(3 * world.device_config.idle_check_every);
    assert_eq!(
        unread(&mut world, hire, group),
        BTreeSet::from_iter(boards.into_iter().filter(|it| *it != opened))
    );
    assert_eq!(strays.get(), 0);
    assert_eq!(world.act(hire, |core| core.create_board(group, "")), Err(Error::ReadOnly));
}

#[test]
fn members_agree_on_a_title_that_two_gave_at_once_and_a_hire_gets_no_earlier_one() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    let board = create(&mut world, ann, group, "the layoffs");
    await_settled(&mut world, ann, group);
    assert_eq!(titles(&mut world, bob, group), ["the layoffs"]);
    let told = world.events(bob).len();
    for (writer, title) in [(ann, "Ann's"), (bob, "Bob's")] {
        world.act(writer, |core| core.rename_board(board, title)).unwrap();
    }
    world.run_for(ms(2_000));
    assert!(world.events(bob)[told..].iter().filter(|event| **event == Event::Listed { group }).count() > 1);
    let agreed = titles(&mut world, ann, group);
    assert!(agreed[0].ends_with("'s") && agreed == titles(&mut world, bob, group));
    world.run_for(3 * world.device_config.idle_check_every);
    let told = world.events(bob).len();
    world.commit(ann, group, Change::SetTitle { title: "a new name".into() });
    world.run_for(ms(2_000));
    assert!(
        world.events(bob)[told..].contains(&Event::Listed { group }),
        "the first board's title goes untold"
    );
    let hire = add_member(&mut world, ann, group, 0, Role::Editor);
    assert_eq!(titles(&mut world, hire, group), agreed);
    assert!(!world.has_ever_stored(hire, "the layoffs"));
}

#[test]
fn a_board_that_the_index_lacks_is_untitled_and_one_that_a_liar_makes_up_is_not_listed() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    let (unindexed, made_up) = (nth_board(group, 1), nth_board(group, 2));
    create_boards(&mut world, ann, group, 1);
    write_and_close(&mut world, ann, unindexed, "key");
    write_and_close(&mut world, ann, tessellate_device::subdocument_board(group, "page"), "key");
    let ((), junk) = YrsDocument::new(1).edit(|edit| {
        let titles = edit.get_or_insert_map("titles");
        titles.insert(edit, "number", 7);
        titles.insert(edit, "first", format!("{} 1 a second name", group.first_board().key));
    });
    world.act(ann, |core| core.apply_edit(group.index(), junk.unwrap())).unwrap();
    await_settled(&mut world, ann, group);

    move_to(&mut world, bob, relay(1));
    world.distrust(relay(1));
    let signer = world.signer(relay(1)).clone();
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::News(news)) = &mut packet.message
            && news.relay == relay(1)
        {
            let (mut forged, lie) =
                (news.statement.clone(), BoardNews { key: made_up.key, edited_unix_s: 1 });
            forged.groups.iter_mut().for_each(|page| page.boards.push(lie));
            **news = signer.sign(forged);
        }
        Fate::Deliver
    });
    let looks = meter(&mut world, move |packet| {
        matches!(request_from(packet, bob), Some(Request::Fetch { topic, .. }) if *topic == Topic::Board(made_up)).into()
    });
    assert_eq!(titles(&mut world, bob, group), ["", "board 0"]);
    assert!(list(&mut world, bob, group).iter().any(|info| info.id == unindexed) && looks.get() > 0);
    world.open(bob, made_up);
    assert_eq!(titles(&mut world, bob, group), ["", "board 0"]);
    world.restart(bob);
    world.open(bob, made_up);
    assert_eq!(titles(&mut world, bob, group), ["", "board 0"]);
}

#[test]
fn a_device_makes_10000_boards_and_refuses_the_next_at_once() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    let epoch = world.group(ann, group).unwrap().epoch;
    world.act(ann, |core| (0..MAX_BOARDS).for_each(|_| _ = core.create_board(group, "a title").unwrap()));
    let refusal = world.act(ann, |core| core.create_board(group, "")).unwrap_err();
    assert!(refusal.to_string().contains("10000 boards at most"), "{refusal}");
    await_settled(&mut world, ann, group);
    assert_eq!(titles(&mut world, bob, group).len() as u64, MAX_BOARDS);
    assert_eq!(world.group(bob, group).unwrap().epoch, epoch);
}

#[test]
fn a_group_with_one_board_has_a_date_and_an_unread_mark_with_no_further_subscription() {
    let mut world = World::new(5);
    let ([ann, bob], group) = team(&mut world);
    world.close(bob, group);
    let further = world.meter_or_none(move |packet| {
        matches!(request_from(packet, bob), Some(Request::Subscribe { topic: Topic::Group(_), .. })).into()
    });
    let entry = |world: &mut World| {
        world.run_for(ms(2_000));
        world.act(bob, |core| core.first_board(group)).map(|it| (it.updated_unix_s, it.is_unread)).unwrap()
    };
    assert_eq!(entry(&mut world), (0, false));
    world.set(ann, group, "key", "1");
    let (first, is_unread) = entry(&mut world);
    assert!(first > 0 && is_unread);
    world.open(bob, group);
    await_key(&mut world, bob, group, "key");
    assert_eq!(entry(&mut world), (first, false));
    world.run_for(ms(100_000));
    world.set(ann, group, "key", "2");
    assert!(entry(&mut world).0 >= first + 100);
    assert_eq!(further.get(), 0);
}

/// Ann edits a board, and some minutes later `upkeep` happens. Returns how far off a newcomer's date for it is.
fn date_error_s(world: &mut World, upkeep: impl FnOnce(&mut World)) -> u64 {
    let ([ann], group) = team(world);
    let board = create(world, ann, group, "plans");
    world.run_for(ms(130_000));
    write_and_close(world, ann, board, "goal");
    await_settled(world, ann, group);
    let date_at = |world: &mut World, seat| {
        let reader = add_member(world, ann, group, seat, Role::Viewer);
        world.synced_list(reader, group).into_iter().find(|info| info.id == board).unwrap().updated_unix_s
    };
    let date = date_at(world, 1);
    world.run_for(ms(150_000));
    upkeep(world);
    date_at(world, 2).abs_diff(date)
}

#[test]
fn a_relay_that_returns_dates_the_edits_that_it_missed_as_its_peers_do() {
    let mut world = World::new(1);
    world.kill(relay(2));
    assert_eq!(date_error_s(&mut world, World::settle) / 60, 0);
}

#[test]
fn boards_keep_their_dates_when_all_five_relays_move_them() {
    let move_all = |world: &mut World| {
        (0..5).for_each(|seat| world.move_shards(relay(seat), &[1]));
        world.settle();
    };
    assert_eq!(date_error_s(&mut World::new(2), move_all) / 60, 0);
}

#[test]
fn a_synced_list_has_a_saved_board_without_a_title_although_the_own_relay_gets_it_late() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    let board = nth_board(group, 1);
    world.kill(bob);
    write_and_close(&mut world, ann, board, "saved");
    await_settled(&mut world, ann, group);
    let mut is_late = true;
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Page { topic, runs, .. }) = &mut packet.message
            && *topic == Topic::Board(board)
            && std::mem::take(&mut is_late)
        {
            runs.clear();
        }
        Fate::Deliver
    });
    world.start(bob);
    assert!(world.synced_list(bob, group).iter().any(|info| info.id == board), "the board is missing");
}

#[test]
fn a_mistyped_id_makes_no_board_even_offline() {
    let mut world = World::new(71);
    let ([ann, bob], group) = team(&mut world);
    let mut mistyped = create(&mut world, ann, group, "Plans");
    mistyped.key.0[15] ^= 1;
    world.isolate(bob);
    let refusal = Err(tessellate_device::Error::MistypedBoard);
    world.act(bob, |core| {
        assert_eq!(
            core.open_unwatched_board(mistyped, tessellate_device::YrsDocument::from_random(1)),
            refusal
        );
        assert_eq!(core.apply_edit(mistyped, vec![0, 0]).map(drop), refusal);
        assert_eq!(core.rename_board(mistyped, "Plans").map(drop), refusal);
        assert_eq!(core.add_attachment(mistyped, b"a file").map(drop), refusal);
    });
    world.heal();
    world.settle();
    assert_eq!(world.synced_list(bob, group).len(), 2);
}

#[test]
fn boards_are_listed_in_the_order_of_their_making_with_their_makers() {
    let mut world = World::new(72);
    let ([ann, bob], group) = team(&mut world);
    let mut made = Vec::new();
    for maker in [bob, ann, bob] {
        made.extend((0..3).map(|_| (create(&mut world, maker, group, "New"), Some(world.user(maker)))));
        world.run_for(ms(2_000));
    }
    world.act(ann, |core| core.rename_board(made[0].0, "Renamed")).unwrap();
    world.settle();
    for device in [ann, bob] {
        let list = world.synced_list(device, group).split_off(1);
        assert_eq!(Vec::from_iter(list.iter().map(|info| (info.id, info.created_by))), made);
        assert!(list[0].created_unix_s.is_some() && list[0].created_unix_s < list[8].created_unix_s);
    }
}
