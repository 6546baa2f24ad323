//! A device's queues for the boards of one group act together.

use std::time::Duration;

use tessellate_sim::{Dev, Fate, World, ms};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::{BoardId, BoardKey, GroupId, Topic};

use crate::{message_to, meter, request_from, team};

fn boards_of(group: GroupId, count: u128) -> Vec<BoardId> {
    (1..=count).map(|number| BoardId { group, key: BoardKey(number.to_be_bytes()) }).collect()
}

fn is_submission(request: Option<&Request>) -> usize {
    matches!(request, Some(Request::Submit { topic: Topic::Board(_), .. })).into()
}

fn withhold(world: &mut World, device: Dev, is_withheld: fn(&ToDevice) -> bool) {
    world.tamper(move |packet| {
        if message_to(packet, device).is_some_and(is_withheld) { Fate::Drop } else { Fate::Deliver }
    });
}

#[test]
fn backlogs_share_one_second_opinion_and_one_window_and_hold_up_no_keystroke() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.isolate(ann);
    world.run_for(Duration::from_secs(30));
    let write = |board| {
        world.open(ann, board);
        let edit = world.set(ann, board, "key", "1");
        world.close(ann, board);
        edit
    };
    let edits: Vec<_> = boards_of(group, 400).into_iter().map(write).collect();
    world.run_for(Duration::from_secs(10));
    let submissions = meter(&mut world, move |packet| is_submission(request_from(packet, ann)));
    let questions = meter(&mut world, move |packet| {
        matches!(request_from(packet, ann), Some(Request::AskWitnesses { topic: Topic::Intents(_), .. }))
            .into()
    });
    withhold(&mut world, ann, |message| matches!(message, ToDevice::Saved(_)));
    world.heal();
    world.run_until("the first edits leave", |_| submissions.get() > 0);
    world.run_for(ms(300));
    assert!(submissions.get() <= 130 && questions.get() <= 3, "{submissions:?} and {questions:?}");
    world.set(ann, group, "typed", "1");
    assert!(world.run_within(ms(500), |world| world.board(bob, group).contains_key("typed")));
    world.stop_tampering();
    assert!(
        world.run_within(Duration::from_secs(10), |world| edits
            .iter()
            .rev()
            .all(|edit| world.is_saved(*edit)))
    );
}

#[test]
fn an_edit_without_receipts_stops_the_sealing_on_every_board() {
    let mut world = World::new(2);
    let ([ann], group) = team(&mut world);
    let boards = boards_of(group, 2);
    boards.iter().for_each(|board| world.open(ann, *board));
    world.run_for(Duration::from_secs(5));
    withhold(&mut world, ann, |message| matches!(message, ToDevice::Saved(_) | ToDevice::Witness(_)));
    world.set(ann, boards[0], "key", "1");
    world.run_for(ms(2_100));
    let other = Topic::Board(boards[1]);
    let sent = world.meter_or_none(move |packet| {
        is_submission(request_from(packet, ann).filter(|it| it.topic() == other))
    });
    world.set(ann, boards[1], "key", "1");
    world.run_for(ms(500));
    assert_eq!(sent.get(), 0, "it seals with a key that no second relay has vouched for");
    world.stop_tampering();
    world.settle();
}
