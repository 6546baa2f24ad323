//! Runs in which operators move shards without regard to each other, while nodes restart and one disk is lost.

use rand::RngExt;
use tessellate_device::membership::Change;
use tessellate_wire::ids::SHARDS;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{NodeId, RelayId, Rng, Time};

use super::faults::{Fault, Faults};
use super::work::Work;
use super::{Buckets, Plan, STEPS, build_world, pick, some};
use crate::checks::PLAINTEXT;
use crate::dice::Dice;
use crate::{Dev, Fate, Message, Setup, World, ms};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Moves {
    /// Each owner has one range of shards.
    #[default]
    Ranges,
    /// Owners have several, and most keep some while they gain and lose others.
    Scattered,
    /// Operators sign plans, by which up to a quarter of the shards move.
    Planned,
}

impl Moves {
    fn layouts(self) -> &'static [&'static [u16]] {
        match self {
            Moves::Ranges => &[&[0], &[1], &[2], &[0, 1], &[1, 0], &[2, 0, 1]],
            Moves::Scattered => &[&[0], &[0, 1, 0, 1], &[0, 1, 1, 0], &[0, 2, 1, 2], &[1, 0, 2, 0, 1, 2, 0]],
            Moves::Planned => {
                &[&[0], &[0, 0, 0, 1, 0, 0, 0, 0], &[0, 0, 0, 2, 0, 0, 1, 0], &[0, 0, 0, 0, 0, 0, 2, 0]]
            }
        }
    }
}

/// Plays the seed, and panics if a promise breaks. Returns the most relays that were moving shards at once.
pub fn run_moving_seed(seed: u64, moves: Moves, is_tracing: bool) -> usize {
    use Fault::{Kill, KillMidStep, Partition, Pause, PowerOff, ShutDown, Weather};
    let mut dice = Dice::new(seed);
    let rng = &mut dice.next("setup");
    let faults = some(rng, &[Kill, KillMidStep, ShutDown, PowerOff, Pause, Partition, Weather], 0.5);
    let plan = Plan { faults, liar: None, ..Plan::of(seed) };
    let mut world = build_world(&plan, Setup { is_tracing, ..Setup::seeded(seed) }, rng);
    let mut work = Work::begin(seed, &plan, &mut world);
    let mut buckets = Buckets::begin(seed, &mut work, &mut world);
    let mut faults = Faults::begin(&plan, work.needed_users(&world), &mut world, rng);
    let (mut operators, wipe_at) =
        (Operators { moves, skips_maps: seed % 2 == 1, ..Operators::default() }, rng.random_range(0..STEPS));
    if seed.is_multiple_of(3) {
        // Release 0.4 left trimmed boards without any.
        world.tamper(|packet| match packet.message {
            Message::Peer(PeerMessage::Endorsement(_)) => Fate::Drop,
            _ => Fate::Deliver,
        });
        world.allow_idle_tamper();
    }
    for step in 0..STEPS {
        faults.step(&mut world, &mut dice.next("faults"));
        buckets.step(&mut world);
        operators.step(&mut world, &mut dice.next("operators"), &work);
        if step == wipe_at {
            let node = pick(rng, &world.nodes());
            world.wipe(node);
            world.start(node);
        }
        work.step(&mut world, &mut dice.next("work"));
        world.run_for(ms(dice.next("gap").random_range(0..400)));
    }
    world.note(format_args!("FAULT the faults end"));
    world.settle();
    // By now the boards are trimmed, and their writers may have changed since.
    if rng.random_ratio(1, 2) {
        RelayId::ALL.into_iter().for_each(|relay| world.move_shards(relay, &[3]));
        world.settle();
    }
    work.finish(&mut world);
    operators.most_at_once
}

#[derive(Default)]
struct Operators {
    /// When each node hears of the newest maps.
    tellings: Vec<(Time, NodeId)>,
    moves: Moves,
    most_at_once: usize,
    /// Each move comes behind a map that no node sees.
    skips_maps: bool,
}

impl Operators {
    /// Each waits only for its own relay's last move, as the manual asks.
    fn step(&mut self, world: &mut World, rng: &mut Rng, work: &Work) {
        let now = world.now();
        self.tellings.extract_if(.., |(due, _)| *due <= now).for_each(|(_, node)| world.tell_map(node));
        let settled: Vec<RelayId> =
            RelayId::ALL.into_iter().filter(|relay| world.has_handed_over(*relay)).collect();
        if settled.is_empty() || !rng.random_ratio(1, 6) {
            return;
        }
        let movers = some(rng, &settled, 0.7);
        let mut stopped = Vec::new();
        if let [first, .., last] = movers[..]
            && rng.random_ratio(1, 3)
        {
            remove_a_writer_unheard_by([first, last], work, world);
            stopped.extend(world.nodes().into_iter().filter(|node| [first, last].contains(&node.relay)));
            stopped.iter().for_each(|node| world.kill(*node));
            world.heal();
        }
        for relay in &movers {
            if self.skips_maps {
                world.sign_idle_map(*relay);
            }
            let mut owners = pick(rng, self.moves.layouts()).to_vec();
            if self.moves == Moves::Planned {
                // So that the fourth place has the first group.
                let (places, place) = (owners.len(), usize::from(work.groups[0].shard().0 / (SHARDS / 8)));
                owners.rotate_right((place + 5) % places);
                world.plan_moves(*relay, &owners);
            } else {
                world.move_shards(*relay, &owners);
            }
        }
        for node in stopped {
            world.tell_map(node);
            world.start(node);
        }
        self.most_at_once = self.most_at_once.max(movers.len());
        let delays = [0, 0, 200, 200, 1_000, 3_000];
        self.tellings.extend(world.nodes().into_iter().map(|node| (now + ms(pick(rng, &delays)), node)));
    }
}

/// Those two then hold all that shows its last edit to be saved, since the writer never returns.
fn remove_a_writer_unheard_by(signers: [RelayId; 2], work: &Work, world: &mut World) {
    let (group, spared) = (work.groups[0], work.needed_users(world));
    let may_write = |device: &Dev| {
        world.is_awake(*device)
            && !spared.contains(&world.user(*device))
            && world.device(*device).document(group.first_board()).is_some()
            && world.device(*device).check_writable(group.first_board()).is_ok()
    };
    let Some(writer) = world.devices().into_iter().find(may_write) else { return };
    if !world.is_awake(work.founder) {
        return;
    }
    world.partition(&[signers[0].into(), signers[1].into(), writer.into()]);
    let edit = world.try_set(writer, group, "a", PLAINTEXT);
    let removal = world.try_change(work.founder, group, Change::Remove { user: world.user(writer) });
    world.run_within(ms(10_000), |world| {
        edit.iter().all(|edit| world.is_saved(*edit))
            && removal.iter().all(|removal| world.outcome(work.founder, *removal).is_some())
    });
    world.destroy(writer);
}
