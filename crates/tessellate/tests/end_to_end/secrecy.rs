//! Who cannot read or write.

use rand::SeedableRng;
use serde_json::json;
use tessellate_sdk::{GroupId, InviteLink, Role};
use tessellate_wire::admission::{AdmissionToken, Grant};
use tessellate_wire::{Rng, SecretKey, crypto::Seed};

use crate::harness::{Home, Relays, copy_folder, holds, operator};

#[test]
fn relays_store_and_log_no_plaintext() {
    const SECRET: &str = "wombat-acquisition";
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.ok(&["group", "create", "--title", SECRET]);
    alice.ok(&["group", "add", &group, &bob.user]);
    alice.set(&group, SECRET, SECRET);
    let file = relays.path(SECRET);
    std::fs::write(&file, SECRET.repeat(10_000)).unwrap();
    alice.ok(&["attachment", "add", &group, file.to_str().unwrap()]);
    assert_eq!(bob.board(&group), json!({ SECRET: SECRET }));
    relays.kill(0..5);

    assert!(!holds(&relays.cluster.dir, SECRET.as_bytes()));
    // The search does find what is there.
    assert!(holds(&alice.path, SECRET.as_bytes()));
    assert!(holds(&relays.cluster.dir, &group.parse::<GroupId>().unwrap().0));
}

#[test]
fn strangers_and_removed_members_neither_read_nor_write() {
    let relays = Relays::start();
    let [alice, bob, mallory] = ["alice", "bob", "mallory"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob]);
    bob.set(&group, "before", "1");
    let unaware = Home::empty(relays.path("unaware"));
    copy_folder(&bob.path, &unaware.path);

    alice.ok(&["group", "remove", &group, &bob.user]);
    alice.set(&group, "after", "2");
    for outsider in [&bob, &mallory, &unaware] {
        assert_shut_out(outsider, &group, &mallory);
    }
    assert_eq!(bob.ok(&["board", "export", &group]), r#"{"before":"1"}"#);
    assert_eq!(alice.board(&group), json!({ "before": "1", "after": "2" }));
    alice.assert_members(&group, &[&alice]);

    alice.ok(&["group", "add", &group, &bob.user]);
    bob.set(&group, "back", "4");
    assert_eq!(bob.board(&group), json!({ "before": "1", "after": "2", "back": "4" }));
}

#[test]
fn a_removed_member_that_is_added_again_reads_everything_with_nobody_online() {
    let relays = Relays::start();
    let [alice, bob, mallory] = ["alice", "bob", "mallory"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob]);
    bob.set(&group, "before", "1");
    alice.ok(&["group", "remove", &group, &bob.user]);
    alice.set(&group, "after", "2");
    assert_shut_out(&bob, &group, &mallory);

    alice.ok(&["group", "add", &group, &bob.user]);
    bob.set(&group, "back", "4");
    assert_eq!(bob.board(&group), json!({ "before": "1", "after": "2", "back": "4" }));
}

#[track_caller]
fn assert_shut_out(outsider: &Home, group: &str, friend: &Home) {
    outsider.refused(&["board", "set", group, "forged", "3"], "not a member");
    outsider.refused(&["board", "show", group], "not a member");
    outsider.refused(&["group", "add", group, &friend.user], "not a member");
}

#[test]
fn a_removed_member_can_export_edits_that_were_refused() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.set(&group, "saved", "1");
    relays.kill(0..5);
    bob.unconfirmed(&["board", "set", &group, "late", "2"]);
    relays.restart(0..5);

    alice.ok(&["group", "remove", &group, &bob.user]);
    bob.refused(&["board", "show", &group], "not a member");
    assert_eq!(bob.ok(&["board", "export", &group]), r#"{"late":"2","saved":"1"}"#);
    assert_eq!(alice.board(&group), json!({ "saved": "1" }));
}

#[test]
fn a_device_talks_only_to_relays_that_hold_the_keys_in_its_file() {
    let relays = Relays::start();
    let mut file = relays.cluster.federation.clone();
    let operators = &mut file.charter.federation.relays;
    for (seat, operator) in operators.iter_mut().enumerate() {
        operator.keys = vec![SecretKey::from(Seed([seat as u8; 32])).public()];
    }
    let path = relays.path("other-keys.toml");
    std::fs::write(&path, file.to_toml()).unwrap();
    let outcome = Home::empty(relays.path("alice")).run(&[
        "init",
        "--federation",
        path.to_str().unwrap(),
        "--timeout",
        "2",
    ]);
    assert!(outcome.stderr.contains("no relay can be reached"), "{outcome:?}");
    outcome.expect(3);
}

#[test]
fn a_token_that_the_maker_did_not_sign_admits_nobody() {
    let relays = Relays::start();
    let forged = AdmissionToken::issue(&Seed([1; 32]).into(), Grant::default());
    let arguments =
        ["init", "--federation", &relays.federation(), "--token", &tessellate_trust::token_text(&forged)];
    Home::empty(relays.path("mallory")).refused(&arguments, "admission token");
}

#[test]
fn a_token_admits_only_its_user_and_an_expired_one_can_be_replaced() {
    let relays = Relays::start();
    let (alice, federation) = (relays.user("alice"), relays.federation());
    let group = alice.group_with(&[]);
    let token =
        |terms: &str| operator(&relays.cluster.dir, &format!("token --keys maker.keys {terms}")).expect(0);
    let (hers, expired) = (token(&format!("--user {}", alice.user)), token("--valid-days 0"));
    let mallory = Home::empty(relays.path("mallory"));
    mallory.refused(&["init", "--federation", &federation, "--token", &hers], "admission token");

    let give_alice = |token: &str| {
        let path = alice.path.join("federation.toml");
        let text = std::fs::read_to_string(&path).unwrap();
        let line = text.lines().find(|line| line.starts_with("token")).unwrap();
        std::fs::write(path, text.replace(line, &format!("token = {token:?}"))).unwrap();
    };
    give_alice(&expired);
    let shown = alice.run(&["board", "show", &group]);
    assert!(shown.code == Some(3) && shown.stderr.contains("admission token"), "{}", shown.stderr);
    give_alice(&hers);
    alice.set(&group, "a", "1");
}

#[test]
fn relays_never_hold_a_links_secret_and_a_link_with_another_admits_nobody() {
    let mut relays = Relays::start();
    let [alice, bob, mallory] = ["alice", "bob", "mallory"].map(|name| relays.user(name));
    let group = alice.group_with(&[]);
    let link = alice.ok(&["invite", "create", &group]);
    bob.ok(&["invite", "join", &link]);
    let (forged, _) =
        InviteLink::create(group.parse().unwrap(), Role::Admin, None, &mut Rng::seed_from_u64(1));
    mallory.refused(&["invite", "join", &forged.to_string()], "unknown");
    alice.assert_members(&group, &[&alice, &bob]);

    relays.kill(0..5);
    let (name, secret) = link.split_once('.').unwrap();
    assert!(holds(&relays.cluster.dir, &name.parse::<GroupId>().unwrap().0));
    assert!(!holds(&relays.cluster.dir, &secret.parse::<Seed>().unwrap().0));
}
