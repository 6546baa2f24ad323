//! Owners that have little time to spare are struck all at once. They must get back to their old rate by themselves.

use std::time::Duration;

use tessellate_device::EditId;
use tessellate_sim::{Dev, Setup, World, ms};
use tessellate_wire::{GroupId, NodeId, RelayId, Shard};

const TEAMS: usize = 20;
const TEAM: usize = 3;
/// Of each device.
const CLOSED_GROUPS: usize = 8;
const EDITS_PER_S: usize = 10;

/// Teams in every region. Each has one board open, and its members are in other groups too.
struct Town {
    world: World,
    teams: Vec<([Dev; TEAM], GroupId)>,
    typed: usize,
}

impl Town {
    fn new(seed: u64, gateways: usize, share: f64) -> Town {
        let mut world = World::with(Setup { gateways: [gateways; 5], ..Setup::new(seed) });
        let found = |nth: usize| {
            let devices: [Dev; TEAM] = world.add_users();
            for (member, device) in devices.into_iter().enumerate() {
                world.prefer_relay(device, RelayId::ALL[(nth + member / 2) % 5]);
                world.closed_groups(device, CLOSED_GROUPS);
            }
            (devices, world.group_of(devices[0], &devices[1..]))
        };
        let teams = (0..TEAMS).map(found).collect();
        world.run_for(Duration::from_secs(10));
        let mut town = Town { world, teams, typed: 0 };
        town.strike_owners(|world, owner| world.starve(owner, share));
        town
    }

    fn strike_owners(&mut self, fault: impl Fn(&mut World, NodeId)) {
        for relay in RelayId::ALL {
            let owner = self.world.federation().owner(relay, Shard(0));
            fault(&mut self.world, owner);
        }
    }

    fn assert_prompt_after(&mut self, seconds: usize, fault: &str) {
        self.type_for(seconds, EDITS_PER_S);
        let prompt = self.type_for(10, EDITS_PER_S);
        assert!(prompt > 0.8, "only {prompt:.2} of the edits are prompt {seconds} s after {fault}");
    }

    /// How many edits some member of their team has yet to see.
    fn lacking(&self) -> usize {
        let is_lacking = |key: &usize| {
            let (devices, group) = self.teams[key % self.teams.len()];
            !devices.iter().all(|device| self.world.board(*device, group).contains_key(&key.to_string()))
        };
        (1..=self.typed).filter(is_lacking).count()
    }

    /// Returns the share of the edits that were saved and seen by their teams within three seconds.
    fn type_for(&mut self, seconds: usize, per_s: usize) -> f64 {
        let (mut edits, mut prompt): (Vec<(usize, EditId)>, usize) = (Vec::new(), 0);
        for nth in 0..seconds * per_s {
            self.typed += 1;
            let (devices, group) = self.teams[self.typed % self.teams.len()];
            let author = devices[self.typed / self.teams.len() % TEAM];
            edits.push((self.typed, self.world.set(author, group, &self.typed.to_string(), "1")));
            self.world.run_for(ms(1000) / per_s as u32);
            if let Some((key, edit)) = nth.checked_sub(3 * per_s).map(|due| edits[due]) {
                let (devices, group) = self.teams[key % self.teams.len()];
                let sees = |device: &Dev| self.world.board(*device, group).contains_key(&key.to_string());
                prompt += usize::from(self.world.is_saved(edit) && devices.iter().all(sees));
            }
        }
        prompt as f64 / (seconds.saturating_sub(3) * per_s) as f64
    }
}

/// One town plays them all, since founding it takes longer than they do. Its owners need about 0.0025 of a processor.
#[test]
fn owners_recover_from_a_pause_from_a_storm_and_from_a_burst() {
    let mut town = Town::new(1, 2, 0.004);
    town.assert_prompt_after(0, "nothing");

    town.strike_owners(World::pause);
    town.type_for(15, EDITS_PER_S);
    town.strike_owners(World::resume);
    town.assert_prompt_after(30, "a pause");

    town.world.devices().into_iter().for_each(|device| town.world.reset_connections(device));
    town.assert_prompt_after(10, "a storm");

    let prompt = town.type_for(30, 6 * EDITS_PER_S);
    assert!(prompt > 0.7, "only {prompt:.2} of the edits are prompt during a burst");
    town.assert_prompt_after(30, "a burst");

    // Devices lack edits at the end of this, but only since they are late.
    town.world.starve(NodeId { relay: RelayId::ALL[0], number: 1 }, 0.004);
    town.world.plan_moves(RelayId::ALL[0], &[0, 1]);
    town.world.nodes().into_iter().for_each(|node| town.world.tell_map(node));
    town.type_for(15, 8 * EDITS_PER_S);
    town.world.run_for(Duration::from_secs(40));
    assert_eq!(town.lacking(), 0, "edits are missing after a move of shards in a burst");
    town.world.stop_starving(RelayId::ALL[0]);
    town.world.run_until("the move has ended", |world| world.has_handed_over(RelayId::ALL[0]));
}

#[test]
#[should_panic(expected = "are prompt 20 s after a spike")]
fn owners_are_prompt_within_twenty_seconds_of_a_spike_far_beyond_what_they_can_carry() {
    let mut town = Town::new(1, 2, 0.004);
    town.type_for(8, 60 * EDITS_PER_S);
    town.assert_prompt_after(20, "a spike");
}
