//! Three relays with no member certify a Welcome of their own making. See `journal/bugs/made-up-checkpoint.md`.

use rand::SeedableRng;
use tessellate_wire::{Rng, SecretKey, decode, encode};

use crate::chapter::Bookmark;
use crate::value::{Welcome, part_hash};
use crate::*;

type Device = (Identity, Keyring);

struct Scene {
    rng: Rng,
    victim: Device,
    /// The victim's state in the real group.
    member: Member,
    forger: Device,
    forgers_key: ContentKey,
    forged: EpochValue,
}

fn add(identity: &Identity, package: &KeyPackage) -> Action {
    let (user, packages) = (identity.user(), vec![package.clone()]);
    Action::Add { user, role: Role::Editor, packages, revocations: Vec::new() }
}

fn commit(member: &mut Member, keyring: &Keyring, action: Action, rng: &mut Rng) -> EpochValue {
    let intent = Intent::sign(member.identity(), member.roster().group(), member.epoch(), action, rng);
    let value = member.propose(&[intent], 0, rng).unwrap();
    member.process(keyring, &value).unwrap();
    value
}

/// The forger seats the victim in a group of its own, and gives that the real group's id and public history.
fn scene() -> Scene {
    scene_under(RULES_VERSION)
}

fn scene_under(rules: u16) -> Scene {
    let mut rng = Rng::seed_from_u64(1);
    let [founder, mut victim, forger] =
        [(); 3].map(|()| Identity::derive(&SecretKey::generate(&mut rng), PackageKind::LastResort));
    let seat_victim = add(&victim.0, victim.1.last_resort());
    let (_, genesis) =
        Member::create_under(rules, &founder.0, vec![seat_victim.clone()], 0, &mut rng).unwrap();
    let mut member = Member::join(&victim.0, &mut victim.1, &genesis).unwrap();
    let rotation = member.update_key(&mut rng).unwrap();
    let last = commit(&mut member, &victim.1, rotation, &mut rng);

    let (mut own, _) = Member::create(&forger.0, Vec::new(), 0, &mut rng).unwrap();
    let filler = own.set_title("", &mut rng).unwrap();
    commit(&mut own, &forger.1, filler, &mut rng);
    let mut forged = commit(&mut own, &forger.1, seat_victim, &mut rng);

    let mut history = genesis.open_welcome().unwrap().0.history;
    history.push(last.header.key, last.header.link.as_slice());
    history.push(forged.header.key, &[]);
    let welcome: Welcome = decode(forged.welcome.as_ref().unwrap()).unwrap();
    let mut roster: Roster = decode(&welcome.roster).unwrap();
    roster.history = Bookmark::default().digest_with(&history);
    roster.take_founding_from(member.roster());
    let welcome = Welcome { roster: encode(&roster).into(), history, ..welcome };
    (forged.header.group, forged.header.roster) = (genesis.group(), part_hash(&welcome.roster));
    forged.welcome = Some(encode(&welcome).into());
    let forged = forged.signed_again(&forger.0);
    Scene { rng, victim, member, forger, forgers_key: own.key(2).unwrap(), forged }
}

/// Whether the links that a device's chores would post lead from `key` to the real group's newest key.
fn gives_away(member: &Member, key: &ContentKey, secret: ContentKey) -> bool {
    matches!(member.missing_links(), Some(Action::ShareKeys(links))
        if links.iter().any(|link| link.open(key) == secret))
}

#[test]
fn a_made_up_checkpoint_gets_no_key() {
    let Scene { victim, mut member, forgers_key, forged, .. } = scene();
    let secret = member.key(1).unwrap();
    let _ = member.resume(&victim.1, &forged);
    let seals = member.key(member.epoch()) == Some(forgers_key);
    let shares = gives_away(&member, &forgers_key, secret);
    assert!(!seals && !shares, "sealed under their key: {seals}, shared its old keys: {shares}");
}

