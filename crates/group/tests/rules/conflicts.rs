//! Roles, races and replays.

use tessellate_group::Outcome::Refused;
use tessellate_group::Role::*;
use tessellate_group::*;

use crate::world::*;

#[test]
fn only_admins_change_membership() {
    let mut world = World::with(&[Editor, Viewer]);
    let outsider = world.new_user();
    let add = world.add(outsider, Viewer).action().clone();
    let invite = InviteLink::create(world.group(), Viewer, None, &mut world.rng).1;
    let promote = Action::SetRole { user: world.user(1), role: Admin };
    let removals = [Action::RemoveUser(world.user(2)), Action::RemoveDevice(world.id(2)), Action::Delete];
    for action in [add, invite, promote].into_iter().chain(removals) {
        assert_eq!(world.decide(1, action.clone()), Refused(Reason::NotAllowed));
        let intent = world.ask(outsider, action.clone());
        assert!(!world.roster().admits(&intent));
        assert_eq!(world.decide(outsider, action), Refused(Reason::NotMember));
    }
}

#[test]
fn editors_set_a_title_that_newcomers_can_read_and_relays_cannot() {
    let mut world = World::with(&[Editor, Viewer]);
    let action = world.with_member(1, |member, rng| member.set_title("Roadmap", rng)).unwrap();
    assert_eq!(world.decide(2, action.clone()), Refused(Reason::NotAllowed));
    assert_eq!(world.decide(1, action), COMMITTED);
    let newcomer = world.new_user();
    let add = world.add(newcomer, Viewer);
    world.commit(1, &[add]);
    assert_eq!(world.member(newcomer).title().unwrap(), "Roadmap");
    assert!(!world.relay.to_bytes().windows(7).any(|bytes| bytes == b"Roadmap"));
}

#[test]
fn each_conflict_in_a_batch_has_one_outcome() {
    let mut world = World::with(&[Admin, Admin, Editor, Editor]);
    let newcomer = world.new_user();
    let (intents, outcomes): (Vec<_>, Vec<_>) = [
        (world.add(newcomer, Editor), COMMITTED),
        (world.add(newcomer, Admin), Refused(Reason::AlreadyMember)),
        (world.remove(1, 2), COMMITTED),
        (world.remove(2, 1), Refused(Reason::NotMember)),
        (world.update(3), COMMITTED),
        (world.remove(1, 3), COMMITTED),
        (world.update(3), Refused(Reason::NotMember)),
        (world.remove(1, 3), Refused(Reason::UnknownTarget)),
        (world.update(4), COMMITTED),
        (world.update(4), COMMITTED),
    ]
    .into_iter()
    .unzip();
    assert_eq!(world.commit(FOUNDER, &intents), outcomes);
    assert_eq!(world.roster().role(world.user(newcomer)), Some(Editor));
}

#[test]
fn the_last_admin_stays() {
    let mut world = World::with(&[Editor]);
    let demote = Action::SetRole { user: world.user(FOUNDER), role: Editor };
    assert_eq!(world.decide(FOUNDER, Action::Leave), Refused(Reason::LastAdmin));
    assert_eq!(world.decide(FOUNDER, demote), Refused(Reason::LastAdmin));
    assert_eq!(world.decide(FOUNDER, Action::SetRole { user: world.user(1), role: Admin }), COMMITTED);

    let leaves = [world.ask(FOUNDER, Action::Leave), world.ask(1, Action::Leave)];
    assert!(world.roster().would_unseat(&leaves[0], world.id(FOUNDER)));
    assert_eq!(world.propose(FOUNDER, &leaves[..1]), Err(Error::NothingToCommit));
    assert_eq!(world.commit(1, &leaves), [COMMITTED, Refused(Reason::LastAdmin)]);
}

#[test]
fn an_old_add_cannot_undo_a_removal() {
    let mut world = World::with(&[Editor]);
    let who = world.new_user();
    let (first, from_minority) = (world.add(who, Editor), world.add(who, Editor));
    assert_eq!(world.commit(FOUNDER, &[first.clone(), first.clone()]), [COMMITTED]);
    world.decide(FOUNDER, Action::RemoveUser(world.user(who)));
    let again = world.add(who, Editor);
    assert_eq!(world.commit(FOUNDER, &[again]), [COMMITTED]);
    world.decide(FOUNDER, Action::RemoveUser(world.user(who)));

    assert_eq!(world.roster().progress(&first), Progress::Decided(COMMITTED));
    assert_eq!(world.commit(1, &[first.clone(), from_minority]), [Refused(Reason::Superseded)]);
    for _ in 0..INTENT_WINDOW_EPOCHS {
        assert_eq!(world.propose(FOUNDER, std::slice::from_ref(&first)), Err(Error::NothingToCommit));
        world.decide(FOUNDER, Action::SetRole { user: world.user(1), role: Editor });
    }
    assert_eq!(world.roster().progress(&first), Progress::Expired);
}

#[test]
fn a_newcomer_knows_when_each_device_could_write() {
    let mut world = World::with(&[Editor]);
    for role in [Editor, Viewer, Admin] {
        world.decide(FOUNDER, Action::SetRole { user: world.user(1), role });
    }
    assert_eq!(world.roster().last_revocation(), 3);
    world.decide(FOUNDER, Action::RemoveUser(world.user(1)));
    let newcomer = world.new_user();
    let add = world.add(newcomer, Editor);
    world.commit(FOUNDER, &[add]);

    use WriteRight::*;
    let roster = world.member(newcomer).roster();
    let rights = |who| (0..=6).map(|epoch| roster.write_right(world.id(who), epoch)).collect::<Vec<_>>();
    assert_eq!(rights(1), [Never, LostIn(3), LostIn(3), Never, LostIn(5), Never, Never]);
    assert_eq!(rights(newcomer), [Never, Never, Never, Never, Never, Never, Held]);
    assert_eq!(roster.user_of(world.id(1)), Some(world.user(1)));
}

#[test]
fn nothing_follows_deletion() {
    let mut world = World::with(&[Editor]);
    let intents = [world.ask(FOUNDER, Action::Delete), world.update(1)];
    assert_eq!(world.commit(FOUNDER, &intents), [COMMITTED, Refused(Reason::Deleted)]);
    assert_eq!(world.member(1).status(), Status::Removed);
    let late = world.ask(FOUNDER, Action::Leave);
    assert!(!world.roster().admits(&late));
    assert_eq!(world.propose(FOUNDER, &[late]), Err(Error::NotMember));
}
