//! Deleting an account.

use std::fs::File;

use serde_json::json;

use crate::harness::{Home, Outcome, Relays};

#[test]
fn a_deleted_account_is_out_of_its_groups_and_its_key_starts_no_device() {
    let mut relays = Relays::start();
    let [ann, eve] = ["ann", "eve"].map(|name| relays.user(name));
    let (shared, own, input) = (ann.group_with(&[&eve]), eve.group_with(&[&ann]), relays.path("key"));
    eve.set(&shared, "by", "eve");
    let delete = |key: &str, timeout: &str| {
        std::fs::write(&input, key).unwrap();
        Outcome::of(
            eve.command(&["account", "delete", "--timeout", timeout]).stdin(File::open(&input).unwrap()),
        )
    };
    delete(&ann.recovery_key, "30").expect_failure("another user's");
    delete(&eve.recovery_key, "30").expect_failure(&own);
    ann.assert_members(&shared, &[&ann, &eve]);

    eve.ok(&["group", "role", &own, &ann.user, "admin"]);
    relays.kill(2..5);
    delete(&eve.recovery_key, "2").expect(3);
    relays.restart(2..5);
    relays.wait_until_ready();
    (0..2).for_each(|_| _ = delete(&eve.recovery_key, "30").expect(0));

    [&shared, &own].into_iter().for_each(|group| ann.assert_members(group, &[&ann]));
    assert_eq!(ann.board(&shared), json!({ "by": "eve" }));
    ann.refused(&["group", "add", &shared, &eve.user], "has published keys");
    let recover = ["recover", "--federation", &relays.federation(), &eve.recovery_key];
    Home::empty(relays.path("laptop")).refused(&recover, "deleted");
}

#[test]
fn a_user_who_is_alone_in_a_group_of_its_own_making_can_end() {
    let relays = Relays::start();
    let (eve, input) = (relays.user("eve"), relays.path("key"));
    eve.group_with(&[]);
    std::fs::write(&input, &eve.recovery_key).unwrap();
    Outcome::of(eve.command(&["account", "delete"]).stdin(File::open(&input).unwrap())).expect(0);
    let recover = ["recover", "--federation", &relays.federation(), &eve.recovery_key];
    Home::empty(relays.path("laptop")).refused(&recover, "deleted");
}
