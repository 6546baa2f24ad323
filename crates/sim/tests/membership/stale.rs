//! Changes that waited offline or in a backup. None undoes a later one, and each takes effect once.

use tessellate_device::membership::{Change, Role};
use tessellate_group::{INTENT_WINDOW_EPOCHS, Reason};
use tessellate_sim::{Dev, Fate, Message, World};
use tessellate_wire::device::{Request, ToRelay};
use tessellate_wire::{GroupId, Topic};

use crate::invites::{accept, ask_for_link, invite};
use crate::support::{Membership, refused, seconds};

/// Two admins, an editor and an outsider. The first admin is offline.
fn with_an_absent_admin() -> (World, [Dev; 4], GroupId) {
    let mut world = World::new(1);
    let [ann, bob, cat, dan] = world.add_users();
    let group = world.group_of(bob, &[ann, cat]);
    world.promote(bob, group, ann);
    world.isolate(ann);
    world.run_for(seconds(20));
    (world, [ann, bob, cat, dan], group)
}

fn rename(title: &str) -> Change {
    Change::SetTitle { title: title.into() }
}

#[test]
fn no_kind_of_change_undoes_a_later_one() {
    for case in 0..6 {
        let (mut world, [ann, bob, cat, dan], group) = with_an_absent_admin();
        let set_role = |role| Change::SetRole { user: world.user(cat), role };
        let (stale, later) = match case {
            0 => (world.adding(&[dan]), vec![world.adding(&[dan]), world.removing(dan)]),
            1 => (world.removing(cat), vec![world.removing(cat), world.adding(&[cat])]),
            2 => (set_role(Role::Admin), vec![set_role(Role::Viewer)]),
            3 => (set_role(Role::Admin), vec![world.removing(cat), world.adding(&[cat])]),
            4 => (rename("old"), vec![rename("new")]),
            _ => (Change::Delete, vec![world.adding(&[dan])]),
        };
        // The second waits unsigned behind the first.
        let stale = [(); 2].map(|()| world.change(ann, group, stale.clone()));
        later.into_iter().for_each(|change| _ = world.commit(bob, group, change));
        let state =
            |world: &mut World| (world.roster(bob, group), world.group(bob, group).unwrap().title.clone());
        let before = state(&mut world);
        world.heal();
        for change in stale {
            assert_eq!(world.await_outcome(ann, change), refused(Reason::Superseded), "case {case}");
        }
        world.settle();
        assert_eq!(state(&mut world), before, "case {case}");
    }
}

#[test]
fn a_change_outlasts_any_number_of_epochs_unless_one_supersedes_it() {
    let (mut world, [ann, bob, cat, dan], group) = with_an_absent_admin();
    let [title, add, removal] = [rename("old"), world.adding(&[dan]), world.removing(cat)]
        .map(|change| world.change(ann, group, change));
    for change in [rename("new"), world.adding(&[dan]), world.removing(dan)] {
        world.commit(bob, group, change);
    }
    (0..INTENT_WINDOW_EPOCHS + 5).for_each(|_| _ = world.commit(bob, group, Change::Rotate));
    world.heal();
    world.await_outcome(ann, removal).unwrap();
    for change in [title, add] {
        assert_eq!(world.await_outcome(ann, change), refused(Reason::Superseded));
    }
    world.assert_members(group, &[ann, bob]);
}

#[test]
fn a_restored_backup_repeats_nothing_and_learns_each_outcome() {
    let (mut world, [ann, bob, cat, dan], group) = with_an_absent_admin();
    let changes = [world.adding(&[dan]), rename("first"), rename("second"), world.adding(&[cat])];
    let mut changes = changes.map(|change| world.change(ann, group, change)).to_vec();
    let (link, made) = ask_for_link(&mut world, ann, group, Role::Editor, 1);
    changes.push(made);
    world.run_for(seconds(1));
    let backup = world.copy_device(ann);
    world.kill(backup);
    world.heal();
    let outcomes: Vec<_> = changes.iter().map(|change| world.await_outcome(ann, *change)).collect();
    assert_eq!(outcomes.iter().map(Result::is_ok).collect::<Vec<_>>(), [true, true, true, false, true]);
    let revocation = Change::RevokeInvite { invite: link.id() };
    for change in [revocation, world.removing(dan), world.removing(cat), rename("third")] {
        world.commit(ann, group, change);
    }
    world.destroy(ann);

    world.start(backup);
    let again: Vec<_> = changes.iter().map(|change| world.await_outcome(backup, *change)).collect();
    assert_eq!(again, outcomes);
    world.settle();
    world.assert_members(group, &[backup, bob]);
    assert_eq!(world.group(bob, group).unwrap().title, "third");
    assert_eq!(world.act(bob, |core| core.with_membership(|groups, host| groups.invites(host, group))), []);
}

#[test]
fn an_intent_that_a_relay_held_back_dies_with_its_authors_role() {
    let mut world = World::new(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(bob, &[ann, cat]);
    world.promote(bob, group, ann);
    world.tamper(move |packet| match packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit { topic: Topic::Intents(_), .. }))
            if packet.from == ann.into() =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    let removal = world.change(ann, group, world.removing(cat));
    world.run_for(seconds(1));
    world.kill(ann);
    for role in [Role::Viewer, Role::Admin] {
        world.commit(bob, group, Change::SetRole { user: world.user(ann), role });
    }
    world.stop_tampering();
    world.start(ann);
    assert_eq!(world.await_outcome(ann, removal), refused(Reason::Superseded));
}

#[test]
fn a_removal_ends_the_links_asked_before_it_and_names_those_that_were_open() {
    let (mut world, [ann, bob, cat, dan], group) = with_an_absent_admin();
    let (_, stale) = ask_for_link(&mut world, ann, group, Role::Editor, 1);
    let open = invite(&mut world, bob, group, Role::Viewer);
    let removal = world.change(bob, group, world.removing(cat));
    let (later, made) = ask_for_link(&mut world, bob, group, Role::Editor, 1);
    assert_eq!(world.await_outcome(bob, removal).unwrap().ended_invites, [open.id()]);
    world.await_outcome(bob, made).unwrap();
    world.heal();
    assert_eq!(world.await_outcome(ann, stale), refused(Reason::Superseded));
    for (link, works) in [(open, false), (later, true)] {
        let join = accept(&mut world, dan, &link);
        assert_eq!(world.await_outcome(dan, join).is_ok(), works);
    }
    world.settle();
}
