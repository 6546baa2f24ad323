//! Link codes, devices' names, what a revocation takes along, and the recovery key.

use serde_json::json;
use tessellate_sdk::{SqliteStorage, Store};

use crate::harness::{Home, Outcome, Relays};
use crate::users::{devices, link};

fn is_on_disk(home: &Home, secret: &[u8]) -> bool {
    let files =
        std::fs::read_dir(&home.path).unwrap().filter_map(|file| std::fs::read(file.unwrap().path()).ok());
    files.into_iter().any(|bytes| memchr::memmem::find(&bytes, secret).is_some())
}

/// The secret in a user's first recovery key, behind its length.
fn secret_of(key: &str) -> Vec<u8> {
    let digits = &key["tsl1-recovery-".len()..][..66];
    (0..66).step_by(2).map(|at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap()).collect()
}

#[test]
fn a_code_works_once_and_devices_have_names_and_dates() {
    let relays = Relays::start();
    let (alice, federation) = (relays.user("alice"), relays.federation());
    let group = alice.group_with(&[]);
    let code = alice.ok(&["device", "link"]);
    assert_eq!(devices(&alice, "unused").len(), 1);

    let (phone, other) = (Home::empty(relays.path("phone")), Home::empty(relays.path("other")));
    phone.ok(&["device", "join", "--federation", &federation, "--name", "Phone", &code]);
    other.refused(&["device", "join", "--federation", &federation, &code], "used by another device");
    assert_eq!((devices(&alice, "unused").len(), &alice.status(&group)["devices"]), (0, &json!(2)));
    // The home is free for a code that works.
    other.ok(&["device", "join", "--federation", &federation, &alice.ok(&["device", "link"])]);

    alice.ok(&["device", "rename", "Desk\x1b[0m"]);
    alice.refused(&["device", "rename", &"x".repeat(101)], "100 bytes");
    let list = phone.json(&["device", "list"]);
    let mut names: Vec<_> =
        list.as_array().unwrap().iter().map(|row| row["name"].as_str().unwrap()).collect();
    names.sort();
    assert_eq!(names, ["Command line", "Desk\x1b[0m", "Phone"]);
    assert!(list.as_array().unwrap().iter().all(|row| row["added_unix_s"].as_u64() > Some(1_700_000_000)));
    let long = phone.ok(&["device", "list", "--long"]);
    assert!(long.contains("Z\tPhone") && !long.contains('\x1b'), "{long}");
}

#[test]
fn revoking_takes_along_and_lists_what_the_device_linked() {
    let relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    let lost = link(&relays, &alice, "lost");
    let (planted, kept) = (link(&relays, &lost, "planted"), link(&relays, &lost, "kept"));
    let [lost_id, planted_id, kept_id] = [&lost, &planted, &kept].map(|home| devices(home, "this").remove(0));

    let printed = alice.ok(&["device", "revoke", &lost_id, "--keep", &kept_id]);
    assert!(printed.lines().count() == 2 && printed.contains(&lost_id) && printed.contains(&planted_id));
    alice.set(&group, "after", "1");
    planted.refused(&["board", "show", &group], "this device has been revoked");
    planted.refused(&["device", "link"], "this device has been revoked");
    assert_eq!(kept.board(&group), json!({ "after": "1" }));
}

#[test]
fn the_recovery_key_is_not_stored_and_can_be_replaced() {
    let relays = Relays::start();
    let (alice, federation) = (relays.user("alice"), relays.federation());
    let group = alice.group_with(&[]);
    alice.set(&group, "a", "1");
    let (found, secret) = (Home::empty(relays.path("found")), secret_of(&alice.recovery_key));
    found.ok(&["recover", "--federation", &federation, &alice.recovery_key]);
    assert!(!is_on_disk(&found, &secret[1..]));

    // Release 0.3.0 kept it in the account's row, with a date, ahead of an empty list.
    let mut store = SqliteStorage::open(&found.path).unwrap();
    let row = store.get(b"A").unwrap().unwrap();
    // Its rows had no checksums.
    let rows = store.scan(&[]).unwrap().into_iter().filter(|(key, _)| key != b"v");
    let mut old: tessellate_device::Batch =
        rows.map(|(key, value)| (key, Some(value[..value.len() - 4].to_vec()))).collect();
    old.insert(b"A".to_vec(), Some([&row[..row.len() - 6], &[1], &secret, &[7, 0]].concat()));
    old.insert(b"v".to_vec(), Some(vec![2]));
    store.write(old).unwrap();
    drop(store);
    assert!(is_on_disk(&found, &secret[1..]));
    found.ok(&["whoami"]);
    assert!(!is_on_disk(&found, &secret[1..]));

    let file = relays.path("new-key");
    let replace = ["recovery-key", "replace", "--recovery-key-file", file.to_str().unwrap()];
    found.ok(&[&replace[..], &[&alice.recovery_key]].concat());
    let (new, next) = (std::fs::read_to_string(&file).unwrap(), Home::empty(relays.path("next")));
    next.refused(&["recover", "--federation", &federation, &alice.recovery_key], "not the user's current");
    next.ok(&["recover", "--federation", &federation, new.trim()]);
    for home in [&next, &alice] {
        assert_eq!(home.board(&group), json!({ "a": "1" }));
    }
}

#[test]
fn a_user_with_a_device_that_gets_no_seat_is_reported_as_added() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = bob.group_with(&[&alice]);
    let stolen = link(&relays, &alice, "stolen");
    let [laptop_id, stolen_id] = [&alice, &stolen].map(|home| devices(home, "this").remove(0));
    stolen.board(&group);
    stolen.ok(&["device", "revoke", &laptop_id]);
    bob.ok(&["group", "remove", &group, &alice.user]);
    std::fs::write(relays.path("key"), &alice.recovery_key).unwrap();
    let mut undoing = alice.command(&["device", "revoke", &stolen_id, "--with-recovery-key"]);
    Outcome::of(undoing.stdin(std::fs::File::open(relays.path("key")).unwrap())).expect(0);

    let adding = bob.run(&["group", "add", &group, &alice.user]);
    assert!(adding.stderr.contains("was added, but one of its devices has no seat"), "{adding:?}");
    adding.expect(0);
    bob.assert_members(&group, &[&alice, &bob]);
}
