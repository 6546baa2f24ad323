//! Creating, committing, following and storing.

use tessellate_group::Role::*;
use tessellate_group::*;

use crate::world::*;

#[test]
fn a_newcomer_reads_all_history_and_a_removed_device_nothing_new() {
    let mut world = World::with(&[Editor, Editor]);
    let sealed = world.member(1).key(1).unwrap().seal(b"header", b"an edit", &mut world.rng);
    let (newcomer, removed) = (world.new_user(), 1);
    let intents = [world.add(newcomer, Viewer), world.remove(FOUNDER, removed), world.update(2)];
    assert_eq!(world.commit(FOUNDER, &intents), [COMMITTED; 3]);

    let old_key = world.member(newcomer).key(1).unwrap();
    assert_eq!(old_key.open(b"header", &sealed).unwrap(), b"an edit");
    assert_eq!(old_key.open(b"another header", &sealed), None);
    assert_eq!(world.member(newcomer).key(0), world.member(FOUNDER).key(0));
    assert_eq!(world.member(removed).status(), Status::Removed);
    assert_eq!((world.member(removed).key(1), world.member(removed).key(2)), (Some(old_key), None));
}

#[test]
fn epoch_zero_can_seat_others() {
    let mut world = World::new(1);
    let who = world.new_user();
    let add = world.add(who, Editor).action().clone();
    let (founder, value) =
        Member::create(&world.devices[FOUNDER].identity, vec![add], 0, &mut world.rng).unwrap();
    let (relay, transition) = Observer::genesis(&value).unwrap();
    let Device { identity, keyring, .. } = &mut world.devices[who];
    let member = Member::join(identity, keyring, &value).unwrap();
    assert_eq!(relay.roster().group().0, value.to_wire().hash().0);
    assert_eq!(transition.access.len(), 2);
    assert_eq!((member.roster(), member.key(0)), (founder.roster(), founder.key(0)));
}

#[test]
fn a_key_update_carries_over_epochs_and_a_restart() {
    let mut world = World::with(&[Editor, Editor, Editor]);
    let slow = world.update(3);
    for committer in [FOUNDER, 1, FOUNDER] {
        let intents = [world.update(committer), world.update(2)];
        world.commit(committer, &intents);
    }
    world.restart(3);
    assert_eq!(world.commit(FOUNDER, &[slow]), [COMMITTED]);
    let removal = world.remove(FOUNDER, 2);
    world.commit(1, &[removal]);
}

#[test]
fn a_key_update_is_void_once_its_author_has_committed_and_a_new_one_is_taken() {
    let mut world = World::with(&[Editor, Editor, Editor]);
    let slow = world.update(3);
    let other = world.update(2);
    world.commit(3, &[other]);
    let refused = Outcome::Refused(Reason::BadKeyUpdate);
    assert_eq!(world.commit(FOUNDER, &[slow]), [refused]);
    let again = world.update(3);
    assert_eq!(world.commit(FOUNDER, &[again]), [COMMITTED]);
}

#[test]
fn any_of_several_proposals_can_be_chosen_after_a_restart() {
    let mut world = World::with(&[Editor, Editor]);
    let intents = [world.remove(FOUNDER, 2)];
    let first = world.propose(FOUNDER, &intents).unwrap();
    let second = world.propose(FOUNDER, &intents).unwrap();
    let rival = world.propose(1, &intents).unwrap();
    world.restart(FOUNDER);
    world.relay = Observer::from_bytes(&world.relay.to_bytes()).unwrap();
    world.choose(&first);
    world.assert_keys_follow_seats();

    for (who, stale) in [(FOUNDER, first), (FOUNDER, second), (1, rival)] {
        let Device { keyring, member, .. } = &mut world.devices[who];
        let error = member.as_mut().unwrap().process(keyring, &stale);
        assert_eq!(error, Err(Error::WrongEpoch { expected: 3, got: 2 }));
    }
}

