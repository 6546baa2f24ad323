//! The faults of a seeded run. One relay at a time has lost data: the next may lose some only once that
//! one has recovered.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tessellate_relay::epochs::LONG_SILENCE;
use tessellate_storage::SimDisk;
use tessellate_wire::{NodeId, RelayId, Rng, Time, UserId};

use super::{Plan, pick, some};
use crate::{Lie, Place, Weather, World, ms};

pub struct Faults {
    kinds: Vec<Fault>,
    chance: f64,
    /// When each fault is to end.
    repairs: Vec<(Time, Repair)>,
    backups: Vec<(NodeId, SimDisk)>,
    forgetful: Option<RelayId>,
    /// While a relay lies about its votes, no two honest ones may be long silent. Faults of relays are then
    /// brief, and the next comes no sooner than this.
    calm_until: Option<Time>,
    /// Users whose devices are never destroyed.
    spared: [UserId; 2],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Weather,
    Cut,
    Partition,
    Pause,
    Kill,
    KillMidStep,
    ShutDown,
    PowerOff,
    PowerOffAll,
    JumpClock,
    SlowDisk,
    FullDisk,
    ResetConnections,
    Wipe,
    RollBack,
    FlipBit,
    MoveShards,
    ChangeKey,
    CrashDevice,
    CutDevice,
    FailDeviceStore,
    CopyDevice,
    DestroyDevice,
}

impl Fault {
    fn silences_relays(self) -> bool {
        matches!(self, Fault::Cut | Fault::Partition | Fault::Pause | Fault::Kill | Fault::ShutDown)
    }
}

enum Repair {
    Heal,
    ClearWeather,
    Start(Place),
    Resume(Place),
    MendDisk(NodeId),
    TellMap(NodeId),
}

impl Faults {
    pub fn begin(plan: &Plan, spared: [UserId; 2], world: &mut World, rng: &mut Rng) -> Faults {
        if let Some(liar) = &plan.liar {
            world.make_liar(liar.relay, &liar.lies, liar.chance);
            world.allow_idle_tamper();
            let victims = some(rng, &world.devices(), 0.5);
            victims.into_iter().for_each(|device| world.prefer_relay(device, liar.relay));
        }
        let chance = pick(rng, &[0.1, 0.25, 0.5]);
        Faults {
            kinds: plan.faults.clone(),
            chance,
            repairs: Vec::new(),
            backups: Vec::new(),
            forgetful: None,
            calm_until: plan.liar.iter().any(|liar| liar.lies.contains(&Lie::Equivocate)).then_some(Time(0)),
            spared,
        }
    }

    pub fn step(&mut self, world: &mut World, rng: &mut Rng) {
        let now = world.now();
        for (_, repair) in self.repairs.extract_if(.., |(due, _)| *due <= now) {
            match repair {
                Repair::Heal => world.heal(),
                Repair::ClearWeather => world.weather = Weather::default(),
                Repair::Start(place) => world.start(place),
                Repair::TellMap(node) => world.tell_map(node),
                Repair::Resume(place) => world.resume(place),
                Repair::MendDisk(node) => {
                    world.slow_disk(node, Duration::ZERO);
                    world.feed_node(node, |core| core.set_disk_nearly_full(false));
                }
            }
        }
        if let Some(fault) = self.kinds.choose(rng).copied().filter(|_| rng.random_bool(self.chance)) {
            let mut lasts = ms(pick(rng, &[0, 100, 500, 1_500, 4_000]));
            if let Some(calm_until) = self.calm_until.as_mut().filter(|_| fault.silences_relays()) {
                if now < *calm_until {
                    return;
                }
                lasts = lasts.min(LONG_SILENCE - ms(1_500));
                *calm_until = now + lasts + ms(1_200);
            }
            let repairs = self.cause(fault, world, rng);
            self.repairs.extend(repairs.into_iter().map(|repair| (now + lasts, repair)));
        }
    }

