//! Prompts to copy a board, from a device and from a lying relay.

use rand::RngExt;
use tessellate_relay::Limits;
use tessellate_wire::device::Request;
use tessellate_wire::log::Head;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::Kind;
use tessellate_wire::repair::{Holding, RepairMessage};
use tessellate_wire::*;

use crate::arena::{Arena, connect};

fn arena() -> Arena {
    let mut arena = Arena::new(1, Limits::default());
    arena.take_over_relay();
    let edit = arena.record(arena.board(), Kind::Edit, 0, &[1]);
    arena.submit(arena.board(), [edit]);
    arena.rest();
    arena
}

/// How many prompts reach the fifth relay, if the client asks for so many at once.
fn passed_on(arena: &mut Arena, client: usize, count: usize) -> usize {
    let (board, relays) = (arena.group.first_board(), RelayId::ALL.into_iter().collect());
    (0..count).for_each(|_| arena.request(client, Request::Prompt { board, relays }));
    arena.rig.run_ms(50);
    let sent = arena.rig.undelivered.iter().flat_map(|(_, frame)| codec::messages::<PeerMessage>(frame));
    let prompts = sent.filter(|one| matches!(one, Ok(PeerMessage::Repair(RepairMessage::Prompt(_))))).count();
    arena.rest();
    prompts
}

/// Each names all of the board's logs to four relays, on the lane that edits use.
#[test]
fn a_members_flood_is_passed_on_once_and_a_strangers_not_at_all() {
    let mut arena = arena();
    let (member, (stranger, _)) = (arena.client, connect(&mut arena.rig, 0, 2));
    assert_eq!(passed_on(&mut arena, stranger, 100), 0);
    assert_eq!(passed_on(&mut arena, member, 1_000), 1);
    assert_eq!(passed_on(&mut arena, member, 1), 1);
    arena.check_service();
}

#[test]
fn a_liars_impossible_heads_epochs_and_topics_do_no_harm() {
    let mut arena = arena();
    let (group, held) = (arena.group, arena.stored_bytes(1, arena.board()));
    let blob = Topic::Blob(group.first_board(), BlobId::Long([1; 32]));
    for topic in [arena.board(), arena.keys(), Topic::Intents(group), Topic::Group(group), blob] {
        for (position, logs) in [(0, 0), (0, 2), (1 << 40, 2), (u64::MAX, 2), (1, 50_000)] {
            let (log, head) = arena.made_up_head();
            let heads = vec![(log.graft(&head.hash), Head { position, ..head }); logs];
            let holding = Holding { topic, epoch: Some(position), heads };
            arena.tell_all(&PeerMessage::Repair(RepairMessage::Prompt(holding)));
            arena.rest_briefly();
        }
    }
    for _ in 0..20_000 {
        let topic = Topic::of_group(GroupId(arena.rig.rng.random()));
        let holding = Holding { topic, epoch: Some(u64::MAX), heads: vec![arena.made_up_head()] };
        arena.tell_all(&PeerMessage::Repair(RepairMessage::Prompt(holding)));
    }
    arena.check_service();
    assert!(held > 0 && arena.stored_bytes(1, arena.board()) == held);
}
