//! Every honest relay gets each of a liar's stories, although they are the same for several pages.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_sim::{Fate, Message, World, ms, relay};
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::Record;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{BlobId, Topic};

use crate::liars::tell_in;
use crate::team;

/// A page of a pull has ten of these.
const CHUNK: usize = 48 << 10;

/// Relay 4 tells the peer a log with a large record for each letter. Returns its head.
fn tell_long_story(world: &mut World, peer: usize, topic: Topic, letters: &str) -> Head {
    let log = LogId { relay: relay(4), run: 1 };
    letters.bytes().fold(Head::START, |after, letter| {
        let record = vec![letter; CHUNK];
        tell_in(
            world,
            relay(peer),
            topic,
            Run { log, after, records: Records::from_iter([&record]) },
            Vec::new(),
        );
        world.run_for(ms(5));
        after.followed_by(&[Record::digest(&topic, &record)])
    })
}

#[track_caller]
fn assert_all_get(world: &mut World, topic: Topic, heads: &[Head]) {
    world.run_until("each honest relay holds each story", |world| {
        relay(4).others().all(|relay| {
            let logs = world.store(world.federation().owner(relay, topic.shard())).logs(&topic);
            heads.iter().all(|head| logs.iter().any(|span| span.head == *head))
        })
    });
}

#[track_caller]
fn assert_pulls_end(world: &mut World) {
    world.run_for(Duration::from_secs(30));
    let pulls = world.meter_or_none(|packet| {
        matches!(packet.message, Message::Peer(PeerMessage::Repair(RepairMessage::Pull { .. }))).into()
    });
    world.run_for(Duration::from_secs(30));
    assert_eq!(pulls.get(), 0);
}

#[test]
fn stories_that_part_after_several_pages_reach_every_relay() {
    for is_blob in [true, false] {
        let mut world = World::new(171_000_000);
        let ([_], group) = team(&mut world);
        let board = group.first_board();
        let topic = if is_blob { Topic::Blob(board, BlobId::Long([1; 32])) } else { Topic::Board(board) };
        world.distrust(relay(4));
        let heads = [(0, 35, "bb"), (1, 35, "ccc"), (2, 24, "d"), (3, 47, "e")]
            .map(|(peer, shared, end)| tell_long_story(&mut world, peer, topic, &("a".repeat(shared) + end)));
        assert_all_get(&mut world, topic, &heads);
        assert_pulls_end(&mut world);
        for node in world.nodes() {
            let stored: u64 = world.store(node).logs(&topic).iter().map(|span| span.head.position).sum();
            let told: u64 = heads.iter().map(|head| head.position).sum();
            assert!(stored <= 2 * told, "{node:?} stores {stored} records for {told}");
        }
    }
}

#[test]
fn a_liar_that_spoils_every_page_keeps_no_relay_from_an_attachment() {
    for seed in 171_000_001..171_000_004 {
        let mut world = World::new(seed);
        let ([ann], group) = team(&mut world);
        let board = group.first_board();
        (0..3).for_each(|seat| world.cut(relay(seat), relay(3)));
        world.distrust(relay(4));
        let healed = Rc::new(Cell::new(false));
        let (is_healed, mut lies) = (healed.clone(), 0_u32);
        world.tamper(move |packet| {
            if let Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) =
                &mut packet.message
                && packet.from.relay() == Some(relay(4))
            {
                let of_blobs = pages.iter_mut().filter(|page| matches!(page.holding.topic, Topic::Blob(..)));
                for run in of_blobs.flat_map(|page| &mut page.runs) {
                    // The first lie comes late, so that the true story takes many pulls to tell apart.
                    match (is_healed.get(), lies) {
                        (false, 0) if run.after.position < 230 => continue,
                        (false, 1..) => return Fate::Drop,
                        _ => lies += 1,
                    }
                    let spoil = |record: &[u8]| [&record[..record.len() - 4], &lies.to_le_bytes()].concat();
                    run.records = run.records.iter().map(spoil).collect();
                }
            }
            Fate::Deliver
        });
        let blob = world.attach_in_pieces(ann, board, &vec![7; 250 * CHUNK], CHUNK).unwrap();
        world.run_for(Duration::from_secs(20));
        let topic = Topic::Blob(board, blob);
        let [whole, spoiled] = [0, 3].map(|seat| {
            world.store(world.federation().owner(relay(seat), topic.shard())).logs(&topic)[0].head
        });
        assert!(whole.position == 250 && spoiled != whole);
        world.heal();
        healed.set(true);
        assert_all_get(&mut world, topic, &[whole]);
        assert_pulls_end(&mut world);
    }
}
