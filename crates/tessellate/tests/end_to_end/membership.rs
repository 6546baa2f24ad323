//! Changes to a group: many at once, in conflict, by role and by link.

use std::pin::pin;

use futures_util::FutureExt;
use futures_util::future::join_all;
use serde_json::json;
use tessellate_sdk::{
    Client, Enrolment, Error, Event, MembershipEvent, MemoryStorage, RelayId, Role, UserId,
};

use crate::harness::{Home, Relays, contents, eventually, new_user, set, soon, team};

#[test]
fn roles_decide_who_edits_and_who_manages() {
    let relays = Relays::start();
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| relays.user(name));
    let group = alice.group_with(&[]);
    alice.ok(&["group", "add", &group, &bob.user, "--role", "viewer"]);
    alice.set(&group, "a", "1");
    assert_eq!(bob.board(&group), json!({ "a": "1" }));
    bob.refused(&["board", "set", &group, "b", "2"], "not write");
    bob.ok(&["group", "rotate", &group]);

    alice.ok(&["group", "role", &group, &bob.user, "editor"]);
    bob.set(&group, "b", "2");
    bob.refused(&["group", "remove", &group, &alice.user], "does not allow");
    bob.refused(&["group", "role", &group, &bob.user, "admin"], "does not allow");
    bob.refused(&["group", "delete", &group], "does not allow");

    alice.ok(&["group", "role", &group, &bob.user, "admin"]);
    bob.ok(&["group", "add", &group, &carol.user]);
    bob.ok(&["group", "role", &group, &alice.user, "viewer"]);
    alice.refused(&["board", "set", &group, "a", "3"], "not write");
    assert_eq!(carol.board(&group), json!({ "a": "1", "b": "2" }));
    assert_eq!(
        carol.status(&group)["roles"],
        json!({ alice.user: "viewer", bob.user: "admin", &carol.user: "editor" })
    );
}

#[test]
fn groups_are_listed_renamed_left_and_deleted() {
    let relays = Relays::start();
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| relays.user(name));
    let group = alice.ok(&["group", "create", "--title", "Plans"]);
    alice.ok(&["group", "add", &group, &bob.user, &carol.user]);
    assert_eq!(bob.json(&["group", "list"]), json!([{ "group": group, "role": "editor", "title": "Plans" }]));
    alice.ok(&["group", "rename", &group, "New <b>plans</b>"]);
    assert_eq!(bob.ok(&["group", "list"]), format!("{group}\teditor\tNew <b>plans</b>"));

    // A device cannot make the keys that shut it out, so leaving waits for another member.
    eventually(|| {
        let leaving = bob.run(&["group", "leave", &group, "--timeout", "2"]);
        assert_eq!(leaving.code, Some(3), "{leaving:?}");
        alice.status(&group)["members"].as_array().unwrap().len() == 2
    });
    assert_eq!(bob.json(&["group", "list"]), json!([]));
    alice.assert_members(&group, &[&alice, &carol]);

    alice.ok(&["group", "delete", &group]);
    for home in [&alice, &carol] {
        home.refused(&["board", "set", &group, "a", "1"], "not a member");
        assert_eq!(home.json(&["group", "list"]), json!([]));
    }
}

#[test]
fn a_link_admits_its_holders_with_nobody_online_until_it_is_revoked() {
    let relays = Relays::start();
    let [alice, bob, carol, dave] = ["alice", "bob", "carol", "dave"].map(|name| relays.user(name));
    let group = alice.group_with(&[]);
    alice.set(&group, "a", "1");
    let link = alice.ok(&["invite", "create", &group, "--role", "viewer"]);
    alice.ok(&["group", "rotate", &group]);
    for guest in [&bob, &carol] {
        assert_eq!(guest.ok(&["invite", "join", &link]), group);
        assert_eq!(guest.board(&group), json!({ "a": "1" }));
        guest.refused(&["board", "set", &group, "b", "2"], "not write");
    }

    let invites = alice.json(&["invite", "list", &group]);
    assert_eq!(invites[0]["role"], "viewer");
    alice.ok(&["invite", "revoke", &group, invites[0]["invite"].as_str().unwrap()]);
    dave.refused(&["invite", "join", &link], "revoked");
    assert_eq!(alice.json(&["invite", "list", &group]), json!([]));
    alice.assert_members(&group, &[&alice, &bob, &carol]);
}

