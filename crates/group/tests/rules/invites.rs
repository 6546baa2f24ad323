//! Invite links.

use tessellate_group::Outcome::Refused;
use tessellate_group::Role::*;
use tessellate_group::*;
use tessellate_wire::epoch::LeafProof;

use crate::world::*;

pub fn invite(world: &mut World, maker: Who, expires_unix_s: Option<u64>) -> InviteLink {
    let (link, action) = InviteLink::create(world.group(), Viewer, expires_unix_s, &mut world.rng);
    assert_eq!(world.decide(maker, action), COMMITTED);
    link.to_string().parse().unwrap()
}

pub fn join(world: &World, link: &InviteLink, who: Who) -> Action {
    Action::Join {
        pass: LeafProof::new(&link.seat().0.key, link.group, world.id(who)),
        package: world.package(who),
    }
}

#[test]
fn a_link_works_again_and_again_with_nobody_else_online() {
    let mut world = World::with(&[Editor]);
    let link = invite(&mut world, FOUNDER, None);
    for _ in 0..2 {
        let update = world.update(1);
        world.commit(FOUNDER, &[update]);
        let (guest, seat) = (world.new_user(), world.hold(link.seat()));
        let intent = world.ask(guest, join(&world, &link, guest));
        assert!(world.roster().admits(&intent));
        assert_eq!(world.commit(seat, &[intent]), [COMMITTED]);
        assert_eq!(world.roster().access(world.id(guest)), Access::Read);
        assert_eq!(world.member(guest).key(0), world.member(FOUNDER).key(0));
    }
}

#[test]
fn a_relay_cannot_reuse_or_forge_a_pass() {
    let mut world = World::new(1);
    let link = invite(&mut world, FOUNDER, None);
    let (guest, relay) = (world.new_user(), world.new_user());
    let Action::Join { pass, .. } = join(&world, &link, guest) else { panic!("not a join") };
    let forged = InviteLink::create(world.group(), Admin, None, &mut world.rng).0;
    for action in [Action::Join { pass, package: world.package(relay) }, join(&world, &forged, relay)] {
        assert_eq!(world.decide(relay, action), Refused(Reason::BadInvite));
    }
}

#[test]
fn a_link_stops_working_when_it_expires_or_is_revoked() {
    let mut world = World { epoch_length_s: 0, ..World::new(1) };
    let expiry = world.unix_s + 60;
    let (expiring, revoked) = (invite(&mut world, FOUNDER, Some(expiry)), invite(&mut world, FOUNDER, None));
    let (guest, holder) = (world.new_user(), world.hold(revoked.seat()));
    assert_eq!(world.decide(FOUNDER, Action::RevokeInvite(revoked.id())), COMMITTED);
    assert_eq!(world.member(holder).status(), Status::Removed);
    assert_eq!(world.decide(guest, join(&world, &revoked, guest)), Refused(Reason::BadInvite));
    world.unix_s = expiry;
    assert_eq!(world.decide(guest, join(&world, &expiring, guest)), Refused(Reason::ExpiredInvite));
    assert_eq!(world.roster().seats().count(), 1);
}

#[test]
fn a_removed_user_keeps_no_link_that_lets_it_back() {
    let mut world = World::with(&[Admin, Admin]);
    let [made, of_demoted, used, seen] =
        [1, 2, FOUNDER, FOUNDER].map(|maker| invite(&mut world, maker, None));
    let guest = world.new_user();
    assert_eq!(world.decide(guest, join(&world, &used, guest)), COMMITTED);
    let demotion = Action::SetRole { user: world.user(2), role: Editor };
    let [first, second] = [1, guest].map(|who| Action::RemoveUserKeepingLinks(world.user(who)));
    let intents = [first, second, demotion].map(|action| world.ask(FOUNDER, action));
    world.commit(FOUNDER, &intents);

    for link in [made, of_demoted, used] {
        assert!(world.roster().seat(link.id()).is_none());
    }
    assert_eq!(world.decide(guest, join(&world, &seen, guest)), Refused(Reason::Superseded));
}

#[test]
fn whoever_loses_a_seat_derives_no_later_key_from_a_link_that_it_saw() {
    for way in 0..3 {
        let mut world = World::with(&[Editor]);
        let link = invite(&mut world, FOUNDER, None);
        let seen = world.hold(link.seat());
        let loss = match way {
            0 => world.remove(FOUNDER, 1),
            1 => world.ask(1, Action::Leave),
            _ => world.ask(FOUNDER, Action::RemoveDevice(world.id(1))),
        };
        let value = world.propose(FOUNDER, &[loss]).unwrap();
        assert_eq!(world.choose(&value).ended_links, [link.id()]);
        assert_eq!(world.member(seen).key(world.roster().epoch()), None);
    }
}
