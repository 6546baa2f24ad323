//! Invite links.

use tessellate_device::membership::{Change, ChangeId, InviteLink, LinkTerms, Role};
use tessellate_group::Reason;
use tessellate_sim::{Dev, World, ms};
use tessellate_wire::{GroupId, RelayId};

use crate::devices::revoke;
use crate::revoking::linked;
use crate::support::{DAY_S, Membership, refused, seconds};

/// Good for a day.
pub fn invite(world: &mut World, admin: Dev, group: GroupId, role: Role) -> InviteLink {
    invite_for(world, admin, group, role, 1)
}

pub fn invite_for(world: &mut World, admin: Dev, group: GroupId, role: Role, days: u64) -> InviteLink {
    let (link, change) = ask_for_link(world, admin, group, role, days);
    world.await_outcome(admin, change).unwrap();
    link
}

pub fn ask_for_link(
    world: &mut World,
    admin: Dev,
    group: GroupId,
    role: Role,
    days: u64,
) -> (InviteLink, ChangeId) {
    let valid_for = seconds(days * DAY_S as u64);
    let made = world.act(admin, |core| {
        core.with_membership(|membership, host| membership.create_invite(host, group, role, valid_for))
    });
    made.unwrap()
}

pub fn accept(world: &mut World, device: Dev, link: &InviteLink) -> ChangeId {
    world
        .act(device, |core| core.with_membership(|membership, host| membership.accept_invite(host, link)))
        .unwrap()
}

fn invite_on(world: &mut World, admin: Dev, group: GroupId, terms: LinkTerms) -> InviteLink {
    let (link, change) = (world.act(admin, |core| {
        core.with_membership(|groups, host| {
            groups.create_invite_with(host, group, Role::Editor, seconds(3600), terms)
        })
    }))
    .unwrap();
    world.await_outcome(admin, change).unwrap();
    link
}

const LASTING: LinkTerms = LinkTerms { uses: None, outlasts_leavers: true };

#[test]
fn a_viewer_that_leaves_ends_no_link() {
    let mut world = World::new(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Viewer });
    world.run_until("Bob has joined", |world| world.is_member(bob, group));
    let link = invite_on(&mut world, ann, group, LASTING);
    world.commit(bob, group, Change::Leave);
    let joined = accept(&mut world, cat, &link);
    assert!(world.await_outcome(cat, joined).is_ok(), "the link has ended");
}

#[test]
fn a_link_outlasts_its_own_users_leaving_and_no_removal() {
    let mut world = World::new(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[cat]);
    let [lasting, plain] =
        [LASTING, LinkTerms::default()].map(|terms| invite_on(&mut world, ann, group, terms));
    let joined = accept(&mut world, bob, &lasting);
    world.await_outcome(bob, joined).unwrap();
    assert_eq!(world.commit(bob, group, Change::Leave).ended_invites, [plain.id()]);
    assert_eq!(world.commit(ann, group, world.removing(cat)).ended_invites, [lasting.id()]);
}

#[test]
fn a_removal_ends_the_link_that_its_user_joined_by_with_a_device_that_is_gone() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    let link = invite_on(&mut world, ann, group, LASTING);
    let joined = accept(&mut world, bob, &link);
    world.await_outcome(bob, joined).unwrap();
    let phone = crate::revoking::linked(&mut world, bob);
    crate::revoking::lose(&mut world, phone, bob);
    let removal = world.commit(ann, group, Change::RemoveKeepingLinks { user: world.user(phone) });
    assert_eq!(removal.ended_invites, [link.id()]);
}

#[test]
fn a_link_admits_no_more_users_than_its_limit_however_they_race() {
    for seed in 1..5 {
        let mut world = World::new(seed);
        let ([ann], holders) = (world.add_users(), world.add_many(5));
        let group = world.group_of(ann, &[]);
        let link = invite_on(&mut world, ann, group, LinkTerms { uses: Some(2), ..LinkTerms::default() });
        if seed % 2 == 0 {
            world.kill(ann);
        }
        let joins: Vec<_> =
            holders.iter().map(|holder| (*holder, accept(&mut world, *holder, &link))).collect();
        let joined = joins.into_iter().filter(|(holder, join)| world.await_outcome(*holder, *join).is_ok());
        let members: Vec<_> = joined.map(|(holder, _)| holder).collect();
        assert_eq!(members.len(), 2);
        world.restart(ann);
        world.assert_members(group, &[ann, members[0], members[1]]);
        assert_eq!(
            world.act(ann, |core| core.with_membership(|groups, host| groups.invites(host, group))),
            []
        );
        world.settle();
    }
}

