//! Relays tell a member which boards have been edited since its mark.

use std::cell::RefCell;
use std::rc::Rc;

use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, Message, Setup, World, ms, nth_board, relay};
use tessellate_storage::Store;
use tessellate_wire::device::{Interest, Operation, Request, ToDevice};
use tessellate_wire::news::{GroupNews, Known, News};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{GroupId, RelayId, Topic, codec};

use super::{refill, remove, scribble_on, submit_scribble};
use crate::{message_to, meter, request_from, team};

/// Speaks for a device about groups and their news. The device's core has no part in that.
struct Asker {
    device: Dev,
    heard: Rc<RefCell<Vec<ToDevice>>>,
    known: [Known; 5],
}

impl Asker {
    fn new(world: &mut World, device: Dev, group: GroupId) -> Asker {
        let heard = Rc::new(RefCell::new(Vec::new()));
        let inbox = heard.clone();
        world.tamper(move |packet| match (request_from(packet, device), message_to(packet, device)) {
            (Some(request), _) if matches!(request.topic(), Topic::Group(_)) => Fate::Drop,
            (
                _,
                Some(
                    message @ (ToDevice::News(_)
                    | ToDevice::Changed { topic: Topic::Group(_) }
                    | ToDevice::Heads { topic: Topic::Group(_), .. }
                    | ToDevice::Refused { topic: Topic::Group(_), .. }),
                ),
            ) => {
                inbox.borrow_mut().push(message.clone());
                Fate::Drop
            }
            _ => Fate::Deliver,
        });
        Asker { device, heard, known: [Known { group, epoch: None, mark: None }; 5] }
    }

    fn ask_about(&self, world: &mut World, relay: RelayId, groups: &[Known]) -> Vec<News> {
        let nonce = world.now().0;
        world.send_as(self.device, Request::AskNews { relay, nonce, groups: groups.to_vec() });
        world.run_for(ms(600));
        let answers: Vec<_> =
            self.heard.borrow_mut().extract_if(.., |message| matches!(message, ToDevice::News(_))).collect();
        let checked = |message| {
            let ToDevice::News(news) = message else { unreachable!("only news was taken") };
            assert!(
                news.is_current(world.federation()) && (news.relay, news.statement.nonce) == (relay, nonce)
            );
            assert!(news.statement.answers(groups).is_some());
            news.statement
        };
        answers.into_iter().map(checked).collect()
    }

    fn page(&mut self, world: &mut World, relay: RelayId) -> Option<GroupNews> {
        let mut answers = self.ask_about(world, relay, &[self.known[relay.index()]]);
        let page = answers.pop().expect("the relay answers").groups.pop()?;
        self.known[relay.index()] = Known { group: page.group, epoch: page.epoch, mark: Some(page.mark) };
        Some(page)
    }

    /// The numbers of the boards on all pages.
    fn edited(&mut self, world: &mut World, relay: RelayId) -> Vec<usize> {
        let mut numbers = Vec::new();
        while let Some(page) = self.page(world, relay) {
            numbers.extend(page.boards.iter().map(|board| u128::from_be_bytes(board.key.0) as usize));
            if !page.has_more {
                break;
            }
        }
        numbers
    }

    fn take_hints(&self) -> usize {
        self.heard.take().iter().filter(|message| matches!(message, ToDevice::Changed { .. })).count()
    }
}

fn quiet_team(setup: Setup) -> (World, [Dev; 2], GroupId, Asker) {
    let mut world = World::with(setup);
    world.device_config.watch_closed_boards = false;
    let (devices, group) = team(&mut world);
    let asker = Asker::new(&mut world, devices[0], group);
    (world, devices, group, asker)
}

#[test]
fn each_relay_lists_a_board_once_for_any_edits_since_the_mark_and_not_for_a_fence() {
    let (mut world, [ann, bob], group, mut asker) = quiet_team(Setup::new(1));
    [1..2, 2..3, 3..4].into_iter().for_each(|boards| scribble_on(&mut world, bob, group, boards));
    RelayId::ALL.into_iter().for_each(|relay| assert_eq!(asker.edited(&mut world, relay), [1, 2, 3]));
    [3..4, 2..3, 3..4].into_iter().for_each(|boards| scribble_on(&mut world, bob, group, boards));
    RelayId::ALL.into_iter().for_each(|relay| assert_eq!(asker.edited(&mut world, relay), [3, 2]));
    assert_eq!(asker.page(&mut world, relay(2)), None);
    remove(&mut world, ann, group, bob);
    world.run_for(ms(1000));
    let page = asker.page(&mut world, relay(2)).expect("the epoch is news");
    assert_eq!((page.epoch, page.boards), (world.group(ann, group).map(|info| info.epoch), vec![]));
}

#[test]
fn a_listener_gets_one_hint_until_it_asks_and_none_for_a_board_that_it_has_open() {
    let (mut world, [ann, bob], group, mut asker) = quiet_team(Setup::new(2));
    world.send_as(
        ann,
        Request::Subscribe { topic: Topic::Group(group), interest: Interest::Live, opening: None },
    );
    for _ in 0..2 {
        asker.edited(&mut world, relay(0));
        scribble_on(&mut world, bob, group, 1..50);
        assert_eq!(asker.take_hints(), 1);
    }
    let topic = Topic::Board(nth_board(group, 1));
    world.send_as(ann, Request::Subscribe { topic, interest: Interest::Live, opening: None });
    asker.edited(&mut world, relay(0));
    scribble_on(&mut world, bob, group, 1..2);
    assert_eq!(asker.take_hints(), 0);
    world.send_as(ann, Request::Unsubscribe { topic });
    world.run_for(ms(500));
    scribble_on(&mut world, bob, group, 1..2);
    assert_eq!(asker.take_hints(), 1);
}

