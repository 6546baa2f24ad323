//! A group, its relay and its devices, with consensus replaced by a function call.

use std::collections::BTreeMap;

use rand::SeedableRng;
use tessellate_group::*;
use tessellate_wire::identity::Credential;
use tessellate_wire::{DeviceId, GroupId, Rng, SecretKey, UserId};

/// An index into [`World::devices`].
pub type Who = usize;
pub const FOUNDER: Who = 0;
pub const COMMITTED: Outcome = Outcome::Committed { left_out: Vec::new() };

pub struct Device {
    pub identity: Identity,
    pub keyring: Keyring,
    pub member: Option<Member>,
}

pub struct World {
    pub rng: Rng,
    pub unix_s: u64,
    /// How far the date moves with each epoch. The default keeps every user within its allowance.
    pub epoch_length_s: u64,
    pub devices: Vec<Device>,
    pub user_keys: BTreeMap<UserId, SecretKey>,
    pub relay: Observer,
    pub chosen: Vec<EpochValue>,
    pub chapters: Chapters,
}

impl Device {
    pub fn of_user(user_key: &SecretKey, rng: &mut Rng) -> Device {
        let key = SecretKey::generate(rng);
        Device::new(Identity { credential: Credential::issue(user_key, DeviceId(key.public().0)), key }, rng)
    }

    fn new(identity: Identity, rng: &mut Rng) -> Device {
        Device { keyring: Keyring::new(&identity, rng), identity, member: None }
    }
}

impl World {
    pub fn new(seed: u64) -> World {
        World::under(RULES_VERSION, seed)
    }

    pub fn under(rules: u16, seed: u64) -> World {
        let (mut rng, unix_s) = (Rng::seed_from_u64(seed), 1_800_000_000);
        let user_key = SecretKey::generate(&mut rng);
        let mut founder = Device::of_user(&user_key, &mut rng);
        let (member, value) =
            Member::create_under(rules, &founder.identity, Vec::new(), unix_s, &mut rng).unwrap();
        founder.member = Some(member);
        let (relay, _) = Observer::genesis(&value).unwrap();
        let user_keys = [(founder.identity.user(), user_key)].into();
        World {
            rng,
            unix_s,
            epoch_length_s: 30,
            devices: vec![founder],
            user_keys,
            relay,
            chosen: vec![value],
            chapters: Chapters::default(),
        }
    }

    /// The founder, then a user with one device for each role.
    pub fn with(roles: &[Role]) -> World {
        let mut world = World::new(1);
        let adds: Vec<_> = roles
            .iter()
            .map(|role| {
                let who = world.new_user();
                world.add(who, *role)
            })
            .collect();
        assert!(world.commit(FOUNDER, &adds).iter().all(|outcome| *outcome == COMMITTED));
        world
    }

    pub fn from_release_0_3_0() -> World {
        let (members, relay, chosen) = crate::platforms::checks::earlier_epochs();
        let device = |(identity, keyring, member)| Device { identity, keyring, member: Some(member) };
        World { devices: members.into_iter().map(device).collect(), relay, chosen, ..World::new(2) }
    }

    pub fn new_user(&mut self) -> Who {
        let user_key = SecretKey::generate(&mut self.rng);
        let device = Device::of_user(&user_key, &mut self.rng);
        self.user_keys.insert(device.identity.user(), user_key);
        self.adopt(device)
    }

    pub fn link(&mut self, parent: Who) -> Who {
        let (key, parent) = (SecretKey::generate(&mut self.rng), &self.devices[parent].identity);
        let credential = parent.credential.extend(&parent.key, DeviceId(key.public().0));
        let device = Device::new(Identity { key, credential }, &mut self.rng);
        self.adopt(device)
    }

    pub fn adopt(&mut self, device: Device) -> Who {
        self.devices.push(device);
        self.devices.len() - 1
    }

    /// Holds a link's or recovery key's seat, and follows it from the epoch that made it.
    pub fn hold(&mut self, (identity, mut keyring): (Identity, Keyring)) -> Who {
        let joined = self.roster().seat(identity.device()).unwrap().joined as usize;
        let mut member = Member::join(&identity, &mut keyring, &self.chosen[joined]).unwrap();
        for value in &self.chosen[joined + 1..] {
            member.process(&keyring, &value.without_welcome()).unwrap();
        }
        self.adopt(Device { identity, keyring, member: Some(member) })
    }

    pub fn roster(&self) -> &Roster {
        self.relay.roster()
    }

    pub fn group(&self) -> GroupId {
        self.roster().group()
    }

    pub fn id(&self, who: Who) -> DeviceId {
        self.devices[who].identity.device()
    }

    pub fn user(&self, who: Who) -> UserId {
        self.devices[who].identity.user()
    }

