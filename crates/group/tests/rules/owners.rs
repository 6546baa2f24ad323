//! A group's owner, and the deletion that it can take back.

use tessellate_group::Outcome::Refused;
use tessellate_group::Role::*;
use tessellate_group::*;

use crate::invites::{invite, join};
use crate::world::*;

const OWNER: Who = 1;
const EDITOR: Who = 2;

fn owned() -> World {
    let mut world = World::with(&[Viewer, Editor]);
    assert_eq!(world.decide(FOUNDER, Action::SetOwner(world.user(OWNER))), COMMITTED);
    assert_eq!(world.roster().access(world.id(OWNER)), Access::Write);
    world
}

fn by_owner(world: &mut World, action: Action) -> Outcome {
    let intent = world.ask(OWNER, action);
    world.commit(OWNER, &[intent]).remove(0)
}

#[test]
fn no_admin_unmakes_the_owner() {
    let mut world = owned();
    let owner = world.user(OWNER);
    for action in [
        Action::RemoveUser(owner),
        Action::RemoveUserKeepingLinks(owner),
        Action::RemoveDevice(world.id(OWNER)),
        Action::SetRole { user: owner, role: Editor },
    ] {
        assert_eq!(world.decide(FOUNDER, action), Refused(Reason::Owner));
    }
    assert_eq!(world.decide(FOUNDER, Action::SetOwner(world.user(FOUNDER))), Refused(Reason::NotOwner));
    assert_eq!(world.decide(EDITOR, Action::SetOwner(world.user(EDITOR))), Refused(Reason::NotAllowed));
    assert_eq!((world.roster().owner(), world.roster().role(owner)), (Some(owner), Some(Admin)));
}

#[test]
fn only_the_owner_leaves_a_group_with_no_other_admin() {
    let mut world = owned();
    let founder = world.user(FOUNDER);
    assert_eq!(world.decide(FOUNDER, Action::Leave), Refused(Reason::LastAdmin));
    assert_eq!(by_owner(&mut world, Action::RemoveUser(founder)), COMMITTED);
    assert_eq!(by_owner(&mut world, Action::Leave), Refused(Reason::LastAdmin));
}

#[test]
fn an_owner_passes_the_group_on_or_leaves_it_without_one() {
    let mut world = owned();
    let stale = world.ask(OWNER, Action::SetOwner(world.user(FOUNDER)));
    assert_eq!(world.decide(OWNER, Action::SetOwner(world.user(EDITOR))), COMMITTED);
    assert_eq!(world.roster().role(world.user(OWNER)), Some(Admin));
    assert_eq!(world.decide(EDITOR, Action::Leave), COMMITTED);
    assert_eq!(world.roster().owner(), None);
    assert_eq!(world.commit(FOUNDER, &[stale]), [Refused(Reason::Superseded)]);
    assert_eq!(world.decide(FOUNDER, Action::Delete), COMMITTED);
    assert!(world.roster().is_deleted());
}

#[test]
fn a_kept_group_changes_only_at_its_owners_will() {
    let mut world = owned();
    let (link, guest, editor) = (invite(&mut world, FOUNDER, None), world.new_user(), world.user(EDITOR));
    let second_deletion = world.ask(FOUNDER, Action::Delete);
    assert_eq!(world.decide(FOUNDER, Action::Delete), COMMITTED);
    assert!([FOUNDER, OWNER, EDITOR].iter().all(|who| world.roster().access(world.id(*who)) == Access::Read));
    for action in [Action::RemoveUser(editor), Action::Delete, Action::SetRole { user: editor, role: Viewer }]
    {
        assert_eq!(world.decide(FOUNDER, action), Refused(Reason::Deleted));
    }
    assert_eq!(world.decide(guest, join(&world, &link, guest)), Refused(Reason::Deleted));
    assert_eq!(world.decide(OWNER, Action::Leave), Refused(Reason::Deleted));
    assert_eq!(world.decide(FOUNDER, Action::Undelete), Refused(Reason::NotOwner));

    assert_eq!(by_owner(&mut world, Action::Undelete), COMMITTED);
    assert_eq!(world.roster().access(world.id(EDITOR)), Access::Write);
    assert_eq!(world.commit(FOUNDER, &[second_deletion]), [Refused(Reason::Superseded)]);
    assert_eq!(by_owner(&mut world, Action::Undelete), Refused(Reason::NotDeleted));
    assert_eq!(world.decide(guest, join(&world, &link, guest)), COMMITTED);
}

#[test]
fn no_epoch_follows_thirty_days_after_the_deletion() {
    let mut world = owned();
    let deleted_at = world.unix_s;
    world.decide(FOUNDER, Action::Delete);
    let undelete = [world.ask(OWNER, Action::Undelete)];
    world.unix_s = deleted_at + DELETED_KEPT_S + 1;
    assert!(world.propose(OWNER, &undelete).is_err());
    world.unix_s -= 1;
    assert_eq!(world.commit(OWNER, &undelete), [COMMITTED]);
}

#[test]
fn older_rules_hold_no_intent_about_an_owner() {
    let mut world = World::under(5, 1);
    let intent = world.ask(FOUNDER, Action::SetOwner(world.user(FOUNDER)));
    assert!(!world.roster().admits(&intent));
    let rotation = world.update(FOUNDER);
    assert_eq!(world.commit(FOUNDER, &[intent, rotation]), [COMMITTED]);
    assert_eq!(world.roster().owner(), None);
}