#[test]
fn a_link_admits_several_holders_at_once_with_nobody_online() {
    let mut world = World::new(1);
    let [ann, bob, cat, dan] = world.add_users();
    let phone = world.link_device(bob);
    let group = world.group_of(ann, &[]);
    let link = invite(&mut world, ann, group, Role::Viewer);
    world.commit(ann, group, Change::Rotate);
    world.save(ann, group, "hello");
    world.kill(ann);

    for (holder, change) in [bob, cat, dan].map(|holder| (holder, accept(&mut world, holder, &link))) {
        world.await_outcome(holder, change).unwrap();
        world.await_key(holder, group, "hello");
        assert_eq!(world.group(holder, group).unwrap().role, Some(Role::Viewer));
    }
    world.start(ann);
    world.assert_members(group, &[ann, bob, phone, cat, dan]);
    world.settle();
}

#[test]
fn a_holder_that_loses_power_at_any_moment_still_joins() {
    for moment in (40..1200).step_by(110) {
        let mut world = World::new(moment);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[]);
        let link = invite(&mut world, ann, group, Role::Editor);
        world.run_for(seconds(2));
        world.kill(ann);
        let change = accept(&mut world, bob, &link);
        world.run_for(ms(moment));
        world.power_off(bob);
        world.start(bob);
        world.await_outcome(bob, change).unwrap();
        world.start(ann);
        world.assert_members(group, &[ann, bob]);
        world.settle();
    }
}

#[test]
fn a_revoked_or_expired_link_admits_nobody() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    let [revoked, expired] = [(); 2].map(|()| invite(&mut world, ann, group, Role::Editor));
    world.commit(ann, group, Change::RevokeInvite { invite: revoked.id() });
    world.run_for(seconds(1));
    let change = accept(&mut world, bob, &revoked);
    assert_eq!(world.await_outcome(bob, change), refused(Reason::BadInvite));

    // The holder's own clock does not count.
    let others = world.places().into_iter().filter(|place| *place != bob.into());
    others.for_each(|place| world.jump_clock(place, 2 * DAY_S, seconds(0)));
    let change = accept(&mut world, bob, &expired);
    assert!(world.await_outcome(bob, change).is_err());
    world.assert_members(group, &[ann]);
    assert_eq!(world.group(bob, group), None);
}

#[test]
fn a_link_does_not_bring_back_a_removed_user() {
    for knows_of_removal in [true, false] {
        let mut world = World::new(1);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        let link = invite(&mut world, ann, group, Role::Editor);
        let needless = accept(&mut world, bob, &link);
        world.await_outcome(bob, needless).unwrap();
        world.kill(bob);
        world.commit(ann, group, Change::RemoveKeepingLinks { user: world.user(bob) });
        world.start(bob);
        if knows_of_removal {
            world.run_until("it hears of its removal", |world| !world.is_member(bob, group));
        }
        let change = accept(&mut world, bob, &link);
        let why = world.await_outcome(bob, change).unwrap_err();
        assert!(why.code() == Reason::Superseded.into() && why.0.contains("needs a new one"), "{why}");
        world.assert_members(group, &[ann]);
    }
}

/// All holders commit as the link's seat, and each gives up its turn once it is in.
#[test]
fn a_holder_does_not_wait_because_the_last_one_gave_up_its_turn() {
    let [soon, later] = [ms(500), seconds(10)].map(|gap| {
        let mut world = World::new(1);
        let [ann, bob, cat] = world.add_users();
        let group = world.group_of(ann, &[]);
        let link = invite(&mut world, ann, group, Role::Viewer);
        world.kill(ann);
        [bob, cat].into_iter().for_each(|holder| world.prefer_relay(holder, RelayId::ALL[0]));
        world.run_for(seconds(10));

        let [_, second] = [bob, cat].map(|holder| {
            let (began, change) = (world.now(), accept(&mut world, holder, &link));
            world.await_outcome(holder, change).unwrap();
            let took = world.now() - began;
            world.kill(holder);
            world.run_for(gap);
            took
        });
        second
    });
    assert!(soon < later + ms(300), "{soon:?} after half a second, and {later:?} after ten");
}

#[test]
fn a_revoked_devices_join_by_a_link_ends_whether_or_not_it_knew_and_a_member_is_online() {
    for (is_aware, is_member_online) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut world = World::new(1);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[]);
        let link = invite(&mut world, ann, group, Role::Editor);
        let lost = linked(&mut world, bob);
        if !is_aware {
            world.deafen(lost);
        }
        let change = revoke(&mut world, bob, lost);
        world.await_outcome(bob, change).unwrap();
        if !is_member_online {
            world.kill(ann);
        }
        let joining = accept(&mut world, lost, &link);
        assert_eq!(world.await_outcome(lost, joining), refused(Reason::Revoked));
    }
}
