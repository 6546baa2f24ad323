//! Relays keep what a trim drops for a day, outside the quota and within a budget.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_sim::{World, ms, relay};
use tessellate_wire::{GroupId, RelayId};

use super::{HOUR_S, add_attachment, pass_hours, relays_with, remove_attachment, retained_bytes, snapshot};
use crate::snapshots::{blobs, trimmed_at};
use crate::{count_events, team};

/// An automatic version would hold attachments, and be a blob more.
fn world(seed: u64, adjust: impl FnOnce(&mut tessellate_relay::Limits)) -> World {
    let mut world = super::world(seed, adjust);
    world.device_config.makes_versions = false;
    world
}

fn erased(world: &mut World, group: GroupId) -> [u64; 5] {
    RelayId::ALL.map(|relay| trimmed_at(world, relay, group))
}

#[test]
fn records_snapshots_and_attachments_are_erased_a_day_after_their_trim_and_no_sooner() {
    let mut world = world(1, |_| {});
    let ([ann, _], group) = team(&mut world);
    snapshot(&mut world, ann, group);
    pass_hours(&mut world, 10);
    let attachment = add_attachment(&mut world, ann, group, 100_000);
    remove_attachment(&mut world, ann, group, attachment);
    snapshot(&mut world, ann, group);
    assert!(retained_bytes(&world, group).iter().all(|bytes| *bytes > 100_000));

    world.restart(relay(1));
    world.jump_clock(relay(2), 100 * HOUR_S, ms(0));
    pass_hours(&mut world, 13);
    assert_eq!((erased(&mut world, group), blobs(&mut world, group)), ([0; 5], 3));

    pass_hours(&mut world, 2);
    let first = erased(&mut world, group);
    assert!(first[0] > 0 && first == [first[0]; 5], "{first:?}");
    assert_eq!((relays_with(&mut world, group, attachment), blobs(&mut world, group)), (5, 3));

    pass_hours(&mut world, 10);
    assert!(erased(&mut world, group).iter().all(|second| *second > first[0]));
    assert_eq!((blobs(&mut world, group), retained_bytes(&world, group)), (1, [0; 5]));
    world.settle();
}

#[test]
fn an_attachment_that_is_removed_from_a_quiet_board_is_erased_a_day_after_its_writers_were_online() {
    let mut world = world(5, |_| {});
    let ([ann, bob], group) = team(&mut world);
    let attachment = add_attachment(&mut world, ann, group, 100_000);
    world.close(bob, group);
    remove_attachment(&mut world, ann, group, attachment);
    world.close(ann, group);
    world.run_for(Duration::from_secs(3600));
    assert!(retained_bytes(&world, group).iter().all(|bytes| *bytes > 100_000), "it is not trimmed");
    [ann, bob].into_iter().for_each(|writer| world.kill(writer));
    assert_eq!(relays_with(&mut world, group, attachment), 5);
    pass_hours(&mut world, 24);
    assert_eq!(relays_with(&mut world, group, attachment), 0);
}

#[test]
fn of_snapshots_in_quick_succession_only_the_first_and_the_last_are_kept() {
    let mut world = world(2, |_| {});
    let ([ann], group) = team(&mut world);
    snapshot(&mut world, ann, group);
    pass_hours(&mut world, 25);
    (0..6).for_each(|_| snapshot(&mut world, ann, group));
    assert_eq!(blobs(&mut world, group), 2);
}

#[test]
fn a_wiped_relay_and_an_heir_keep_it_too() {
    let mut world = world(3, |_| {});
    let ([ann, _], group) = team(&mut world);
    snapshot(&mut world, ann, group);
    pass_hours(&mut world, 25);
    let (attachment, before) = (add_attachment(&mut world, ann, group, 100_000), erased(&mut world, group));
    remove_attachment(&mut world, ann, group, attachment);
    snapshot(&mut world, ann, group);
    world.wipe(relay(3));
    world.start(relay(3));
    world.settle();
    world.move_shards(relay(4), &[1]);
    world.settle();
    world.run_for(Duration::from_secs(60));
    assert_eq!((erased(&mut world, group), relays_with(&mut world, group, attachment)), (before, 5));
    assert!(retained_bytes(&world, group).iter().all(|bytes| *bytes > 100_000));
    pass_hours(&mut world, 25);
    assert_eq!((blobs(&mut world, group), retained_bytes(&world, group)), (1, [0; 5]));
}

