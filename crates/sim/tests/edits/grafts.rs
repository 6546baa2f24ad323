//! A graft's base proves nothing unless it is a snapshot's head, and honest grafts hold up no reader.

use std::time::Duration;

use tessellate_device::membership::Role;
use tessellate_sim::{Dev, Fate, Message, Packet, Setup, World, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::Record;
use tessellate_wire::repair::{Holding, RepairMessage};
use tessellate_wire::{GroupId, Hash, RelayId, Topic};

use crate::claims::keep_records_at;
use crate::liars::{logs_at, swallow_last_edit, tell};
use crate::lone_copies::{
    with_a_saved_edit_in_a_shorter_story, with_a_saved_edit_under_a_trim, with_stories_that_part_after,
};
use crate::snapshots::{await_trim, trimmed_at, world, write};
use crate::synced::has_when_synced;
use crate::{add_member, await_key, move_to, relay_of, team};

fn liars_log_at(world: &mut World, seat: usize, group: GroupId) -> (LogId, Head) {
    logs_at(world, relay(seat), group).into_iter().find(|(log, _)| log.relay == relay(4)).unwrap()
}

/// Relay 4 tells its devices of a graft that is trimmed to its end.
fn name_to_devices(world: &mut World, graft: (LogId, Head)) {
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Heads { topic: Topic::Board(_), heads, trimmed, .. }) =
            &mut packet.message
            && packet.from.relay() == Some(relay(4))
        {
            for named in [heads, trimmed] {
                named.retain(|(log, _)| *log != graft.0);
                named.push(graft);
            }
        }
        Fate::Deliver
    });
}

/// Relay 4 gets relay 1 to take this run as a graft, which the others then copy.
fn plant(world: &mut World, group: GroupId, run: Run) {
    let (topic, log) = (Topic::Board(group.first_board()), run.log);
    let end = run.after.followed_by(&Record::digests(run.records.iter().map(|record| (&topic, record))));
    world.distrust(relay(4));
    world.tamper(move |packet| {
        if let Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) = &mut packet.message
            && packet.from.relay() == Some(relay(4))
        {
            for page in pages.iter_mut().filter(|page| page.holding.topic == topic) {
                page.trimmed.push((log, run.after));
                page.holding.heads.push((log, end));
                page.runs.extend((end != run.after).then(|| run.clone()));
            }
        }
        Fate::Deliver
    });
    let [from, to] = [4, 1].map(|seat| world.federation().owner(relay(seat), group.shard()).into());
    let prompt = RepairMessage::Prompt(Holding { topic, epoch: None, heads: vec![(log, end)] });
    world.inject(Packet { from, to, message: Message::Peer(PeerMessage::Repair(prompt)) });
    let has_it = |world: &mut World, seat| logs_at(world, relay(seat), group).contains(&(log, end));
    world.run_until("relay 1 has the graft", |world| has_it(world, 1));
    world.stop_tampering();
    world.run_until("the others have it", |world| (2..5).all(|seat| has_it(world, seat)));
}

/// Relay 0 is back, and bears witness to records that it can neither give nor take.
fn heal_but_for_records(world: &mut World) {
    keep_records_at(world, &[0]);
    keep_records_at(world, &[1, 2, 3, 4]);
    world.heal();
    world.run_for(Duration::from_secs(1));
}

#[track_caller]
fn claimant_of_a_sync(world: &mut World, device: Dev, group: GroupId) -> Option<RelayId> {
    assert!(has_when_synced(world, device, group, 10).is_some());
    world.device(device).board_status(group.first_board()).claimed_by
}

/// Relays 0 and 4 have logs, which every relay has trimmed.
fn with_a_trimmed_log() -> (World, [Dev; 5], GroupId, LogId) {
    let mut world = world(1, 20);
    let (devices, group) = team(&mut world);
    write(&mut world, devices[0], group, 3);
    write(&mut world, devices[4], group, 30);
    await_trim(&mut world, group);
    let (log, _) = liars_log_at(&mut world, 4, group);
    (world, devices, group, log)
}

#[test]
fn a_liar_cannot_pass_off_its_shorter_story_as_trimmed() {
    let (mut world, bob, group) = with_a_saved_edit_under_a_trim();
    let (log, end) = liars_log_at(&mut world, 0, group);
    move_to(&mut world, bob, relay(4));
    name_to_devices(&mut world, (log.graft(&end.hash), end));
    heal_but_for_records(&mut world);
    assert_eq!(claimant_of_a_sync(&mut world, bob, group), Some(relay(0)));
    world.run_for(Duration::from_secs(10));
    world.restart(bob);
    assert_eq!(claimant_of_a_sync(&mut world, bob, group), Some(relay(0)));

    world.stop_tampering();
    await_key(&mut world, bob, group, "saved");
    // He may have seen it live, before the stories parted.
    world.run_until("relay 0 has passed it on in its own log", |world| {
        logs_at(world, relay(4), group).iter().any(|(log, _)| log.relay == relay(0))
    });
    assert_eq!(claimant_of_a_sync(&mut world, bob, group), None);
}

