//! Unusable commits and lost secrets.

use tessellate_group::Role::*;
use tessellate_group::*;

use crate::world::*;

fn reset(world: &mut World, who: Who, others: &[Who], intents: &[Intent]) {
    let packages: Vec<_> = others.iter().map(|other| world.package(*other)).collect();
    let value =
        world.with_member(who, |member, rng| member.propose_reset(&packages, intents, 0, rng)).unwrap();
    world.restart(who);
    world.choose(&value);
}

/// The device asks for a key update, and is restored from an earlier backup before that is committed.
fn lose_an_update(world: &mut World, who: Who) {
    let backup = world.with_member(who, |member, _| member.encode());
    let update = world.update(who);
    let Device { identity, member, .. } = &mut world.devices[who];
    *member = Some(Member::from_bytes(identity, &backup).unwrap());
    let value = world.propose(FOUNDER, &[update]).unwrap();
    world.choose(&value);
    assert_eq!(world.member(who).status(), Status::LockedOut);
}

#[test]
fn a_reset_follows_an_unusable_commit_and_can_remove_its_author() {
    let mut world = World::with(&[Editor, Editor]);
    let (link, action) = InviteLink::create(world.group(), Viewer, None, &mut world.rng);
    world.decide(FOUNDER, action);
    let seat = world.hold(link.seat());
    for is_removed in [false, true] {
        let update = world.update(2);
        let value =
            world.propose(1, &[update]).unwrap().with_unusable_commit(&world.devices[1].identity).unwrap();
        world.choose(&value);
        assert_eq!([FOUNDER, 2, seat].map(|who| world.member(who).status()), [Status::LockedOut; 3]);
        let removal = world.remove(FOUNDER, 1);
        assert_eq!(world.propose(2, std::slice::from_ref(&removal)), Err(Error::LockedOut));

        reset(&mut world, 2, &[FOUNDER, 1], &[removal][..is_removed.into()]);
        world.assert_keys_follow_seats();
        assert_eq!(
            world.roster().seat(world.id(1)).map(|seat| seat.is_suspect),
            (!is_removed).then_some(true)
        );
    }
    let newcomer = world.new_user();
    let add = world.add(newcomer, Viewer);
    world.commit(FOUNDER, &[add]);
    assert_eq!(world.member(newcomer).key(0), world.member(FOUNDER).key(0));
}

#[test]
fn a_device_that_lost_a_secret_rejoins_and_reads_what_it_missed() {
    let mut world = World::with(&[Editor, Editor]);
    lose_an_update(&mut world, 1);
    let update = world.update(2);
    let value = world.propose(FOUNDER, &[update]).unwrap();
    world.restart(1);
    world.choose(&value);
    let rejoin = world.rejoin(1);
    assert_eq!(world.commit(FOUNDER, &[rejoin]), [COMMITTED]);
    assert!((0..=4).all(|epoch| world.member(1).key(epoch) == world.member(FOUNDER).key(epoch)));
}

#[test]
fn keys_that_a_reset_skipped_are_shared_by_those_who_have_them() {
    let mut world = World::with(&[Editor, Editor]);
    lose_an_update(&mut world, 1);
    let rejoin = world.rejoin(1);
    reset(&mut world, 1, &[FOUNDER, 2], &[rejoin]);
    assert_eq!((world.member(1).key(2), world.member(1).missing_links()), (None, None));

    let share = world.member(2).missing_links().unwrap();
    assert_eq!(world.decide(2, share), COMMITTED);
    assert_eq!(world.member(1).key(2).unwrap(), world.member(2).key(2).unwrap());
    assert_eq!(world.member(FOUNDER).missing_links(), None);
}

#[test]
fn a_reset_cannot_drop_a_member() {
    let mut world = World::with(&[Editor, Editor]);
    let stale = world.update(2);
    reset(&mut world, 1, &[FOUNDER], &[]);
    assert_eq!(
        (world.member(2).status(), world.roster().access(world.id(2))),
        (Status::LockedOut, Access::Write)
    );
    let intents = [stale, world.ask(2, Action::Rejoin(world.package(2)))];
    assert_eq!(world.commit(FOUNDER, &intents), [Outcome::Refused(Reason::BadKeyUpdate), COMMITTED]);
}

#[test]
fn a_newcomer_with_an_unusable_welcome_rejoins() {
    let mut world = World::with(&[Editor]);
    let newcomer = world.new_user();
    let add = world.add(newcomer, Editor);
    let value = world.propose(1, &[add]).unwrap().with_unusable_welcome(&world.devices[1].identity).unwrap();
    world.choose(&value);
    assert_eq!(world.member(newcomer).status(), Status::LockedOut);
    let rejoins = [newcomer, 1].map(|who| world.ask(who, Action::Rejoin(world.package(who))));
    assert_eq!(world.commit(FOUNDER, &rejoins), [COMMITTED; 2]);
    assert_eq!(world.member(newcomer).key(0), world.member(FOUNDER).key(0));
}

#[test]
fn a_newcomer_whose_welcome_opens_to_another_state_still_follows_the_group() {
    let mut world = World::with(&[Editor]);
    let newcomer = world.new_user();
    let add = [world.add(newcomer, Editor)];
    let [value, other] = [(); 2].map(|()| world.propose(1, &add).unwrap());
    world.choose(&value.with_commit_of(&other, &world.devices[1].identity).unwrap());
    assert_eq!(world.member(newcomer).status(), Status::LockedOut);
    reset(&mut world, FOUNDER, &[1, newcomer], &[]);
    world.assert_keys_follow_seats();
}

#[test]
fn a_committer_escapes_neither_its_allowance_nor_the_newest_rules() {
    let mut world = World { epoch_length_s: 0, ..World::with(&[Viewer]) };
    for _ in 0..60 {
        let update = world.update(1);
        world.commit(1, &[update]);
    }
    let update = [world.update(1)];
    assert_eq!(world.propose(1, &update).err(), Some(Error::NothingToCommit));
    world.unix_s += 10;
    let value = world.propose(1, &update).unwrap();
    let refusal_of = |change: fn(&mut EpochHeader)| {
        let mut forged = value.clone();
        change(&mut forged.header);
        world.relay.validate(&forged.signed_again(&world.devices[1].identity)).err()
    };
    assert_eq!(refusal_of(|_| {}), None);
    assert_eq!(
        refusal_of(|header| header.unix_s -= 10),
        Some(Error::Invalid("a user changes the group too often"))
    );
    assert_eq!(
        refusal_of(|header| header.rules = 2),
        Some(Error::Invalid("the epoch goes back to older rules"))
    );
}