/// Each round adds and removes nearly half a quota.
fn churn(keep_trimmed_bytes: u64, mut after_round: impl FnMut(&mut World, GroupId, usize)) -> usize {
    let mut world = world(4, |limits| {
        (limits.group_stored_bytes, limits.keep_trimmed_bytes) = (1_000_000, keep_trimmed_bytes)
    });
    let ([ann], group) = team(&mut world);
    for round in 0..12 {
        let attachment = add_attachment(&mut world, ann, group, 450_000);
        remove_attachment(&mut world, ann, group, attachment);
        snapshot(&mut world, ann, group);
        assert_eq!(relays_with(&mut world, group, attachment), 5, "the last trim cannot be undone");
        after_round(&mut world, group, round);
    }
    world.settle();
    count_events(&world, ann, |event| matches!(event, Event::Throttled { .. }))
}

#[test]
fn what_is_kept_takes_nothing_of_the_quota() {
    let refusals = churn(1 << 30, |world, group, round| {
        assert!(retained_bytes(world, group)[0] > (round as u64 + 1) * 450_000);
    });
    assert_eq!(refusals, 0);
}

#[test]
fn with_the_budget_spent_trims_wait_until_the_group_is_full_and_the_disk_stays_bounded() {
    churn(0, |world, group, round| {
        assert!(round > 1 || retained_bytes(world, group) == [0; 5], "a trim has not waited");
        assert!(blobs(world, group) <= 8, "{} blobs are kept in round {round}", blobs(world, group));
    });
}

#[test]
fn a_disk_that_runs_short_stays_bounded_whatever_the_budget() {
    churn(1 << 30, |world, group, round| {
        for node in world.nodes() {
            world.feed_node(node, |core| core.set_spare_disk(0));
        }
        assert!(blobs(world, group) <= 8, "{} blobs are kept in round {round}", blobs(world, group));
    });
}

/// The disks hold eleven of the group's attachments, and its quota two. The budget would allow thousands.
#[test]
fn what_is_kept_leaves_room_on_a_disk_that_is_smaller_than_the_budget() {
    churn(1 << 30, |world, group, round| {
        let store = world.store(world.federation().owner(relay(0), group.shard()));
        let mut spare: u64 = 11 * 450_000;
        for topic in store.topics(&[], usize::MAX) {
            for span in store.logs(&topic) {
                let run = store.read(&topic, span.log, span.base.position, usize::MAX);
                spare = spare.saturating_sub(run.map_or(0, |run| run.records.0.len() as u64));
            }
        }
        assert!(spare > 0, "trims have filled the disk in round {round}");
        for node in world.nodes() {
            world.feed_node(node, |core| core.set_spare_disk(spare));
        }
    });
}

#[test]
fn a_disk_that_runs_short_still_keeps_a_quiet_groups_trim_for_its_day() {
    let mut world = world(6, |_| {});
    let ([ann, _], group) = team(&mut world);
    for node in world.nodes() {
        world.feed_node(node, |core| core.set_spare_disk(0));
    }
    let attachment = add_attachment(&mut world, ann, group, 100_000);
    remove_attachment(&mut world, ann, group, attachment);
    snapshot(&mut world, ann, group);
    pass_hours(&mut world, 23);
    assert_eq!(relays_with(&mut world, group, attachment), 5);
}

#[test]
fn the_day_for_objections_begins_again_when_all_relays_are_restored() {
    let mut world = world(1, |_| {});
    let ([ann, _], group) = team(&mut world);
    snapshot(&mut world, ann, group);
    let backups: Vec<_> = world.nodes().into_iter().map(|node| (node, world.copy_disk(node))).collect();
    pass_hours(&mut world, 72);
    RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
    backups.into_iter().for_each(|(node, disk)| world.restore_disk(node, disk));
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    world.run_for(Duration::from_secs(60));
    pass_hours(&mut world, 23);
    assert_eq!(erased(&mut world, group), [0; 5]);
    pass_hours(&mut world, 2);
    assert!(erased(&mut world, group).iter().all(|records| *records > 0));
}
