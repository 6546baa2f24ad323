//! Sizes and single-core times of membership operations: `cargo bench -p tessellate-group`.
//! Arguments pick some of `sizes`, `repair`, `growth`, `company` and `following`.

use std::time::Instant;

use rand::SeedableRng;
use tessellate_group::*;
use tessellate_wire::identity::Credential;
use tessellate_wire::{DeviceId, Rng, SecretKey};

/// As in the product. mls-rs copies the tree several times for each commit, so the allocator matters.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REPEATS: usize = 5;

struct Group {
    rng: Rng,
    /// The founder is first.
    devices: Vec<(Identity, Keyring)>,
    founder: Member,
    relay: Observer,
    chosen: Vec<EpochValue>,
    has_recovery_keys: bool,
}

fn main() {
    let wanted = Vec::from_iter(std::env::args().skip(1).filter(|argument| argument != "--bench"));
    let parts: [(&str, fn()); 5] = [
        ("sizes", measure_sizes),
        ("repair", measure_repair),
        ("growth", measure_growth),
        ("company", measure_company),
        ("following", measure_following),
    ];
    for (name, measure) in parts {
        if wanted.is_empty() || wanted.iter().any(|wanted| wanted == name) {
            measure();
        }
    }
}

const HEADINGS: &str =
    "| Members | Epoch | Body KB | Welcome KB | Propose ms | Relay ms | Member ms | Join ms |";

fn measure_sizes() {
    println!("{HEADINGS}");
    for size in [3, 300, 2000] {
        let mut group = Group::found();
        group.measure(size, "onboard everyone", |group| group.adds(size - 1));
        group.measure(size, "one add", |group| group.adds(1));
        group.measure(size, "one removal", |group| group.removals(size..size + 1));
        group.measure(size, "one key update", |group| group.updates(2..3));
        if size >= 300 {
            let burst = |group: &mut Group| {
                [group.adds(100), group.removals(3..103), group.updates(103..203)].concat()
            };
            group.measure(size, "burst of 300", burst);
        }
        group.measure_storage(size);
    }
}

/// A removal gives the root a key, under which all later newcomers are unmerged.
fn measure_growth() {
    println!("{HEADINGS}");
    for (first, last) in [(1030, 2000), (2060, 4090)] {
        let mut group = Group::found();
        group.grow_to(first);
        let removal = group.removals(50..51);
        group.commit(&removal);
        group.grow_to(last - 1);
        group.measure(last, &format!("one add after growth from {first}"), |group| group.adds(1));
    }
}

/// Each user has a device and a recovery key.
fn measure_company() {
    println!("{HEADINGS}");
    let mut group = Group { has_recovery_keys: true, ..Group::found() };
    group.grow_to(MAX_SEATS - 10);
    group.measure(MAX_SEATS, "one add", |group| group.adds(1));
    group.measure(MAX_SEATS, "one removal", |group| group.removals(50..51));
    group.measure(MAX_SEATS, "one key update", |group| group.updates(2..3));
    group.measure_storage(MAX_SEATS);
}

/// Epochs one after another, in a group whose devices have all named their rules, as real ones do.
/// `SEATS` picks one size. Under callgrind, `--toggle-collect='*as_member*'` or `'*as_relay*'` counts just that.
fn measure_following() {
    println!("| Members | Epoch | Relay ms | Member ms |");
    let sizes = std::env::var("SEATS").map_or(vec![2000, MAX_SEATS], |seats| vec![seats.parse().unwrap()]);
    for size in sizes {
        let mut group = Group::found();
        group.grow_to(size - REPEATS);
        for authors in Vec::from_iter(0..group.devices.len()).chunks(1000) {
            let intents = authors.iter().map(|who| group.ask(*who, Action::FollowRules(RULES_VERSION)));
            let intents = Vec::from_iter(intents);
            group.commit(&intents);
        }
        let mut follower = group.catch_up(1);
        for name in ["add", "removal", "key update", "burst of 300"] {
            let (mut relay, mut member) = (f64::MAX, f64::MAX);
            for turn in 0..REPEATS {
                let intents = match name {
                    "add" => group.adds(1),
                    "removal" => group.removals(50 + turn..51 + turn),
                    "burst of 300" => {
                        [group.removals(100 + 150 * turn..250 + 150 * turn), group.adds(150)].concat()
                    }
                    _ => {
                        let action = group.founder.update_key(&mut group.rng).unwrap();
                        vec![group.ask(0, action)]
                    }
                };
                let value = group.founder.propose(&intents, 0, &mut group.rng).unwrap();
                relay = relay.min(as_relay(&group.relay, &value));
                member = member.min(as_member(&mut follower, &group.devices[1].1, &value.without_welcome()));
                group.choose(value);
            }
            println!("| {size} | {name} | {relay:.2} | {member:.2} |");
        }
    }
}

