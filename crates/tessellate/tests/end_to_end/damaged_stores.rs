//! A byte changes in a device's store.

use serde_json::json;
use tessellate_device::{Batch, Store};
use tessellate_sdk::SqliteStorage;

use crate::harness::{Home, Relays, copy_folder};

fn change_rows(home: &Home, batch: Batch) {
    SqliteStorage::open(&home.path).unwrap().write(batch).unwrap();
}

fn flipped(bytes: &[u8], index: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[index] ^= 1;
    bytes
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
    alice.unconfirmed(&["board", "set", &group, "unsent", "1"]);
    let copy = Home::empty(relays.path("copy"));
    let mut rows = SqliteStorage::open(&alice.path).unwrap().scan(&[]).unwrap();
    rows.retain(|(key, _)| key[0].is_ascii_uppercase() || key[0] == b'o');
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
#[should_panic(expected = "a row is damaged")]
fn a_device_that_has_stopped_for_damage_can_export_its_other_unsent_edits() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let groups = [alice.group_with(&[]), alice.group_with(&[])];
    relays.kill(0..5);
    groups.iter().for_each(|group| _ = alice.unconfirmed(&["board", "set", group, "unsent", "1"]));
    let (key, value) = SqliteStorage::open(&alice.path).unwrap().scan(b"o").unwrap().remove(0);
    let other = groups.iter().find(|group| !group.starts_with(&hex::encode(&key[1..33]))).unwrap();
    change_rows(&alice, Batch::from([(key, Some(flipped(&value, 0)))]));
    assert_eq!(alice.ok(&["board", "export", other]), r#"{"unsent":"1"}"#);
}
