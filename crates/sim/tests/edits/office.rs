//! A team that keeps typing, and the measures of how long it waits.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessellate_device::EditId;
use tessellate_sim::{Dev, Place, Setup, World, ms, relay};
use tessellate_wire::{GroupId, RelayId, Time};

use crate::team;

pub type Fault = fn(&mut World, RelayId);

pub const ALL: [usize; 5] = [0, 1, 2, 3, 4];

/// An editor in each region, typing five times a second.
pub struct Office {
    pub world: World,
    pub group: GroupId,
    pub editors: [(Dev, VecDeque<EditId>); 5],
}

impl Office {
    pub fn new(seed: u64) -> Office {
        Office::with(Setup::new(seed))
    }

    pub fn with(setup: Setup) -> Office {
        let mut world = World::with(setup);
        let (devices, group) = team(&mut world);
        let mut office = Office { world, group, editors: devices.map(|device| (device, VecDeque::new())) };
        office.longest_stall(3);
        office
    }

    pub fn strike(&mut self, fault: Fault, seats: &[usize]) {
        seats.iter().for_each(|seat| fault(&mut self.world, relay(*seat)));
    }

    /// Leaves the editors with only these relays.
    pub fn cut_off_with(&mut self, seats: &[usize]) {
        let relays = seats.iter().map(|seat| relay(*seat).into());
        self.world.partition(&self.devices().map(Place::from).into_iter().chain(relays).collect::<Vec<_>>());
    }

    /// Types for so many seconds. Returns the longest that any editor went with nothing saved.
    pub fn longest_stall(&mut self, seconds: u32) -> Duration {
        let (mut progress_at, mut longest) = ([self.world.now(); 5], Duration::ZERO);
        for _ in 0..seconds * 5 {
            for (device, unsaved) in &mut self.editors {
                unsaved.push_back(self.world.set(*device, self.group, "typing", "1"));
            }
            self.world.run_for(ms(200));
            for ((_, unsaved), progress_at) in self.editors.iter_mut().zip(&mut progress_at) {
                while unsaved.pop_front_if(|edit| self.world.is_saved(*edit)).is_some() {
                    *progress_at = self.world.now();
                }
                longest = longest.max(self.world.now() - *progress_at);
            }
        }
        longest
    }

    /// Types for so many seconds. Returns the longest that any edit took to be on every board.
    pub fn longest_unseen(&mut self, seconds: u32) -> Duration {
        let (devices, mut longest) = (self.devices(), Duration::ZERO);
        let mut unseen: VecDeque<Time> = VecDeque::new();
        for _ in 0..seconds * 5 {
            let now = self.world.now();
            for device in devices {
                self.world.set(device, self.group, &format!("{device:?}"), &now.0.to_string());
            }
            unseen.push_back(now);
            self.world.run_for(ms(200));
            let boards = devices.map(|device| self.world.board(device, self.group));
            let typed_at = |board: &BTreeMap<String, String>, author: Dev| {
                Time(board.get(&format!("{author:?}")).map_or(0, |at| at.parse().unwrap()))
            };
            let seen_until =
                boards.iter().flat_map(|board| devices.map(|author| typed_at(board, author))).min();
            longest = longest.max(self.world.now() - unseen[0]);
            unseen.retain(|at| Some(*at) > seen_until);
        }
        longest
    }

    pub fn devices(&self) -> [Dev; 5] {
        self.editors.each_ref().map(|(device, _)| *device)
    }

    #[track_caller]
    pub fn carries_on_for(&mut self, seconds: u32) {
        let stall = self.longest_stall(seconds);
        assert!(stall < Duration::from_secs(3), "an editor waited {stall:?}");
    }
}