    fn cause(&mut self, fault: Fault, world: &mut World, rng: &mut Rng) -> Vec<Repair> {
        let (node, device) = (pick(rng, &world.nodes()), pick(rng, &world.devices()));
        let server = pick(rng, &[Place::from(node), node.relay.into()]);
        let anything = pick(rng, &[server, server, device.into()]);
        match fault {
            Fault::Weather => {
                let [loss, duplication, straggling] = [(); 3].map(|()| pick(rng, &[0.0, 0.05, 0.3]));
                world.weather = Weather { loss, duplication, straggling };
                world.note(format_args!("FAULT {:?}", world.weather));
                return vec![Repair::ClearWeather];
            }
            Fault::Cut => {
                for other in some(rng, &world.nodes(), 0.5).into_iter().filter(|other| !server.covers(*other))
                {
                    let (from, to) = pick(rng, &[(server, other.into()), (other.into(), server)]);
                    world.cut_one_way(from, to);
                }
                return vec![Repair::Heal];
            }
            Fault::Partition => {
                let relays = some(rng, &RelayId::ALL, 0.4).into_iter().map(Place::from);
                let side: Vec<_> =
                    relays.chain(some(rng, &world.devices(), 0.4).into_iter().map(Place::from)).collect();
                world.partition(&side);
                return vec![Repair::Heal];
            }
            Fault::CutDevice => {
                for relay in some(rng, &RelayId::ALL, 0.8).into_iter().map(Place::from) {
                    let (from, to) = pick(rng, &[(relay, device.into()), (device.into(), relay)]);
                    world.cut_one_way(from, to);
                }
                return vec![Repair::Heal];
            }
            Fault::Pause => {
                world.pause(anything);
                return vec![Repair::Resume(anything)];
            }
            Fault::SlowDisk => {
                world.slow_disk(node, ms(pick(rng, &[20, 300, 2_000])));
                return vec![Repair::MendDisk(node)];
            }
            Fault::FullDisk => {
                world.note(format_args!("FAULT the disk of {:?} is nearly full", Place::from(node)));
                world.feed_node(node, |core| core.set_disk_nearly_full(true));
                return vec![Repair::MendDisk(node)];
            }
            Fault::PowerOffAll => {
                RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
                return RelayId::ALL.map(|relay| Repair::Start(relay.into())).into();
            }
            Fault::CrashDevice | Fault::FailDeviceStore => {
                match (fault, rng.random()) {
                    (Fault::FailDeviceStore, _) => world.fail_store(device, rng.random_range(0..4)),
                    (_, true) => world.power_off(device),
                    (_, false) => world.kill_after_steps(device, rng.random_range(0..6)),
                }
                return vec![Repair::Start(device.into())];
            }
            // The node's last word is one packet, which may be lost.
            Fault::ShutDown if world.now().0.count_ones().is_multiple_of(2) => world.shut_down(node),
            Fault::ShutDown => world.terminate(node),
            Fault::Kill => world.kill(server),
            Fault::KillMidStep => world.kill_after_steps(node, rng.random_range(0..40)),
            Fault::PowerOff => world.power_off(server),
            Fault::JumpClock => {
                let wall_s = pick(rng, &[-86_400, -30, 0, 30, 86_400]);
                world.jump_clock(anything, wall_s, ms(pick(rng, &[0, 1_000, 60_000])));
            }
            Fault::ChangeKey => {
                world.change_key(node.relay);
                self.spread_charter(world, rng);
                return Vec::new();
            }
            Fault::ResetConnections => world.reset_connections(anything),
            Fault::CopyDevice if world.devices().len() < 7 => _ = world.copy_device(device),
            Fault::DestroyDevice if !self.spared.contains(&world.user(device)) => {
                world.destroy(device);
            }
            Fault::CopyDevice | Fault::DestroyDevice => {}
            Fault::Wipe | Fault::RollBack | Fault::FlipBit | Fault::MoveShards => {
                return self.lose_data(fault, node, world, rng);
            }
        }
        vec![Repair::Start(server)]
    }

    /// Each node hears of the new map in its own time, so two may take themselves for a shard's owner.
    fn move_shards(&mut self, relay: RelayId, world: &mut World, rng: &mut Rng) -> Vec<Repair> {
        world.move_shards(relay, pick(rng, &[&[0][..], &[1], &[0, 1], &[1, 0], &[2, 0, 1]]));
        self.backups.clear();
        self.spread_charter(world, rng);
        Vec::new()
    }

    fn spread_charter(&mut self, world: &World, rng: &mut Rng) {
        for node in world.nodes() {
            self.repairs
                .push((world.now() + ms(pick(rng, &[0, 200, 200, 1_000, 3_000])), Repair::TellMap(node)));
        }
    }

    fn lose_data(&mut self, fault: Fault, node: NodeId, world: &mut World, rng: &mut Rng) -> Vec<Repair> {
        let node = match fault {
            Fault::RollBack if self.backups.is_empty() => {
                self.backups.push((node, world.copy_disk(node)));
                return Vec::new();
            }
            Fault::RollBack => self.backups[0].0,
            _ => node,
        };
        // A saved edit may be on just two relays, with only its author's outbox behind them.
        let are_authors_mortal = self.kinds.contains(&Fault::DestroyDevice);
        if self
            .forgetful
            .is_some_and(|relay| relay != node.relay && (are_authors_mortal || !world.has_recovered(relay)))
        {
            return Vec::new();
        }
        self.forgetful = Some(node.relay);
        match fault {
            Fault::RollBack => world.restore_disk(node, self.backups.remove(0).1),
            Fault::FlipBit => world.damage_disk(node),
            Fault::MoveShards => return self.move_shards(node.relay, world, rng),
            _ => world.wipe(node),
        }
        if rng.random() {
            world.power_off(node);
        }
        vec![Repair::Start(node.into())]
    }
}
