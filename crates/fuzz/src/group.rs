//! What a faulty member can sign. Each input is signed afresh, so that it gets past the signature check.

use std::sync::LazyLock;

use rand::SeedableRng;
use tessellate_group::{
    Action, Directory, EpochValue, Identity, Intent, InviteLink, Keyring, Mail, Member, Observer, Revocation,
    Role,
};
use tessellate_wire::epoch::LeafProof;
use tessellate_wire::identity::Credential;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{DeviceId, Rng, SecretKey, StreamId, Topic, encode};

const NOW_UNIX_S: u64 = 1_800_000_000;

/// Ann and Bob are admins, and Cy is not a member yet.
struct Scene {
    ann: Seat,
    bob: Seat,
    cy: (Identity, Keyring),
    relay: Observer,
    actions: Vec<Action>,
    /// By Ann: adds Cy, and gives Bob a new key.
    next: EpochValue,
}

struct Seat {
    identity: Identity,
    keyring: Keyring,
    member: Member,
}

static SCENE: LazyLock<Scene> = LazyLock::new(|| {
    let rng = &mut rng();
    let [ann, mut bob, cy] = [(); 3].map(|()| {
        let (user_key, key) = (SecretKey::generate(rng), SecretKey::generate(rng));
        let identity = Identity { credential: Credential::issue(&user_key, DeviceId(key.public().0)), key };
        let keyring = Keyring::new(&identity, rng);
        (identity, keyring)
    });
    let add = |(identity, keyring): &(Identity, Keyring)| Action::Add {
        user: identity.user(),
        role: Role::Admin,
        packages: vec![keyring.last_resort().clone()],
        revocations: Vec::new(),
    };
    let (mut anns, genesis) =
        Member::create(&ann.0, vec![add(&bob)], NOW_UNIX_S, rng).expect("a valid group");
    let mut bobs = Member::join(&bob.0, &mut bob.1, &genesis).expect("a valid Welcome");
    let group = genesis.group();
    let (link, create_link) = InviteLink::create(group, Role::Editor, Some(NOW_UNIX_S + 1), rng);
    let package = cy.1.last_resort().clone();
    let actions = vec![
        add(&cy),
        create_link,
        Action::AddDevice(package.clone()),
        Action::Join { pass: LeafProof::new(&link.seat().0.key, group, cy.0.device()), package },
        Action::RemoveUser(cy.0.user()),
        Action::SetRole { user: bob.0.user(), role: Role::Viewer },
        Action::Revoke(Revocation::sign(&bob.0, cy.0.device(), vec![ann.0.device()])),
        Action::Rejoin(bob.1.last_resort().clone()),
        Action::Leave,
        bobs.set_title("title", rng).expect("Bob has the key"),
        bobs.update_key(rng).expect("Bob has a leaf"),
    ];
    let intents =
        [&actions[0], &actions[10]].map(|action| Intent::sign(&bob.0, group, 0, action.clone(), rng));
    Scene {
        next: anns.propose(&intents, NOW_UNIX_S, rng).expect("valid intents"),
        relay: Observer::genesis(&genesis).expect("a valid group").0,
        ann: Seat { identity: ann.0, keyring: ann.1, member: anns },
        bob: Seat { identity: bob.0, keyring: bob.1, member: bobs },
        cy,
        actions,
    }
});

pub fn actions() -> Vec<Vec<u8>> {
    SCENE.actions.iter().map(encode).collect()
}

/// Whatever Bob asks for, Ann can decide it in a commit that relays accept. Otherwise it would block the group.
pub fn commit_action(action: &[u8]) -> bool {
    let Scene { ann, bob, relay, .. } = &*SCENE;
    let group = relay.roster().group();
    let record = signed(&Topic::Intents(group), Kind::Intent, action, &bob.identity);
    let Ok(intent) = Intent::parse(group, &record) else { return false };
    if relay.roster().would_unseat(&intent, ann.identity.device()) {
        return true;
    }
    let value = ann.member.clone().propose(&[intent], NOW_UNIX_S, &mut rng()).expect("it can be decided");
    assert!(follow(&value), "relays refuse an honest commit");
    true
}

pub fn bodies() -> Vec<Vec<u8>> {
    vec![SCENE.next.body.to_vec()]
}

pub fn follow_body(body: &[u8]) -> bool {
    follow(&EpochValue { body: body.to_vec().into(), ..SCENE.next.clone() }.signed_again(&SCENE.ann.identity))
}

pub fn welcomes() -> Vec<Vec<u8>> {
    SCENE.next.welcome.iter().map(|welcome| welcome.to_vec()).collect()
}

pub fn follow_welcome(welcome: &[u8]) -> bool {
    follow(
        &EpochValue { welcome: Some(welcome.to_vec().into()), ..SCENE.next.clone() }
            .signed_again(&SCENE.ann.identity),
    )
}

pub fn mail() -> Vec<Vec<u8>> {
    let Seat { identity, keyring, .. } = &SCENE.bob;
    let revocation = Revocation::sign(identity, SCENE.cy.0.device(), Vec::new());
    [keyring.mail(), Mail::Revocation(revocation)].iter().map(encode).collect()
}

/// Whatever Bob publishes, a request to add him can be made from it.
pub fn read_mail(mail: &[u8]) -> bool {
    let bob = &SCENE.bob.identity;
    let mut directory = Directory::new(bob.user());
    directory.insert([signed(&Topic::Keys(bob.user()), Kind::Mail, mail, bob)], |_| true)
        && commit_action(&encode(&directory.add(Role::Admin, NOW_UNIX_S, &mut rng())))
}

/// Whether relays accept the value. If they do, it may be chosen, so every member must reach their roster.
fn follow(value: &EpochValue) -> bool {
    let Scene { bob, cy, relay, .. } = &*SCENE;
    let Ok((relay, _)) = relay.validate(value) else { return false };
    let mut member = bob.member.clone();
    member.process(&bob.keyring, &value.without_welcome()).expect("a member follows what relays accept");
    assert_eq!(member.roster(), relay.roster());
    if relay.roster().seat(cy.0.device()).is_some() {
        let newcomer =
            Member::join(&cy.0, &mut cy.1.clone(), value).expect("a newcomer follows what relays accept");
        assert_eq!(newcomer.roster(), relay.roster());
    }
    true
}

fn signed(topic: &Topic, kind: Kind, body: &[u8], author: &Identity) -> Vec<u8> {
    let header = Header { kind, epoch: 0, author: author.device(), stream: StreamId([0; 8]), sequence: 0 };
    Record::author(topic, header, body, &author.key)
}

fn rng() -> Rng {
    Rng::seed_from_u64(0)
}