/// Release 0.5 stored the same cursor, and no row of rootless grafts.
#[test]
#[should_panic(expected = "synced without the saved edit")]
fn nor_can_it_to_a_device_that_believed_it_before_its_upgrade() {
    let (mut world, bob, group) = with_a_saved_edit_under_a_trim();
    let (log, end) = liars_log_at(&mut world, 0, group);
    move_to(&mut world, bob, relay(4));
    name_to_devices(&mut world, (log.graft(&end.hash), end));
    heal_but_for_records(&mut world);
    assert_eq!(claimant_of_a_sync(&mut world, bob, group), Some(relay(0)));
    world.run_for(Duration::from_secs(10));
    world.kill(bob);
    world.forget_row(bob, [&b"Y"[..], &Topic::Board(group.first_board()).key(), &[0; 8]].concat());
    world.start(bob);
    assert!(claimant_of_a_sync(&mut world, bob, group).is_some(), "synced without the saved edit");
}

#[test]
fn no_snapshot_covers_a_made_up_graft_that_honest_relays_have_taken() {
    let (mut world, bob, group) = with_a_saved_edit_under_a_trim();
    let (log, end) = liars_log_at(&mut world, 0, group);
    plant(&mut world, group, Run { log: log.graft(&end.hash), after: end, records: Records::default() });
    for device in world.devices().into_iter().take(4) {
        assert_eq!(claimant_of_a_sync(&mut world, device, group), None);
    }
    let trimmed = trimmed_at(&mut world, relay(1), group);
    write(&mut world, bob, group, 60);
    world.run_until("there is a new snapshot", |world| trimmed_at(world, relay(1), group) > trimmed + 30);
    heal_but_for_records(&mut world);
    let ann = world.devices()[0];
    let reader = add_member(&mut world, ann, group, 2, Role::Viewer);
    world.open(reader, group);
    assert_eq!(claimant_of_a_sync(&mut world, reader, group), Some(relay(0)));
    world.stop_tampering();
    await_key(&mut world, reader, group, "saved");
}

#[test]
fn a_relay_signs_for_no_edit_under_a_made_up_graft() {
    let (mut world, [.., eve], group, log) = with_a_trimmed_log();
    let records = swallow_last_edit(&mut world, eve, group, "late");
    let digest = Record::digest(&Topic::Board(group.first_board()), records.iter().next().unwrap());
    let end = Head::START.next(&digest);
    plant(&mut world, group, Run { log: log.graft(&end.hash), after: end, records: Records::default() });
    let [signed, declined] = [true, false].map(|is_signed| {
        world.meter_or_none(move |packet| {
            matches!(&packet.message, Message::Peer(PeerMessage::Receipt(it)) if it.statement.except.is_empty() == is_signed).into()
        })
    });
    tell(&mut world, relay(1), group, Run { log, after: Head::START, records });
    world.run_until("relay 1 has answered", |_| signed.get() + declined.get() > 0);
    assert_eq!(signed.get(), 0);
}

#[test]
fn a_rootless_graft_is_read_and_holds_up_no_sync_although_a_liar_has_moved_its_base() {
    let (mut world, [ann, bob, _, dan, eve], group, _) = with_a_trimmed_log();
    // Another story of the liar's own log would have to wait for minutes.
    let (log, _) =
        logs_at(&mut world, relay(1), group).into_iter().find(|(log, _)| log.relay == relay(0)).unwrap();
    let records = swallow_last_edit(&mut world, dan, group, "grafted");
    let after = Head { position: 2, hash: Hash([1; 32]) };
    let graft = log.graft(&after.hash);
    world.kill(eve);
    plant(&mut world, group, Run { log: graft, after, records });
    for reader in [ann, bob] {
        assert_eq!(claimant_of_a_sync(&mut world, reader, group), None);
        assert!(world.board(reader, group).contains_key("grafted"));
    }

    let end = logs_at(&mut world, relay(1), group).into_iter().find(|(log, _)| *log == graft).unwrap();
    name_to_devices(&mut world, end);
    world.start(eve);
    assert!(has_when_synced(&mut world, eve, group, 60).is_some());
    assert!(world.board(eve, group).contains_key("grafted"));
    assert_pulls_end(&mut world);
}

