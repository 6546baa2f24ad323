//! Waits and exit codes tell the truth about work that is not saved, and the device keeps that work.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tessellate_sdk::yrs::undo::UndoManager;
use tessellate_sdk::yrs::{Doc, Map, ReadTxn, StateVector, Transact, WriteTxn};
use tessellate_sdk::{Client, Enrolment, Error, Role, SqliteStorage, Store, generate_recovery_key};

use crate::harness::{Home, Outcome, Relays, contents, eventually, operator, set, soon, team};

#[tokio::test(flavor = "multi_thread")]
async fn every_wait_fails_for_refused_work_until_it_is_discarded() {
    let relays = Relays::start();
    let [(_ann, hers), (bob, his)] = team([relays.options(0), relays.options(1)]).await;
    bob.set_online(false).unwrap();
    set(&his, "late", "1");
    let (_, upload) = his.add_attachment(&[7; 1000]).unwrap();
    soon(hers.group().remove(bob.user()).unwrap()).await.unwrap();
    eventually(|| his.status().unwrap().unsaved == 1);
    tokio::time::sleep(Duration::from_secs(1)).await;
    bob.set_online(true).unwrap();
    assert_eq!(soon(upload).await, Err(Error::AttachmentRefused));
    assert_eq!(soon(his.group().flush()).await, Err(Error::EditRefused));
    assert_eq!(soon(his.group().flush_attachments()).await, Err(Error::AttachmentRefused));

    soon(hers.group().add(&[bob.user()], Role::Editor).unwrap()).await.unwrap();
    soon(his.group().joined()).await.unwrap();
    assert_eq!(soon(his.group().flush_attachments()).await, Ok(()));
    assert_eq!(soon(his.group().flush()).await, Err(Error::EditRefused));
    his.group().discard_refused().unwrap();
    assert_eq!(soon(his.group().flush()).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_wait_for_an_upload_ends_when_another_member_removes_it() {
    let relays = Relays::start();
    let [(_ann, hers), (bob, his)] = team([relays.options(0), relays.options(1)]).await;
    bob.set_online(false).unwrap();
    let (blob, upload) = his.add_attachment(&vec![7; 40 << 20]).unwrap();
    soon(hers.saved(hers.remove_attachment(blob).unwrap())).await.unwrap();
    bob.set_online(true).unwrap();
    // On a busy machine the upload may end first.
    assert!(
        soon(upload)
            .await
            .err()
            .is_none_or(|error| error == tessellate_device::Error::NoSuchAttachment.into())
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edit_from_before_a_restart_is_refused_like_any_other() {
    let relays = Relays::start();
    let storage = || SqliteStorage::open(relays.path("bob")).unwrap();
    let [(_ann, hers)] = team([relays.options(0)]).await;
    let bob =
        Client::create(storage(), relays.options(1), Enrolment::NewUser(generate_recovery_key())).unwrap();
    let (user, group) = (bob.user(), hers.group().id());
    soon(bob.sync()).await.unwrap();
    soon(hers.group().add(&[user], Role::Editor).unwrap()).await.unwrap();
    let his = bob.group(group).open_board().unwrap();
    soon(his.sync()).await.unwrap();
    bob.set_online(false).unwrap();
    let edit = set(&his, "late", "1");
    drop(his);
    bob.close().await.unwrap();
    soon(hers.group().remove(user).unwrap()).await.unwrap();

    let bob = Client::open(storage(), relays.options(1)).unwrap();
    let his = bob.group(group).open_board().unwrap();
    assert_eq!(soon(his.saved(edit)).await, Err(Error::EditRefused));
    assert_eq!(soon(his.group().flush()).await, Err(Error::EditRefused));
    assert_eq!((his.status().unwrap().refused, his.may_be_saved(edit)), (1, Ok(true)));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undo_by_the_library_is_an_edit_like_any_other() {
    let relays = Relays::start();
    let [(_ann, hers), (_bob, his)] = team([relays.options(0), relays.options(1)]).await;
    let mut undo = UndoManager::<()>::new();
    let mut scope = None;
    hers.edit(|edit| scope = Some((edit.doc().clone(), edit.get_or_insert_map("board")))).unwrap();
    let (doc, map) = scope.unwrap();
    undo.expand_scope(&doc, &map);
    set(&hers, "milk", "1");
    undo.reset();
    hers.edit(|edit| _ = map.remove(edit, "milk")).unwrap();
    assert!(undo.undo().await);
    soon(hers.group().flush()).await.unwrap();
    soon(his.sync()).await.unwrap();
    assert_eq!(contents(&his).into_keys().collect::<Vec<_>>(), ["milk"]);
    // This one only deletes, and no call of the client follows it.
    assert!(undo.redo().await);
    eventually(|| contents(&his).is_empty());

    // It spares a colleague's later edit, and is sent although another board is being read.
    set(&hers, "eggs", "1");
    undo.reset();
    set(&his, "tea", "1");
    eventually(|| contents(&hers).len() == 2 && contents(&his).len() == 2);
    assert!(his.read(|_| undo.undo_blocking()).unwrap());
    soon(hers.group().flush()).await.unwrap();
    soon(his.sync()).await.unwrap();
    assert_eq!(contents(&his).into_keys().collect::<Vec<_>>(), ["tea"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_board_that_has_typed_billions_of_letters_while_open_goes_on_saving() {
    use tessellate_sdk::yrs::encoding::write::Write;
    use tessellate_sdk::yrs::updates::decoder::Decode;
    let relays = Relays::start();
    let [(_ann, hers), (_bob, his)] = team([relays.options(0), relays.options(1)]).await;
    for report in ["1", "2", "3", "4"] {
        let aged = hers.edit(|edit| {
            // One client with one collected block, and no deletions.
            let (client, mut update) = (edit.doc().client_id(), vec![1, 1]);
            let clock = edit.state_vector().get(&client).into();
            [client.get(), clock, 0, 1_000_000_000, 0]
                .into_iter()
                .for_each(|number| update.write_var(number));
            edit.apply_update(tessellate_sdk::yrs::Update::decode_v1(&update).unwrap()).unwrap();
        });
        assert!(aged.unwrap().is_some());
        soon(hers.saved(set(&hers, "report", report))).await.unwrap();
    }
    soon(his.sync()).await.unwrap();
    assert_eq!(contents(&his)["report"], "4");
}

#[test]
fn an_edit_of_a_board_that_could_not_be_read_is_not_confirmed() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.board(&group);
    let keys = ["a", "b", "c", "d", "e", "f"];
    keys.iter().chain(&["secret"]).for_each(|key| alice.set(&group, key, "old"));
    let copies = keys.map(|key| Home::empty(relays.path(key)));
    copies.iter().for_each(|copy| crate::harness::copy_folder(&bob.path, &copy.path));

    // Each is made on a copy that lacks the old value, so it would win or lose by chance.
    (0..5).for_each(|node| relays.signal(node, Signal::STOP));
    bob.refused(&["board", "unset", &group, "secret", "--timeout", "2"], "nothing was changed");
    std::thread::scope(|scope| {
        for (copy, key) in copies.iter().zip(keys) {
            let group = &group;
            scope.spawn(move || {
                let outcome = copy.run(&["board", "set", group, key, "new", "--timeout", "16"]);
                assert!(outcome.code == Some(3) || copy.board(group)[key] == "new", "{key}: {outcome:?}");
            });
        }
        std::thread::sleep(Duration::from_secs(9));
        (0..5).for_each(|node| relays.signal(node, Signal::CONT));
    });
    bob.ok(&["sync"]);
    assert_eq!(alice.board(&group)["secret"], "old");

    // A postponed edit holds up no later one while only two relays are left.
    alice.set(&group, "secret", "again");
    relays.wait_until_repaired();
    relays.kill(0..5);
    let request = json!([{ "group": group, "edit": { "unset": { "key": "secret" } } }]);
    std::fs::write(bob.path.join("postponed.json"), request.to_string()).unwrap();
    relays.restart(0..2);
    bob.set(&group, "later", "yes");
    assert!(!bob.ok(&["board", "export", &group]).contains("secret"));

    // Two relays cannot show that there is nothing to delete.
    bob.refused(&["board", "unset", &group, "unseen", "--timeout", "2"], "nothing was changed");
    bob.set(&group, "unseen", "later");
    relays.restart(2..5);
    assert_eq!(bob.board(&group)["unseen"], "later");
}

/// Of two values that are set without knowledge of each other, the one with the higher client id stays.
pub fn set_so_as_to_win(relays: &Relays, writer: &Home, group: &str, entries: &[(&str, &str)]) {
    let winner = Doc::with_client_id(u32::MAX.into());
    let map = winner.get_or_insert_map("board");
    entries.iter().for_each(|(key, value)| _ = map.insert(&mut winner.transact_mut(), *key, *value));
    let file = relays.path("old.yjs");
    std::fs::write(&file, winner.transact().encode_state_as_update_v1(&StateVector::default())).unwrap();
    writer.ok(&["board", "import", group, file.to_str().unwrap()]);
}

#[test]
fn an_edit_is_not_confirmed_while_a_former_writers_value_may_yet_beat_it() {
    let mut relays = Relays::start();
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob, &carol]);
    carol.board(&group);
    set_so_as_to_win(&relays, &bob, &group, &[("a", "old")]);
    alice.ok(&["group", "remove", &group, &bob.user]);
    assert_eq!(alice.board(&group), json!({ "a": "old" }));

    relays.kill(2..5);
    let outcome = carol.run(&["board", "set", &group, "a", "new"]);
    // Two relays that had yet to hear of the removal would let the command read that value, and replace it.
    assert!(
        outcome.code == Some(0) || outcome.stderr.contains("not confirmed yet: a former writer"),
        "{outcome:?}"
    );
    carol.ok(&["board", "set", &group, "b", "other", "--timeout", "20"]);
    relays.restart(2..5);
    carol.ok(&["sync"]);
    assert_eq!(alice.board(&group), json!({ "a": "new", "b": "other" }));
}

#[test]
fn a_large_edit_contests_only_its_own_keys_and_a_contested_edit_spares_later_values() {
    let mut relays = Relays::start();
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| relays.user(name));
    let (group, large) = (alice.group_with(&[&bob, &carol]), "x".repeat(100_000));
    alice.set(&group, "gone", "soon");
    carol.board(&group);
    set_so_as_to_win(&relays, &bob, &group, &[("a", &large), ("b", "old")]);
    alice.ok(&["group", "remove", &group, &bob.user]);
    alice.board(&group);

    relays.kill(2..5);
    alice.set(&group, "picture", &large);
    carol.ok(&["board", "unset", &group, "gone"]);
    for key in ["a", "b"] {
        let outcome = carol.run(&["board", "set", &group, key, "new"]);
        assert!(outcome.code == Some(0) || outcome.stderr.contains("a former writer"), "{outcome:?}");
    }
    carol.set(&group, "price", "100");
    relays.restart(2..5);
    assert_eq!(alice.board(&group)["price"], "100");
    ["price", "b"].iter().for_each(|key| alice.set(&group, key, "later"));
    // If her value of `b` is still waiting, it is kept as refused.
    let outcome = carol.run(&["sync"]);
    assert!(outcome.code == Some(0) || outcome.stderr.contains("`set` of `b` was not made"), "{outcome:?}");
    assert_eq!(alice.board(&group), json!({ "a": "new", "b": "later", "picture": large, "price": "later" }));
}

#[test]
fn an_edit_replaces_an_older_value_that_only_the_relays_which_save_it_hold() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.board(&group);
    (2..5).for_each(|node| relays.set_disk_full(node, true));
    set_so_as_to_win(&relays, &alice, &group, &[("a", "old")]);

    relays.kill(0..3);
    let mut set = bob.command(&["board", "set", &group, "a", "new"]).stderr(Stdio::piped()).spawn().unwrap();
    let mut notes = BufReader::new(set.stderr.take().unwrap()).lines();
    assert!(notes.next().unwrap().unwrap().starts_with("waiting"));
    relays.restart(0..2);
    assert!(set.wait().unwrap().success());
    (3..5).for_each(|node| relays.set_disk_full(node, false));
    assert_eq!(alice.board(&group), json!({ "a": "new" }));
}

#[test]
fn a_postponed_edit_is_exported_while_it_waits_and_after_it_is_refused() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[]);
    alice.set(&group, "price", "100");
    alice.ok(&["group", "add", &group, &bob.user, "--role", "viewer"]);
    relays.kill(0..5);
    bob.unconfirmed(&["board", "set", &group, "price", "5"]);
    assert_eq!(bob.ok(&["board", "export", &group]), r#"{"price":"5"}"#);
    relays.restart(0..5);
    bob.refused(&["sync"], "were refused");
    assert_eq!(bob.ok(&["board", "export", &group]), r#"{"price":"5"}"#);

    let file = relays.path("export").display().to_string();
    let imported = |option: &[&str]| {
        bob.ok(&[&["board", "export", &group, "--yjs", "--output", &file], option].concat());
        let copy = alice.group_with(&[]);
        alice.ok(&["board", "import", &copy, &file]);
        alice.board(&copy)
    };
    assert_eq!(imported(&[]), json!({ "price": "100" }));
    assert_eq!(imported(&["--with-refused"]), json!({ "price": "5" }));
    bob.ok(&["board", "discard", &group]);
    bob.ok(&["sync"]);
    assert_eq!(bob.ok(&["board", "export", &group]), r#"{"price":"100"}"#);
}

#[test]
fn a_refused_edit_whose_board_an_earlier_release_has_emptied_is_exported_after_a_sync() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    alice.set(&group, "price", "100");
    // Unlike the value of an offline `board set`, this one cannot be shown without the last.
    let file = relays.path("edit").display().to_string();
    bob.ok(&["board", "export", &group, "--yjs", "--output", &file]);
    let edited = tessellate_sdk::document_of(std::fs::read(&file).unwrap()).unwrap();
    edited.get_or_insert_map("board").insert(&mut edited.transact_mut(), "price", "5");
    std::fs::write(&file, edited.transact().encode_state_as_update_v1(&StateVector::default())).unwrap();
    relays.kill(0..5);
    bob.unconfirmed(&["board", "import", &group, &file]);
    relays.restart(0..5);
    alice.ok(&["group", "role", &group, &bob.user, "viewer"]);
    relays.wait_until_repaired();
    bob.refused(&["sync"], "were refused");

    // Release 0.4.0 erased the stored board for a rebuild, and had neither a former copy nor a census.
    let mut store = SqliteStorage::open(&bob.path).unwrap();
    let board = hex::decode(&group).unwrap();
    let is_erased =
        |key: &Vec<u8>| key == b"z" || (b"bchikmwx".contains(&key[0]) && key[1..].starts_with(&board));
    store
        .write(store.keys(&[]).unwrap().into_iter().filter(is_erased).map(|key| (key, None)).collect())
        .unwrap();
    drop(store);
    let export = bob.run(&["board", "export", &group]);
    assert!(export.stdout == "{}" && export.stderr.contains("only once `sync` has read"), "{export:?}");
    bob.refused(&["sync"], "were refused");
    assert_eq!(bob.ok(&["board", "export", &group]), r#"{"price":"5"}"#);
}

#[test]
fn work_that_waits_for_a_new_token_exits_with_three() {
    let relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    let path = alice.path.join("federation.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    let expired = operator(&relays.cluster.dir, "token --keys maker.keys --valid-days 0").expect(0);
    let line = text.lines().find(|line| line.starts_with("token")).unwrap();
    std::fs::write(&path, text.replace(line, &format!("token = {expired:?}"))).unwrap();
    assert_eq!(alice.run(&["board", "set", &group, "a", "1"]).expect(3), "");
    let second = alice.run(&["group", "create"]).expect(3);
    alice.run(&["device", "rename", "Laptop"]).expect(3);
    alice.refused(&["board", "watch", &group], "admission token");

    std::fs::write(&path, text).unwrap();
    alice.ok(&["sync"]);
    assert_eq!((alice.board(&group), alice.board(&second)), (json!({ "a": "1" }), json!({})));

    let (new, federation) = (Home::empty(relays.path("new")), relays.federation());
    let recover = ["recover", "--federation", &federation, &alice.recovery_key];
    new.refused(&[&recover[..], &["--token", &expired]].concat(), "admission token");
    assert_eq!(new.ok(&recover), alice.user);
}

#[test]
fn a_secret_may_come_late_and_as_an_editor_saved_it() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[]);
    let link = alice.ok(&["invite", "create", &group]);
    let paste = |home: &Home, arguments: &[&str], secret: &str, after: Duration| {
        let mut command = home.command(arguments);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        std::thread::sleep(after);
        let (start, rest) = secret.split_at(76);
        write!(child.stdin.take().unwrap(), "\u{feff}\r\n{start}\r\n{rest}\r\n").unwrap();
        let output = child.wait_with_output().unwrap();
        (output.status.code(), String::from_utf8(output.stdout).unwrap().trim().to_owned())
    };
    assert_eq!(
        paste(&bob, &["invite", "join", "--timeout", "8"], &link, Duration::from_secs(9)),
        (Some(0), group)
    );
    let (new, recover) = (Home::empty(relays.path("new")), ["recover", "--federation", &relays.federation()]);
    assert_eq!(paste(&new, &recover, &alice.recovery_key, Duration::ZERO), (Some(0), alice.user));
}

#[test]
fn watch_ends_on_an_interrupt_while_nobody_reads_its_output() {
    let relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    alice.set(&group, "long", &"x".repeat(100_000));
    let mut watch = alice.command(&["board", "watch", &group]).stdout(Stdio::piped()).spawn().unwrap();
    std::io::Read::read_exact(watch.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    kill_process(Pid::from_child(&watch), Signal::INT).unwrap();
    eventually(|| watch.try_wait().unwrap().is_some());
    assert!(watch.wait().unwrap().success());
}

#[test]
fn a_device_does_not_open_under_another_federation() {
    let (relays, others) = (Relays::start(), Relays::start());
    let alice = relays.user("alice");
    std::fs::copy(others.federation(), alice.path.join("federation.toml")).unwrap();
    Outcome::of(&mut alice.command(&["whoami"])).expect_failure("another federation");
}

#[test]
fn watch_fails_if_its_token_has_expired_when_it_must_connect_again() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    let path = alice.path.join("federation.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    let brief = operator(&relays.cluster.dir, "token --keys maker.keys --valid-for 8").expect(0);
    let line = text.lines().find(|line| line.starts_with("token")).unwrap();
    std::fs::write(&path, text.replace(line, &format!("token = {brief:?}"))).unwrap();
    let mut watch = alice.command(&["board", "watch", &group]).stdout(Stdio::piped()).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(9));
    relays.kill(0..5);
    relays.restart(0..5);
    eventually(|| watch.try_wait().unwrap().is_some());
    assert_eq!(watch.wait().unwrap().code(), Some(1));
}

#[test]
fn a_group_with_refused_work_is_cleared_only_once_that_is_discarded() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.board(&group);
    relays.kill(0..5);
    bob.unconfirmed(&["board", "set", &group, "only", "copy"]);
    relays.restart(0..5);
    alice.ok(&["group", "remove", &group, &bob.user]);
    relays.wait_until_repaired();
    bob.refused(&["group", "clear", &group], "board discard");
    assert_eq!(bob.ok(&["board", "export", &group]), r#"{"only":"copy"}"#);
    bob.ok(&["board", "discard", &group]);
    bob.ok(&["group", "clear", &group]);
}

#[test]
fn a_device_whose_code_was_used_gives_its_own_copy_of_its_work() {
    let mut relays = Relays::start();
    let (ann, federation) = (relays.user("ann"), relays.federation());
    let code = ann.ok(&["device", "link"]);
    let join = ["device", "join", code.trim(), "--federation", &federation];
    Home::empty(relays.path("first")).ok(&join);
    relays.kill(0..5);
    let (late, file) = (Home::empty(relays.path("late")), relays.path("picture"));
    std::fs::write(&file, "a picture").unwrap();
    let offline = |arguments: &[&str]| late.run(&[arguments, &["--timeout", "0.3"]].concat()).expect(3);
    offline(&join);
    let group = offline(&["group", "create"]);
    let group = group.trim();
    offline(&["board", "set", group, "key", "my work"]);
    let picture = offline(&["attachment", "add", group, file.to_str().unwrap()]);
    relays.restart(0..5);
    late.refused(&["sync"], "used by another device");
    assert!(late.ok(&["board", "export", group, "--yjs", "--with-refused"]).contains("my work"));
    assert_eq!(late.ok(&["attachment", "get", group, picture.trim()]), "a picture");

    let unread = ann.ok(&["group", "create"]);
    late.refused(&["board", "export", unread.trim(), "--yjs"], "used by another device");
    late.refused(&["board", "export", group, "--yjs", "--output", file.to_str().unwrap()], "left alone");
    assert_eq!(std::fs::read(&file).unwrap(), b"a picture");
}