#[inline(never)]
fn as_relay(relay: &Observer, value: &EpochValue) -> f64 {
    let start = Instant::now();
    relay.validate(value).unwrap();
    start.elapsed().as_secs_f64() * 1e3
}

#[inline(never)]
fn as_member(member: &mut Member, keyring: &Keyring, value: &EpochValue) -> f64 {
    let start = Instant::now();
    member.process(keyring, value).unwrap();
    start.elapsed().as_secs_f64() * 1e3
}

/// How a blank tree fills in as devices commit their own key updates.
fn measure_repair() {
    let mut group = Group::found();
    let adds = group.adds(1999);
    group.commit(&adds);
    println!("| Own updates committed | KB of those commits | KB of the next removal |");
    let mut spent = 0;
    // Leaves are in the order of device ids, so consecutive devices are spread at random.
    for repairs in 0..=64usize {
        if repairs == 0 || repairs.is_power_of_two() {
            let sizes = (1900..2000).step_by(10).map(|target| {
                let removal = group.removals(target..target + 1);
                group.founder.propose(&removal, 0, &mut group.rng).unwrap().body.len()
            });
            println!("| {repairs} | {:.0} | {:.1} |", kilobytes(spent), kilobytes(sizes.sum::<usize>() / 10));
        }
        let who = repairs + 2;
        let mut member = group.catch_up(who);
        let action = member.update_key(&mut group.rng).unwrap();
        let value = member.propose(&[group.ask(who, action)], 0, &mut group.rng).unwrap();
        spent += value.body.len();
        group.choose(value);
    }
}

impl Group {
    fn found() -> Group {
        let mut rng = Rng::seed_from_u64(1);
        let devices = vec![new_device(&mut rng).1];
        let (founder, value) = Member::create(&devices[0].0, Vec::new(), 0, &mut rng).unwrap();
        let relay = Observer::genesis(&value).unwrap().0;
        Group { rng, devices, founder, relay, chosen: vec![value], has_recovery_keys: false }
    }

    fn ask(&mut self, who: usize, action: Action) -> Intent {
        let roster = self.relay.roster();
        Intent::sign(&self.devices[who].0, roster.group(), roster.epoch(), action, &mut self.rng)
    }

    fn adds(&mut self, count: usize) -> Vec<Intent> {
        let add = |_| {
            let (user_key, (identity, keyring)) = new_device(&mut self.rng);
            let (user, mut packages) = (identity.user(), vec![keyring.last_resort().clone()]);
            packages.extend(self.has_recovery_keys.then(|| user_key.recovery_seat().1.last_resort().clone()));
            self.devices.push((identity, keyring));
            self.ask(0, Action::Add { user, role: Role::Editor, packages, revocations: Vec::new() })
        };
        (0..count).map(add).collect()
    }

    fn grow_to(&mut self, seats: usize) {
        while let Some(room @ 1..) = seats.checked_sub(self.relay.roster().seats().count()) {
            let adds = self.adds(room.div_ceil(1 + usize::from(self.has_recovery_keys)).min(1000));
            self.commit(&adds);
        }
    }

    fn removals(&mut self, targets: std::ops::Range<usize>) -> Vec<Intent> {
        targets.map(|who| self.ask(0, Action::RemoveUser(self.devices[who].0.user()))).collect()
    }

    fn updates(&mut self, authors: std::ops::Range<usize>) -> Vec<Intent> {
        let update = |who| {
            let action = self.catch_up(who).update_key(&mut self.rng).unwrap();
            self.ask(who, action)
        };
        authors.map(update).collect()
    }

