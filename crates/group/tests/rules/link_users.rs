//! A removal ends every link that its user has used, and a leaver may use one that is still open.

use tessellate_group::Outcome::Refused;
use tessellate_group::Role::*;
use tessellate_group::*;

use crate::invites::{invite, join};
use crate::world::*;

fn lasting_link(world: &mut World) -> InviteLink {
    let (link, action) = InviteLink::create(world.group(), Viewer, None, &mut world.rng);
    let action = LinkTerms { uses: None, outlasts_leavers: true }.apply_to(action);
    assert_eq!(world.decide(FOUNDER, action), COMMITTED);
    link
}

fn links_left_by_removing(world: &mut World, who: Who) -> usize {
    assert_eq!(world.decide(FOUNDER, Action::RemoveUserKeepingLinks(world.user(who))), COMMITTED);
    world.roster().invites().count()
}

#[test]
fn a_removal_ends_a_link_whose_commit_has_seated_a_device_at_its_earlier_request() {
    let mut world = World::with(&[Editor]);
    let [used, _] = [(); 2].map(|()| invite(&mut world, FOUNDER, None));
    let (holder, phone) = (world.hold(used.seat()), world.link(1));
    let request = world.add_self(phone);
    assert_eq!(world.commit(holder, &[request]), [COMMITTED]);
    assert_eq!(links_left_by_removing(&mut world, phone), 1);
}

#[test]
fn a_removal_ends_the_links_of_a_user_who_has_since_revoked_a_device_or_left_and_come_back() {
    for has_left in [false, true] {
        let mut world = World::new(1);
        let [first, second, _] = [(); 3].map(|()| lasting_link(&mut world));
        let laptop = world.new_user();
        let phone = world.link(laptop);
        for (device, link) in [(laptop, first), (phone, second)] {
            assert_eq!(world.decide(device, join(&world, &link, device)), COMMITTED);
        }
        world.decide(laptop, if has_left { Action::Leave } else { Action::RemoveDevice(world.id(phone)) });
        let add = world.add(laptop, Editor);
        world.commit(FOUNDER, &[add]);
        assert_eq!(world.roster().invites().count(), 3);
        assert_eq!(links_left_by_removing(&mut world, laptop), 1);
    }
}

#[test]
fn a_leaver_joins_by_an_open_link_but_not_by_an_old_request_and_not_once_it_is_removed() {
    let mut world = World::new(1);
    let ([link, other], guest) = ([(); 2].map(|()| lasting_link(&mut world)), world.new_user());
    let old_request = world.ask(guest, join(&world, &link, guest));
    world.decide(guest, join(&world, &link, guest));
    assert_eq!(world.decide(guest, Action::Leave), COMMITTED);
    assert_eq!(world.commit(FOUNDER, &[old_request]), [Refused(Reason::Superseded)]);
    assert_eq!(world.decide(guest, join(&world, &link, guest)), COMMITTED);
    assert_eq!(links_left_by_removing(&mut world, guest), 1);
    assert_eq!(world.decide(guest, join(&world, &other, guest)), Refused(Reason::Superseded));
}