    pub fn package(&self, who: Who) -> KeyPackage {
        self.devices[who].keyring.last_resort().clone()
    }

    pub fn member(&self, who: Who) -> &Member {
        self.devices[who].member.as_ref().unwrap()
    }

    pub fn with_member<T>(&mut self, who: Who, call: impl FnOnce(&mut Member, &mut Rng) -> T) -> T {
        call(self.devices[who].member.as_mut().unwrap(), &mut self.rng)
    }

    pub fn ask(&mut self, who: Who, action: Action) -> Intent {
        let (group, epoch) = (self.group(), self.roster().epoch());
        Intent::sign(&self.devices[who].identity, group, epoch, action, &mut self.rng)
    }

    pub fn add(&mut self, who: Who, role: Role) -> Intent {
        let packages = vec![self.package(who)];
        self.ask(FOUNDER, Action::Add { user: self.user(who), role, packages, revocations: Vec::new() })
    }

    pub fn remove(&mut self, asker: Who, who: Who) -> Intent {
        self.ask(asker, Action::RemoveUser(self.user(who)))
    }

    pub fn add_self(&mut self, who: Who) -> Intent {
        self.ask(who, Action::AddDevice(self.package(who)))
    }

    pub fn update(&mut self, who: Who) -> Intent {
        let action = self.with_member(who, |member, rng| member.update_key(rng)).unwrap();
        self.ask(who, action)
    }

    pub fn rejoin(&mut self, who: Who) -> Intent {
        let keyring = self.devices[who].keyring.clone();
        let action = self.with_member(who, |member, rng| member.rejoin(&keyring, rng)).unwrap();
        self.ask(who, action)
    }

    pub fn propose(&mut self, who: Who, intents: &[Intent]) -> Result<EpochValue, Error> {
        let unix_s = self.unix_s;
        self.with_member(who, |member, rng| member.propose(intents, unix_s, rng))
    }

    /// Commits, and checks that everyone with a seat has the new key and nobody else has.
    pub fn commit(&mut self, who: Who, intents: &[Intent]) -> Vec<Outcome> {
        let value = self.propose(who, intents).unwrap();
        let transition = self.choose(&value);
        self.assert_keys_follow_seats();
        transition.outcomes.into_iter().map(|(_, outcome)| outcome).collect()
    }

    /// Has the founder commit one action.
    pub fn decide(&mut self, asker: Who, action: Action) -> Outcome {
        let intent = self.ask(asker, action);
        self.commit(FOUNDER, &[intent]).remove(0)
    }

    /// Gives the value to the relay and every device, and checks that they reach one roster.
    pub fn choose(&mut self, value: &EpochValue) -> Transition {
        let value = EpochValue::from_wire(&value.to_wire()).unwrap();
        let (relay, transition) = self.relay.validate(&value.in_outline().unwrap()).unwrap();
        let (late_relay, _) = self.relay.apply(&value).unwrap();
        assert_eq!(
            late_relay.to_bytes(),
            relay.to_bytes(),
            "a relay that did not vote reaches the same state"
        );
        assert_eq!(relay.welcome(), value.welcome.as_ref());
        if let Some(chapter) = relay.chapter() {
            assert_eq!(self.chapters.add(chapter.hash(), [chapter.0.clone()]), None);
        }
        let value = value.with_chapters(self.chapters.clone());
        for Device { identity, keyring, member } in &mut self.devices {
            match member {
                Some(member) if member.status() != Status::Removed => {
                    assert_eq!(member.process(keyring, &value.without_welcome()).unwrap(), transition);
                }
                _ if relay.roster().access(identity.device()) == Access::None => continue,
                Some(member) => *member = member.join_again(keyring, &value).unwrap(),
                None => *member = Some(Member::join(identity, keyring, &value).unwrap()),
            }
            assert_eq!(member.as_ref().unwrap().roster(), relay.roster());
        }
        self.relay = relay;
        self.chosen.push(value);
        self.unix_s += self.epoch_length_s;
        transition
    }

    pub fn assert_keys_follow_seats(&self) {
        let epoch = self.roster().epoch();
        let mut keys = Vec::new();
        for Device { identity, member, .. } in &self.devices {
            let key = member.as_ref().and_then(|member| member.key(epoch));
            assert_eq!(key.is_some(), self.roster().access(identity.device()) != Access::None);
            keys.extend(key);
        }
        assert!(keys.windows(2).all(|pair| pair[0] == pair[1]));
    }

    /// Stores and reloads the device.
    pub fn restart(&mut self, who: Who) {
        let Device { identity, keyring, member } = &mut self.devices[who];
        *keyring = Keyring::from_bytes(&keyring.to_bytes()).unwrap();
        *member = member.as_mut().map(|member| Member::from_bytes(identity, &member.encode()).unwrap());
    }
}