/// Later snapshots know each story by one name, if at all, and the one at which they parted is long gone.
#[test]
fn newcomers_at_every_relay_sync_on_stories_that_parted_several_snapshots_ago() {
    let (mut world, [ann, bob, cat, dan, eve], group, _) = with_a_trimmed_log();
    let (log, after) = liars_log_at(&mut world, 4, group);
    world.distrust(relay(4));
    for (records, peers) in [(dan, "dan", [0, 1]), (eve, "eve", [2, 3])]
        .map(|(author, key, peers)| (swallow_last_edit(&mut world, author, group, key), peers))
    {
        peers.into_iter().for_each(|peer| {
            tell(&mut world, relay(peer), group, Run { log, after, records: records.clone() })
        });
    }
    await_key(&mut world, ann, group, "eve");
    assert!(logs_at(&mut world, relay(0), group).iter().any(|(log, _)| log.is_graft()));
    world.kill(relay(4));
    for writer in [ann, bob, cat] {
        write(&mut world, writer, group, 30);
        world.run_for(Duration::from_secs(20));
    }
    for seat in 0..4 {
        let reader = add_member(&mut world, ann, group, seat, Role::Viewer);
        world.open(reader, group);
        assert_eq!(claimant_of_a_sync(&mut world, reader, group), None);
        assert_eq!(world.board(reader, group), world.board(ann, group));
    }
}

#[test]
fn an_edit_under_a_made_up_graft_arrives_while_relays_still_keep_what_they_have_trimmed() {
    await_edit_under_a_graft_beside_a_kept_trim(5);
}

#[test]
fn such_an_edit_arrives_in_every_run() {
    (0..8).for_each(await_edit_under_a_graft_beside_a_kept_trim);
}

#[test]
fn relays_copy_the_edit_under_a_made_up_graft_and_then_come_to_rest() {
    for shared_edits in [2, 30] {
        let (mut world, bob, group) = with_stories_that_part_after(world(5, 20), |world, eve, group| {
            write(world, eve, group, shared_edits);
            if shared_edits > 20 {
                await_trim(world, group);
            }
        });
        world.run_for(Duration::from_secs(30));
        let (log, end) = liars_log_at(&mut world, 0, group);
        plant(&mut world, group, Run { log: log.graft(&end.hash), after: end, records: Records::default() });
        world.devices().into_iter().for_each(|device| world.kill(device));
        world.heal();
        world.run_for(Duration::from_secs(30));
        world.kill(relay(0));
        world.start(bob);
        world.open(bob, group);
        await_key(&mut world, bob, group, "saved");
        assert_pulls_end(&mut world);
    }
}

fn assert_pulls_end(world: &mut World) {
    world.run_for(Duration::from_secs(60));
    let pulls = world.meter_or_none(|packet| {
        matches!(packet.message, Message::Peer(PeerMessage::Repair(RepairMessage::Pull { .. }))).into()
    });
    world.run_for(Duration::from_secs(20));
    assert!(pulls.get() <= 20, "{pulls:?}");
}

fn await_edit_under_a_graft_beside_a_kept_trim(seed: u64) {
    let mut setup = Setup::new(seed);
    (setup.limits.snapshot_after_records, setup.limits.keep_trimmed_s) = (20, 24 * 3600);
    let (mut world, bob, group) = with_a_saved_edit_in_a_shorter_story(World::with(setup));
    world.run_for(Duration::from_secs(30));
    let (log, end) = liars_log_at(&mut world, 0, group);
    plant(&mut world, group, Run { log: log.graft(&end.hash), after: end, records: Records::default() });
    crate::pin(&mut world, bob, relay(1));
    world.heal();
    await_key(&mut world, bob, group, "saved");
}

#[test]
fn a_reader_stays_at_the_first_relay_that_has_more_of_a_rootless_graft() {
    let (mut world, [.., eve], group, _) = with_a_trimmed_log();
    let (log, _) =
        logs_at(&mut world, relay(1), group).into_iter().find(|(log, _)| log.relay == relay(0)).unwrap();
    let after = Head { position: 1, hash: Hash([1; 32]) };
    let graft = log.graft(&after.hash);
    world.kill(eve);
    plant(&mut world, group, Run { log: graft, after, records: Records::one(b"x") });
    let end = logs_at(&mut world, relay(1), group).into_iter().find(|(log, _)| *log == graft).unwrap();
    name_to_devices(&mut world, end);
    world.start(eve);
    world.run_for(Duration::from_secs(1));
    // A relay that has lately failed her gets no second try.
    world.tamper(move |packet| match crate::message_to(packet, eve) {
        Some(ToDevice::Witness(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    move_to(&mut world, eve, relay(1));
    world.run_until("she has left it", |world| relay_of(world, eve).is_some_and(|at| at != relay(1)));
    world.stop_tampering();
    move_to(&mut world, eve, relay(1));
    let has_left = |world: &mut World| relay_of(world, eve) != Some(relay(1));
    assert!(!world.run_within(Duration::from_secs(6), has_left), "she blames it");
    assert!(world.device(eve).board_status(group.first_board()).is_synced);
}