#[test]
fn a_link_keeps_to_its_terms() {
    let relays = Relays::start();
    let [alice, bob, carol, dave] = ["alice", "bob", "carol", "dave"].map(|name| relays.user(name));
    let group = alice.group_with(&[]);
    alice.refused(&["invite", "create", &group, "--max-uses", "0"], "at least one use");
    let link = alice.ok(&["invite", "create", &group, "--max-uses", "2", "--outlast-leavers"]);
    bob.ok(&["invite", "join", &link]);
    let invites = alice.json(&["invite", "list", &group]);
    assert_eq!((&invites[0]["uses_left"], &invites[0]["outlasts_leavers"]), (&json!(1), &json!(true)));
    carol.ok(&["invite", "join", &link]);
    dave.refused(&["invite", "join", &link], "used as often");
    alice.assert_members(&group, &[&alice, &bob, &carol]);
}

#[test]
fn a_link_expires_and_does_not_bring_back_a_removed_user() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[]);
    let brief = alice.ok(&["invite", "create", &group, "--valid-for", "1"]);
    std::thread::sleep(std::time::Duration::from_secs(2));
    bob.refused(&["invite", "join", &brief], "expired");

    let link = alice.ok(&["invite", "create", &group]);
    bob.ok(&["invite", "join", &link]);
    alice.ok(&["group", "remove", &group, &bob.user]);
    bob.refused(&["invite", "join", &link], "revoked");
    alice.assert_members(&group, &[&alice]);
}

#[test]
fn a_user_removed_and_added_again_while_away_is_a_member_at_the_first_command() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.set(&group, "a", "before");
    alice.ok(&["group", "remove", &group, &bob.user]);
    alice.ok(&["group", "add", &group, &bob.user]);
    bob.set(&group, "a", "after");
    assert_eq!(alice.board(&group), json!({ "a": "after" }));
}

#[test]
fn a_user_added_to_twenty_groups_while_offline_ends_up_in_all() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let groups: Vec<_> = (0..20).map(|_| alice.group_with(&[&bob])).collect();
    groups.iter().for_each(|group| alice.set(group, "id", group));
    assert_eq!(bob.json(&["group", "list"]).as_array().unwrap().len(), 20);
    groups.iter().for_each(|group| assert_eq!(bob.board(group), json!({ "id": group })));
}

#[test]
fn an_add_does_not_claim_a_member_that_it_left_as_it_was() {
    let relays = Relays::start();
    let [alice, bob, carol, dave] = ["alice", "bob", "carol", "dave"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob]);
    let as_admins = ["group", "add", &group, &bob.user, &carol.user, "--role", "admin"];
    alice.refused(&as_admins, &format!("{} was left out", bob.user));

    let again = alice.run(&["group", "add", &group, &bob.user, &dave.user]);
    assert!(again.stderr.contains(&format!("{} was in the group before", bob.user)), "{again:?}");
    again.expect(0);
    alice.assert_members(&group, &[&alice, &bob, &carol, &dave]);
}