#[test]
fn nor_does_one_that_locks_the_device_out() {
    let Scene { mut rng, victim, mut member, mut forger, forged, .. } = scene();
    let secret = member.key(1).unwrap();
    let forged = forged.with_unusable_welcome(&forger.0).unwrap();
    if member.resume(&victim.1, &forged).is_err() {
        return;
    }
    assert_eq!(member.status(), Status::LockedOut);
    let rejoin = member.rejoin(&victim.1, &mut rng).unwrap();
    let rejoin = Intent::sign(&victim.0, forged.group(), member.epoch(), rejoin, &mut rng);
    let packages = [forger.1.last_resort().clone(), victim.1.last_resort().clone()];
    let reset = member.propose_reset(&packages, &[rejoin], 0, &mut rng).unwrap();
    let mut theirs = Member::join(&forger.0, &mut forger.1, &forged).unwrap();
    theirs.process(&forger.1, &reset).unwrap();
    assert!(theirs.key(1) != Some(secret), "its reset gave them the old keys");
}

/// It makes the calls of a device that was told of its removal, and is then seated again.
#[test]
fn nor_does_a_made_up_welcome_to_a_known_group() {
    let Scene { mut victim, member: earlier, forgers_key, forged, .. } = scene();
    let member = earlier.join_again(&mut victim.1, &forged).unwrap();
    let seals = member.key(member.epoch()) == Some(forgers_key);
    let shares = gives_away(&member, &forgers_key, earlier.key(1).unwrap());
    assert!(!seals && !shares, "sealed under their key: {seals}, shared its old keys: {shares}");
}

#[test]
fn probation_outlasts_a_restart_and_the_forgers_later_epochs() {
    let Scene { mut rng, victim, mut member, mut forger, forged, .. } = scene();
    let secret = member.key(1);
    member.resume(&victim.1, &forged).unwrap();
    let mut member = Member::from_bytes(&victim.0, &member.encode()).unwrap();
    let rotation = member.update_key(&mut rng).unwrap();
    let next = commit(&mut member, &victim.1, rotation, &mut rng);
    assert!(member.is_on_probation() && member.key(3).is_none() && member.key(1) == secret);
    assert!(member.skipped_links().is_empty() && member.set_title("plans", &mut rng).is_err());
    let mut theirs = Member::join(&forger.0, &mut forger.1, &forged).unwrap();
    theirs.process(&forger.1, &next).unwrap();
    assert!(theirs.key(1) != secret);
}

#[test]
fn a_link_recognises_only_its_own_group() {
    let Scene { mut rng, mut victim, member, forged, .. } = scene();
    let link: InviteLink =
        InviteLink::create_by(&member, Role::Editor, &mut rng).0.to_string().parse().unwrap();
    assert!(link.is_bound() && link.recognises(&member));
    assert!(!link.recognises(&Member::join(&victim.0, &mut victim.1, &forged).unwrap()));
    assert!(!InviteLink::create(link.group, Role::Editor, None, &mut rng).0.is_bound());
}

fn assert_first_welcome_gets_nothing(rules: u16) {
    let Scene { mut victim, forgers_key, forged, .. } = scene_under(rules);
    let joined = Member::join(&victim.0, &mut victim.1, &forged).unwrap();
    assert!(joined.key(2) != Some(forgers_key), "it would seal under their key");
    let again = joined.join_again(&mut victim.1, &forged).unwrap();
    assert!(again.is_on_probation(), "a second Welcome ends its probation");
}

#[test]
fn nor_does_a_made_up_first_welcome_without_a_link() {
    assert_first_welcome_gets_nothing(RULES_VERSION);
}

/// A known issue: such a group's id binds nothing that a newcomer can check.
#[test]
#[should_panic(expected = "it would seal under their key")]
fn nor_does_one_to_a_group_that_an_earlier_release_founded() {
    assert_first_welcome_gets_nothing(6);
}

#[test]
fn a_first_welcome_with_the_forgers_own_history_is_refused() {
    let Scene { mut rng, mut victim, member, .. } = scene();
    let forged = EpochValue::made_up(member.roster().group(), victim.1.last_resort(), &mut rng).unwrap();
    assert!(Member::join(&victim.0, &mut victim.1, &forged).is_err());
}