#[test]
fn one_seed_gives_the_same_bytes() {
    let run = |seed| {
        let mut world = World::new(seed);
        let (a, b) = (world.new_user(), world.new_user());
        let adds = [world.add(a, Editor), world.add(b, Editor)];
        world.commit(FOUNDER, &adds);
        let changes = [world.update(a), world.remove(FOUNDER, b)];
        world.commit(FOUNDER, &changes);
        (
            world.member(a).clone().encode(),
            world.member(FOUNDER).clone().encode(),
            world.relay.to_bytes(),
            world.chosen,
        )
    };
    assert!(run(7) == run(7));
    assert!(run(7) != run(8));
}

#[test]
fn no_byte_of_a_value_can_be_changed() {
    let mut world = World::with(&[Editor]);
    let newcomer = world.new_user();
    let intents = [world.add(newcomer, Editor), world.update(1)];
    let wire = world.propose(FOUNDER, &intents).unwrap().to_wire();
    for index in 0..wire.size() {
        let mut bytes = [&wire.header[..], &wire.body[..], &wire.welcome[..]].concat();
        bytes[index] ^= 1;
        let welcome = bytes.split_off(wire.header.len() + wire.body.len()).into();
        let body = bytes.split_off(wire.header.len()).into();
        let changed =
            EpochValue::from_wire(&tessellate_wire::epoch::Value { header: bytes.into(), body, welcome });
        assert!(changed.and_then(|value| world.relay.validate(&value)).is_err(), "byte {index}");
    }
    let bare = EpochValue::from_wire(&wire.without_welcome()).unwrap();
    assert_eq!(world.relay.validate(&bare).err(), Some(Error::WelcomeMissing));
    assert!(world.relay.apply(&bare).is_ok());
}

#[test]
fn state_of_an_unknown_version_is_refused() {
    let mut bytes = World::new(1).relay.to_bytes();
    bytes[0] = 9;
    assert_eq!(Observer::from_bytes(&bytes).err(), Some(Error::Version { found: 9, supported: 1 }));
}

#[test]
fn committing_ones_own_update_shrinks_the_commits_of_others() {
    let mut world = World::with(&[Editor; 31]);
    assert_eq!(world.member(FOUNDER).path_recipients(), 31);
    let mut sizes = Vec::new();
    for who in (1..32).chain([FOUNDER]) {
        let update = world.update(who);
        world.commit(who, &[update]);
        sizes.push(world.chosen.last().unwrap().body.len());
    }
    assert_eq!(world.member(FOUNDER).path_recipients(), 5);
    assert!(sizes[0] - sizes[31] >= (31 - 5) * 34, "{sizes:?}");
}

/// Version 0.1.0 stored these while a removal and a key update were in flight: the committer, the updater,
/// a third member, and a relay.
#[test]
fn a_commit_made_under_the_first_rules_is_followed_by_its_author_and_by_others() {
    type Stored = (Vec<(Identity, Vec<u8>, Vec<u8>)>, Vec<u8>, tessellate_wire::epoch::Value);
    let (devices, relay, value): Stored =
        tessellate_wire::decode(include_bytes!("../fixtures/pending-0.1.0.bin")).unwrap();
    let value = EpochValue::from_wire(&value).unwrap();
    let (relay, transition) = Observer::from_bytes(&relay).unwrap().validate(&value).unwrap();
    assert!(value.header.rules == 1 && transition.revokes());
    for (identity, keyring, member) in devices {
        let mut member = Member::from_bytes(&identity, &member).unwrap();
        member.process(&Keyring::from_bytes(&keyring).unwrap(), &value).unwrap();
        assert_eq!((member.status(), member.roster()), (Status::Active, relay.roster()));
    }
}

#[test]
fn the_first_new_epoch_of_an_older_group_moves_its_history_out_of_the_welcome() {
    let mut world = World::from_release_0_3_0();
    let newcomer = world.new_user();
    let add = world.add(newcomer, Viewer);
    world.commit(FOUNDER, &[add]);
    assert!((0..=71).all(|epoch| world.member(newcomer).key(epoch).is_some()));
    let value = EpochValue::from_wire(&world.chosen[71].to_wire()).unwrap();
    let Device { identity, keyring, .. } = &mut world.devices[newcomer];
    assert!(matches!(Member::join(identity, keyring, &value), Err(Error::ChapterMissing(_))));
}
