//! A vault and its secret give any member a new device, with nobody else online.

use serde_json::json;

use crate::harness::{Home, Relays, noise};

fn file(relays: &Relays, name: &str, text: &str) -> String {
    std::fs::write(relays.path(name), text).unwrap();
    relays.path(name).display().to_string()
}

fn hex_digits(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn a_vault_signs_a_viewer_in_and_a_wrong_or_weak_secret_changes_nothing() {
    let relays = Relays::start();
    let (ann, bob, federation) = (relays.user("ann"), relays.user("bob"), relays.federation());
    let group = ann.group_with(&[]);
    ann.set(&group, "plan", "ship");
    ann.ok(&["group", "add", &group, &bob.user, "--role", "viewer"]);
    let random = noise(64);
    let secret = file(&relays, "secret", &hex_digits(&random[..32]));
    let other = file(&relays, "other", &hex_digits(&random[32..]));
    let weak = file(&relays, "weak", "correct horse battery staple");
    bob.refused(&["recovery-key", "wrap", &bob.recovery_key, "--secret-file", &weak], "32 random bytes");
    bob.refused(&["recovery-key", "wrap", &ann.recovery_key, "--secret-file", &secret], "another user's");
    let vault = bob.ok(&["recovery-key", "wrap", &bob.recovery_key, "--secret-file", &secret]);
    let vault = file(&relays, "vault", &vault);

    let laptop = Home::empty(relays.path("laptop"));
    let recover =
        |vault, secret| ["recover", "--federation", &federation, "--vault", vault, "--secret-file", secret];
    laptop.refused(&recover(&vault, &other), "does not open this vault");
    laptop.refused(&recover(&secret, &secret), "not a valid vault");
    assert!(!laptop.path.exists());
    (0..2).for_each(|_| assert_eq!(laptop.ok(&recover(&vault, &secret)), bob.user));
    assert_eq!(laptop.board(&group), json!({ "plan": "ship" }));
    laptop.refused(&["board", "set", &group, "plan", "sink"], "not write");

    laptop.ok(&["recovery-key", "replace", &bob.recovery_key]);
    bob.refused(&["recovery-key", "wrap", &bob.recovery_key, "--secret-file", &secret], "current one");
    Home::empty(relays.path("thief")).refused(&recover(&vault, &secret), "current one");
}