#[test]
fn a_user_with_no_key_package_is_named_and_the_rest_are_added() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[]);
    relays.kill(0..5);
    let mut late = Home::empty(relays.path("late"));
    late.user = late.unconfirmed(&["init", "--federation", &relays.federation()]);
    relays.restart(0..5);

    alice.refused(&["group", "add", &group, &bob.user, &late.user], &format!("{} was left out", late.user));
    alice.assert_members(&group, &[&alice, &bob]);
    late.ok(&["sync"]);
    alice.ok(&["group", "add", &group, &late.user]);
    late.set(&group, "here", "at last");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_add_a_removal_and_a_key_update_start_at_once_through_different_relays() {
    let relays = Relays::start();
    let [(_, a), (_, b), (_, c), (dave, d)] = team([0, 1, 2, 3].map(|relay| relays.options(relay))).await;
    let newcomer = new_user(relays.options(4)).await;
    soon(d.saved(set(&d, "before", "1"))).await.unwrap();
    let changes =
        [a.group().add(&[newcomer.user()], Role::Editor), b.group().remove(dave.user()), c.group().rotate()];
    let during = set(&c, "during", "2");
    soon(join_all(changes.map(Result::unwrap))).await.into_iter().for_each(|outcome| _ = outcome.unwrap());
    soon(c.saved(during)).await.unwrap();
    soon(b.saved(set(&b, "after", "3"))).await.unwrap();

    let board = newcomer.group(a.group().id()).open_board().unwrap();
    soon(board.sync()).await.unwrap();
    assert_eq!(contents(&board).into_keys().collect::<Vec<_>>(), ["after", "before", "during"]);
    assert_eq!(soon(d.sync()).await, Err(Error::NotMember));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_two_admins_who_remove_each_other_one_stays() {
    let relays = Relays::start();
    let [(alice, a), (bob, b), (_, c)] = team([0, 3, 4].map(|relay| relays.options(relay))).await;
    let removals = [a.group().remove(bob.user()).unwrap(), b.group().remove(alice.user()).unwrap()];
    let outcomes = soon(join_all(removals)).await;
    assert_ne!(outcomes[0].is_ok(), outcomes[1].is_ok(), "{outcomes:?}");

    soon(c.sync()).await.unwrap();
    let members: Vec<_> = c.group().members().unwrap().into_iter().map(|member| member.user).collect();
    assert_eq!(members.contains(&alice.user()), outcomes[0].is_ok());
    assert_eq!(members.contains(&bob.user()), outcomes[1].is_ok());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn thirty_members_propose_at_once_and_share_commits() {
    let relays = Relays::start();
    let team: [_; 40] = team(std::array::from_fn(|index| relays.options(index % 5))).await;
    let newcomers = join_all((0..10).map(|index| new_user(relays.options(index % 5)))).await;
    let (proposers, leavers) = team.split_at(30);
    let first_epoch = team[0].1.group().info().unwrap().unwrap().epoch;
    let changes = proposers.iter().enumerate().map(|(index, (_, board))| match index % 3 {
        0 => board.group().add(&[newcomers[index / 3].user()], Role::Editor).unwrap(),
        1 => board.group().remove(leavers[index / 3].0.user()).unwrap(),
        _ => board.group().rotate().unwrap(),
    });
    for outcome in soon(join_all(changes)).await {
        assert_eq!(outcome.unwrap().left_out, []);
    }

    let stayers: Vec<&Client> = proposers.iter().map(|(client, _)| client).chain(&newcomers).collect();
    let mut expected: Vec<UserId> = stayers.iter().map(|client| client.user()).collect();
    expected.sort();
    let mut views = Vec::new();
    for client in stayers {
        let board = client.group(team[0].1.group().id()).open_board().unwrap();
        soon(board.sync()).await.unwrap();
        let mut members: Vec<_> = board.group().members().unwrap().iter().map(|member| member.user).collect();
        members.sort();
        assert_eq!(members, expected);
        views.push(board.group().info().unwrap().map(|info| (info.epoch, info.fingerprint)).unwrap());
    }
    assert!(views.iter().all(|view| *view == views[0]), "{views:?}");
    assert!(views[0].0 - first_epoch < 30, "each change took an epoch of its own");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_same_add_by_two_admins_commits_once() {
    let relays = Relays::start();
    let [(_, a), (_, b)] = team([0, 3].map(|relay| relays.options(relay))).await;
    let newcomer = new_user(relays.options(4)).await;
    let adds = [&a, &b].map(|board| board.group().add(&[newcomer.user()], Role::Editor).unwrap());
    let refusals: Vec<_> = soon(join_all(adds)).await.into_iter().filter_map(Result::err).collect();
    assert_eq!(refusals, [Error::Refused("already a member".into())]);
    soon(newcomer.group(a.group().id()).joined()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_update_does_not_save_a_device_that_is_being_removed() {
    let relays = Relays::start();
    let [(alice, a), (bob, b)] = team([0, 3].map(|relay| relays.options(relay))).await;
    let (update, removal) = (b.group().rotate().unwrap(), a.group().remove(bob.user()).unwrap());
    let removed_in = soon(removal).await.unwrap().epoch;
    match soon(update).await {
        Ok(updated) => assert!(updated.epoch <= removed_in),
        Err(refusal) => assert!(refusal.to_string().contains("not a member"), "{refusal}"),
    }
    assert_eq!(soon(b.sync()).await, Err(Error::NotMember));
    assert_eq!(
        a.group().members().unwrap().iter().map(|member| member.user).collect::<Vec<_>>(),
        [alice.user()]
    );
}

#[test]
fn leaving_with_nobody_online_holds_up_nothing_and_takes_effect_without_the_leaver() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let (left, kept) = (alice.group_with(&[&bob]), alice.group_with(&[&bob]));
    alice.refused(&["group", "leave", &left], "without an admin");
    eventually(|| {
        let leaving = bob.run(&["group", "leave", &left, "--timeout", "4"]);
        assert_eq!(leaving.code, Some(3), "{leaving:?}");
        leaving.stderr.contains("The relays have the request")
    });
    assert_eq!(bob.json(&["group", "list"]), json!([{ "group": kept, "role": "editor", "title": "" }]));
    alice.assert_members(&left, &[&alice]);
    let synced = bob.run(&["sync"]);
    assert_eq!((synced.code, &synced.stderr[..]), (Some(0), ""));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_app_sees_at_once_that_it_is_leaving() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), new_user(relays.options(1)).await);
    let id = alice.group_with(&[]);
    alice.ok(&["group", "add", &id, &bob.user().to_string()]);
    let group = bob.group(id.parse().unwrap());
    assert!(!soon(group.joined()).await.unwrap().is_leaving);

    let left = group.leave().unwrap();
    assert!(group.info().unwrap().unwrap().is_leaving);
    assert!(soon(group.sync()).await.unwrap().is_leaving);
    alice.assert_members(&id, &[&alice]);
    soon(left).await.unwrap();
    assert!(!group.info().unwrap().unwrap().is_leaving);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_is_created_with_its_first_members_and_their_roles() {
    let relays = Relays::start();
    let users = join_all((0..3).map(|relay| new_user(relays.options(relay)))).await;
    let roles = [Role::Admin, Role::Editor, Role::Viewer];
    let members: Vec<_> = users.iter().map(Client::user).zip(roles).collect();
    let (group, created) = soon(users[0].create_group_with("Plans", &members[1..])).await.unwrap();
    assert_eq!(soon(created).await.unwrap().left_out, []);

    let [editor, viewer] = [1, 2].map(|user| users[user].group(group.id()).open_board().unwrap());
    soon(editor.sync()).await.unwrap();
    soon(editor.saved(set(&editor, "a", "1"))).await.unwrap();
    eventually(|| contents(&viewer).len() == 1);
    let seen = viewer.group().members().unwrap();
    assert_eq!(seen.len(), 3);
    assert!(seen.iter().all(|member| members.contains(&(member.user, member.role))), "{seen:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_group_is_not_refused_for_a_first_device_that_is_revoked_meanwhile() {
    let relays = Relays::start();
    let [ann, bob] = [new_user(relays.options(0)).await, new_user(relays.options(1)).await];
    let code = bob.link_device().unwrap();
    soon(bob.sync()).await.unwrap();
    let phone = Client::create(MemoryStorage::default(), relays.options(2), Enrolment::Link(code)).unwrap();
    soon(phone.sync()).await.unwrap();

    // The call is left at its lookup, which is answered by the time that the same lookup has served another.
    let members = [(bob.user(), Role::Editor)];
    let mut creating = pin!(ann.create_group_with("Plans", &members));
    let early = creating.as_mut().now_or_never();
    soon(soon(ann.create_group_with("", &members)).await.unwrap().1).await.unwrap();
    soon(bob.revoke_device(phone.device()).unwrap()).await.unwrap();
    let (group, created) = match early {
        Some(made) => made.unwrap(),
        None => soon(creating).await.unwrap(),
    };
    assert_eq!(soon(created).await.unwrap().left_out, []);
    soon(bob.group(group.id()).joined()).await.unwrap();
    assert_eq!(ann.groups().unwrap().len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_remover_learns_which_relays_have_yet_to_enforce_the_removal() {
    let mut relays = Relays::start();
    let [(alice, board), (bob, _)] = team([relays.options(0), relays.options(1)]).await;
    relays.kill([4]);
    let epoch = soon(board.group().remove(bob.user()).unwrap()).await.unwrap().epoch;
    let mut events = alice.events();
    let mut await_enforcement_by = |expected: &[RelayId]| {
        eventually(|| {
            board.group().ask_enforced(epoch).unwrap();
            std::iter::from_fn(|| events.try_recv().ok()).any(|event| {
                let Event::Membership(MembershipEvent::Enforced { by, .. }) = event else { return false };
                assert!(by.iter().all(|relay| expected.contains(&relay)), "{by:?}");
                by.len() == expected.len()
            })
        });
    };
    await_enforcement_by(&RelayId::ALL[..4]);
    relays.restart([4]);
    await_enforcement_by(&RelayId::ALL);
}