    fn catch_up(&self, who: usize) -> Member {
        let (identity, mut keyring) = self.devices[who].clone();
        let joined = self.relay.roster().seat(identity.device()).unwrap().joined as usize;
        let mut member = Member::join(&identity, &mut keyring, &self.chosen[joined]).unwrap();
        self.chosen[joined + 1..].iter().for_each(|value| _ = member.process(&keyring, value).unwrap());
        member
    }

    fn commit(&mut self, intents: &[Intent]) {
        let value = self.founder.propose(intents, 0, &mut self.rng).unwrap();
        self.choose(value);
    }

    fn choose(&mut self, value: EpochValue) {
        self.relay = self.relay.validate(&value).unwrap().0;
        let outcomes = self.founder.process(&self.devices[0].1, &value).unwrap().outcomes;
        assert!(outcomes.iter().all(|(_, outcome)| matches!(outcome, Outcome::Committed { .. })));
        self.chosen.push(value);
    }

    fn measure(&mut self, size: usize, name: &str, intents: impl FnOnce(&mut Group) -> Vec<Intent>) {
        let intents = intents(self);
        let (value, propose) = fastest(|| (), |()| self.founder.propose(&intents, 0, &mut self.rng).unwrap());
        let (_, relay) = fastest(|| (), |()| self.relay.validate(&value).unwrap());
        let bare = value.without_welcome();
        let member = (self.chosen.len() > 1).then(|| {
            let follower = self.catch_up(1);
            fastest(
                || follower.clone(),
                |mut member| member.process(&self.devices[1].1, &bare).map(|_| member).unwrap(),
            )
            .1
        });
        let join = value.welcome.as_ref().map(|_| {
            let (identity, keyring) = self.devices.last().unwrap();
            fastest(|| keyring.clone(), |mut keyring| Member::join(identity, &mut keyring, &value).unwrap()).1
        });
        let [member, join] = [member, join].map(|ms| ms.map_or(String::new(), |ms| format!("{ms:.2}")));
        let (body, welcome) = (kilobytes(bare.to_wire().size()), kilobytes(value.to_wire().welcome.len()));
        println!(
            "| {size} | {name} | {body:.1} | {welcome:.1} | {propose:.2} | {relay:.2} | {member} | {join} |"
        );
        self.choose(value);
    }

    fn measure_storage(&mut self, size: usize) {
        let (member, save) = fastest(|| (), |()| self.founder.encode());
        let (_, load) = fastest(|| (), |()| Member::from_bytes(&self.devices[0].0, &member).unwrap());
        println!(
            "{size} members: a member is {:.1} KB, saved in {save:.2} ms, loaded in {load:.2} ms",
            kilobytes(member.len())
        );
        let (relay, save) = fastest(|| (), |()| self.relay.to_bytes());
        let (_, load) = fastest(|| (), |()| Observer::from_bytes(&relay).unwrap());
        println!(
            "{size} members: a relay's is {:.1} KB, saved in {save:.2} ms, loaded in {load:.2} ms",
            kilobytes(relay.len())
        );
    }
}

fn new_device(rng: &mut Rng) -> (Identity, (Identity, Keyring)) {
    let (user_key, key) = (SecretKey::generate(rng), SecretKey::generate(rng));
    let identity = Identity { credential: Credential::issue(&user_key, DeviceId(key.public().0)), key };
    let keyring = Keyring::new(&identity, rng);
    (Identity::of_user(user_key), (identity, keyring))
}

/// The last result, and the shortest time in milliseconds.
fn fastest<I, T>(set_up: impl Fn() -> I, mut run: impl FnMut(I) -> T) -> (T, f64) {
    let timed = (0..REPEATS).map(|_| {
        let (input, start) = (set_up(), Instant::now());
        (run(input), start.elapsed().as_secs_f64() * 1e3)
    });
    timed.reduce(|(_, best), (result, ms)| (result, best.min(ms))).unwrap()
}

fn kilobytes(bytes: usize) -> f64 {
    bytes as f64 / 1e3
}
