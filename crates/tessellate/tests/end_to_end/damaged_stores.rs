//! A byte changes in a device's store.

use serde_json::json;
use tessellate_device::{Batch, Store};
use tessellate_sdk::SqliteStorage;
use tessellate_sdk::yrs::{Doc, Map, Transact};

use crate::harness::{Home, Relays, copy_folder};

fn change_rows(home: &Home, batch: Batch) {
    SqliteStorage::open(&home.path).unwrap().write(batch).unwrap();
}

fn flipped(bytes: &[u8], index: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[index] ^= 1;
    bytes
}

/// Leaves a new key in the outbox, where a `board set` would be postponed.
fn import_offline(relays: &Relays, home: &Home, group: &str, value: &str) {
    let (document, file) = (Doc::new(), relays.path("edit").display().to_string());
    let (map, mut change) = (document.get_or_insert_map("board"), document.transact_mut());
    map.insert(&mut change, "unsent", value);
    std::fs::write(&file, change.encode_update_v1()).unwrap();
    home.unconfirmed(&["board", "import", group, &file]);
}

#[test]
fn a_changed_byte_in_any_row_never_changes_what_is_shown() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    let (file, content) = (relays.path("file"), "0123456789".repeat(12_000));
    std::fs::write(&file, &content).unwrap();
    let attachment = alice.ok(&["attachment", "add", &group, file.to_str().unwrap()]);
    let (first, second) = ("a".repeat(200), "b".repeat(200));
    for (key, value) in [("first", &first), ("second", &second)] {
        alice.set(&group, key, value);
        bob.board(&group);
    }
    let get = ["attachment", "get", &group, &attachment];
    assert!(bob.ok(&get) == content);

    let (copy, mut refetched, mut stopped) = (Home::empty(relays.path("copy")), 0, 0);
    let rows = SqliteStorage::open(&bob.path).unwrap().scan(&[]).unwrap();
    for (key, value) in rows {
        // The board's and the attachment's rows, which relays can supply again.
        let is_replaceable = b"bcdikw".contains(&key[0]);
        let in_value = Batch::from([(key.clone(), Some(flipped(&value, value.len() / 2)))]);
        let in_key = Batch::from([(key.clone(), None), (flipped(&key, key.len() / 2), Some(value))]);
        for damage in [Some(in_value), Some(in_key).filter(|_| is_replaceable)].into_iter().flatten() {
            copy_folder(&bob.path, &copy.path);
            change_rows(&copy, damage);
            let shown = copy.command(&["board", "show", &group, "--json"]).output().unwrap();
            if shown.status.success() || is_replaceable {
                assert_eq!(copy.board(&group), json!({ "first": first, "second": second }), "row {key:?}");
                assert!(copy.ok(&get) == content, "row {key:?}");
                refetched += usize::from(is_replaceable);
            } else {
                let cause = String::from_utf8(shown.stderr).unwrap();
                assert!(cause.contains("damaged") || (key == b"v" && cause.contains("store")), "{cause}");
                stopped += 1;
            }
        }
    }
    assert!(refetched >= 12 && stopped >= 3, "{refetched} fetched again, {stopped} stopped");
}

#[test]
fn a_changed_key_of_a_row_that_cannot_be_had_again_stops_the_device() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    relays.kill(0..5);
    import_offline(&relays, &alice, &group, "1");
    let copy = Home::empty(relays.path("copy"));
    let mut rows = SqliteStorage::open(&alice.path).unwrap().scan(&[]).unwrap();
    // Membership's tables and the outbox. Those from X to Z are a board's, and can be had again.
    rows.retain(|(key, _)| matches!(key[0], b'A'..=b'W' | b'o'));
    assert!(rows.iter().any(|(key, _)| key[0] == b'o'));
    for (key, value) in rows {
        for index in [0, key.len() - 1] {
            copy_folder(&alice.path, &copy.path);
            change_rows(
                &copy,
                Batch::from([(key.clone(), None), (flipped(&key, index), Some(value.clone()))]),
            );
            copy.refused(&["whoami"], "damaged");
        }
    }
}

#[test]
fn a_device_that_has_stopped_for_damage_can_export_its_other_unsent_edits() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let groups = [alice.group_with(&[]), alice.group_with(&[])];
    relays.kill(0..5);
    groups.iter().for_each(|group| import_offline(&relays, &alice, group, "1"));
    let (key, value) = SqliteStorage::open(&alice.path).unwrap().scan(b"o").unwrap().remove(0);
    let other = groups.iter().find(|group| !group.starts_with(&hex::encode(&key[1..33]))).unwrap();
    change_rows(&alice, Batch::from([(key, Some(flipped(&value, 0)))]));
    assert_eq!(alice.ok(&["board", "export", other]), r#"{"unsent":"1"}"#);
}