#[test]
fn a_session_that_listens_to_a_group_and_to_its_first_board_is_sent_an_epoch_once() {
    let (mut world, [ann, bob], group, _asker) = quiet_team(Setup::new(3));
    let is_epoch = move |packet: &_| {
        matches!(
            message_to(packet, ann),
            Some(ToDevice::Epoch { reply: tessellate_wire::epoch::EpochReply::Epochs { .. }, .. })
        )
    };
    world.send_as(
        ann,
        Request::Subscribe { topic: Topic::Group(group), interest: Interest::Live, opening: None },
    );
    world.run_for(ms(3000));
    let epochs = meter(&mut world, move |packet| is_epoch(packet).into());
    world.commit(bob, group, Change::Rotate);
    world.run_for(ms(1000));
    assert_eq!(epochs.get(), 1);
}

/// The relay's disk forgets the places that the mark has passed, and gives them to other boards.
#[test]
fn a_mark_hides_nothing_after_a_power_cut_an_old_disk_an_empty_one_or_a_move() {
    for fault in 0..4 {
        let (mut world, [_, bob], group, mut asker) = quiet_team(Setup::new(4));
        let node = world.federation().owner(relay(2), group.shard());
        scribble_on(&mut world, bob, group, 1..2);
        let old = world.copy_disk(node);
        world.slow_disk(node, ms(if fault == 0 { 60_000 } else { 0 }));
        for _ in 0..if fault == 0 { 2 } else { 30 } {
            submit_scribble(&mut world, bob, nth_board(group, 2), 10);
            asker.edited(&mut world, relay(2));
        }
        world.power_off(node);
        world.slow_disk(node, ms(0));
        scribble_on(&mut world, bob, group, 3..4);
        match fault {
            0 => {}
            1 => world.restore_disk(node, old),
            2 => refill(&mut world, relay(2)),
            _ => world.move_shards(relay(2), &[1]),
        }
        world.end_faults();
        world.run_until("it has all", |world| world.has_handed_over(relay(2)));
        world.run_for(ms(3000));
        let edited = asker.edited(&mut world, relay(2));
        assert!(edited.contains(&3), "fault {fault} has hidden a board: {edited:?}");
        assert_eq!(edited.contains(&1), fault >= 2, "only another disk calls for the whole list");
    }
}

#[test]
fn a_first_board_that_an_earlier_release_has_stored_is_listed() {
    let (mut world, [_, bob], group, mut asker) = quiet_team(Setup::new(7));
    scribble_on(&mut world, bob, group, 0..1);
    world.feed_node(world.federation().owner(relay(2), group.shard()), |core| {
        let rows = core.store_mut().scan(&b"0"[..]..b"2", usize::MAX);
        assert_eq!(rows.len(), 2);
        rows.iter().for_each(|(key, _)| core.store_mut().delete(key));
    });
    assert_eq!(asker.edited(&mut world, relay(2)), [0]);
    assert_eq!(asker.page(&mut world, relay(2)), None);
}

#[test]
fn one_question_covers_many_groups_at_many_owners_and_only_those_that_differ_are_named() {
    let (mut world, [ann, bob], group, asker) =
        quiet_team(Setup { owners: [3, 1, 2, 1, 1], ..Setup::new(5) });
    let foreign = world.closed_groups(bob, 1)[0];
    let mut groups = [world.closed_groups(ann, 40), vec![group, foreign]].concat();
    groups.sort_unstable();
    world.run_for(ms(3000));
    for relay in [relay(0), relay(2)] {
        let mut known: Vec<Known> =
            groups.iter().map(|&group| Known { group, epoch: None, mark: None }).collect();
        for page in asker.ask_about(&mut world, relay, &known).into_iter().flat_map(|news| news.groups) {
            let place = groups.binary_search(&page.group).unwrap();
            known[place] = Known { group: page.group, epoch: page.epoch, mark: Some(page.mark) };
        }
        scribble_on(&mut world, bob, group, 1..2);
        asker.heard.take();
        let answers = asker.ask_about(&mut world, relay, &known);
        let covered: usize = answers.iter().map(|news| news.answers(&known).unwrap().len()).sum();
        assert!(covered == 41 && answers.len() <= 5, "{} answers cover {covered} groups", answers.len());
        assert!(answers.iter().flat_map(|news| &news.groups).map(|page| page.group).eq([group]));
        let refusals = asker.heard.take();
        assert!(
            matches!(refusals[..], [ToDevice::Refused { topic, operation: Operation::AskNews, .. }] if topic == Topic::Group(foreign))
        );
    }
}

#[test]
fn an_idle_member_costs_as_much_among_5000_boards_as_among_two() {
    let [few, many] = [2, 5_000].map(|boards| {
        let (mut world, [_, bob], group, mut asker) = quiet_team(Setup::new(6));
        scribble_on(&mut world, bob, group, 1..boards + 1);
        let mut edited = asker.edited(&mut world, relay(2));
        edited.sort_unstable();
        assert!(edited.into_iter().eq(1..=boards));
        let bytes = meter(&mut world, |packet| match &packet.message {
            Message::Peer(message @ (PeerMessage::AskNews { .. } | PeerMessage::News { .. })) => {
                codec::size_of(message)
            }
            _ => 0,
        });
        assert_eq!(asker.page(&mut world, relay(2)), None);
        bytes.get()
    });
    assert!(few.abs_diff(many) < 8 && many < 300, "{few} and {many} bytes");
}