#[test]
fn unsent_work_outlasts_damage_to_any_other_row() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    alice.set(&group, "saved", "1");
    relays.kill(0..5);
    import_offline(&relays, &alice, &group, "2");
    alice.unconfirmed(&["board", "set", &group, "waiting", "3"]);
    let (file, content) = (relays.path("file").display().to_string(), "0123456789".repeat(2_000));
    std::fs::write(&file, &content).unwrap();
    let attachment = alice.unconfirmed(&["attachment", "add", &group, &file]);

    let (copy, mut salvaged) = (Home::empty(relays.path("copy")), 0);
    let rows = SqliteStorage::open(&alice.path).unwrap().scan(&[]).unwrap();
    for (key, value) in rows.into_iter().filter(|(key, _)| key[0].is_ascii_uppercase() || key[0] == b'o') {
        copy_folder(&alice.path, &copy.path);
        change_rows(&copy, Batch::from([(key.clone(), Some(flipped(&value, 0)))]));
        let export = copy.run(&["board", "export", &group]);
        assert_eq!(export.stdout, r#"{"saved":"1","unsent":"2","waiting":"3"}"#, "row {key:?}: {export:?}");
        if export.stderr.contains("what is left") {
            // An edit is both in the outbox and in the stored board, but the command cannot know what the row held.
            assert_eq!(export.code == Some(0), !export.stderr.contains("may be missing"));
            assert!(copy.ok(&["attachment", "get", &group, &attachment]) == content, "row {key:?}");
            salvaged += 1;
        }
    }
    assert!(salvaged >= 5, "{salvaged} salvaged");

    let export = ["board", "export", &group, "--yjs", "--output", &file];
    copy.refused(&export, "left alone");
    assert!(std::fs::read_to_string(&file).unwrap() == content);
    std::fs::remove_file(&file).unwrap();
    copy.refused(&export, "may be missing");
    relays.restart(0..5);
    bob.ok(&["board", "import", &group, &file]);
    assert_eq!(bob.board(&group), json!({ "saved": "1", "unsent": "2", "waiting": "3" }));
}

#[test]
fn a_postponed_edit_outlasts_damage_to_another_row_and_is_never_lost_unnoticed() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    relays.kill(0..5);
    bob.unconfirmed(&["board", "set", &group, "unsent", "1"]);
    let copy = Home::empty(relays.path("copy"));
    let export_after = |table: &[u8], is_lost: bool| {
        copy_folder(&bob.path, &copy.path);
        let (key, value) = SqliteStorage::open(&copy.path).unwrap().scan(table).unwrap().remove(0);
        change_rows(&copy, Batch::from([(key, (!is_lost).then(|| flipped(&value, 0)))]));
        copy.run(&["board", "export", &group])
    };
    let export = export_after(b"A", false);
    assert!(export.stdout == r#"{"unsent":"1"}"# && export.stderr.contains("what is left"), "{export:?}");
    for export in [false, true].map(|is_lost| export_after(b"{", is_lost)) {
        assert!(export.code == Some(1) && export.stderr.contains("damaged"), "{export:?}");
    }
}

#[test]
fn an_export_says_that_postponed_edits_may_be_missing_if_their_key_has_changed() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    alice.set(&group, "saved", "1");
    relays.kill(0..5);
    alice.unconfirmed(&["board", "set", &group, "unsent", "1"]);
    let (key, value) = SqliteStorage::open(&alice.path).unwrap().scan(b"{").unwrap().remove(0);
    let copy = Home::empty(relays.path("copy"));
    for index in [0, 5] {
        copy_folder(&alice.path, &copy.path);
        change_rows(&copy, Batch::from([(key.clone(), None), (flipped(&key, index), Some(value.clone()))]));
        let export = copy.run(&["board", "export", &group]);
        assert!(export.code == Some(1) && export.stderr.contains("may be missing"), "{export:?}");
        assert_eq!(export.stdout, r#"{"saved":"1"}"#);
    }
}

#[test]
fn a_key_that_changed_before_the_upgrade_stops_the_device() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    relays.kill(0..5);
    import_offline(&relays, &alice, &group, "1");
    // Format 3 had checksums and no census.
    change_rows(&alice, Batch::from([(b"v".to_vec(), Some(vec![3])), (b"z".to_vec(), None)]));
    let (key, value) = SqliteStorage::open(&alice.path).unwrap().scan(b"o").unwrap().remove(0);
    let copy = Home::empty(relays.path("copy"));
    // Other tables, one of which relays can supply again, and no table.
    for table in [b'g', b'k', b'/'] {
        copy_folder(&alice.path, &copy.path);
        let moved = [&[table], &key[1..]].concat();
        change_rows(&copy, Batch::from([(key.clone(), None), (moved, Some(value.clone()))]));
        copy.refused(&["whoami"], "damaged");
    }
    alice.ok(&["whoami"]);
}
