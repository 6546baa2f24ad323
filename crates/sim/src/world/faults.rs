//! Faults of processes, machines, disks and clocks. Those of links are in `network`.

use std::time::Duration;

use rand::RngExt;
use tessellate_device::Store as _;
use tessellate_relay::Boot;
use tessellate_storage::SimDisk;
use tessellate_wire::NodeId;

use super::{Dev, Place, World};

impl World {
    /// Every node and device.
    pub fn places(&self) -> Vec<Place> {
        self.nodes().into_iter().map(Place::from).chain(self.devices().into_iter().map(Place::from)).collect()
    }

    pub fn is_running(&self, place: impl Into<Place>) -> bool {
        match place.into() {
            Place::Device(device) => self.handsets[device.0].core.is_some(),
            place => self.nodes_of(place).iter().all(|node| self.machines[node].core.is_some()),
        }
    }

    /// Running and not paused.
    pub fn is_awake(&self, device: Dev) -> bool {
        self.is_running(device) && self.handsets[device.0].host.held.is_none()
    }

    /// Kills the process. Its sockets close, and what it wrote stays in the page cache.
    pub fn kill(&mut self, place: impl Into<Place>) {
        self.hosts_of(place).into_iter().for_each(|place| self.stop(place, false));
    }

    /// Kills the process after this many more of its sends and disk operations.
    pub fn kill_after_steps(&mut self, place: impl Into<Place>, steps: u32) {
        self.hosts_of(place).into_iter().for_each(|place| self.host(place).fuse = Some(steps));
    }

    /// The machine goes silent, and its unsynced writes are lost or torn.
    pub fn power_off(&mut self, place: impl Into<Place>) {
        for place in self.hosts_of(place) {
            self.stop(place, true);
            let rng = &mut self.dice.next(("power", place));
            match place {
                Place::Device(device) => self.handsets[device.0].disk.lose_power(rng),
                Place::Node(node) => {
                    let machine = self.machines.get_mut(&node).expect("no such node");
                    machine.disk.lose_power(rng);
                    if machine.boot != Boot::First {
                        machine.boot = Boot::Unproven;
                    }
                }
                Place::Relay(_) => unreachable!("a relay is not one machine"),
            }
        }
    }

    /// The device is gone for good, with whatever was in its outbox.
    pub fn destroy(&mut self, device: Dev) {
        self.power_off(device);
        self.note(format_args!("FAULT {device:?} is destroyed"));
        self.handsets[device.0].is_destroyed = true;
    }

    /// Stops the node cleanly, so that its next start continues its logs.
    pub fn shut_down(&mut self, node: NodeId) {
        self.resume(node);
        let Some(core) = self.machine(node).core.take() else { return };
        self.note(format_args!("FAULT {:?} shuts down", Place::from(node)));
        let mut store = core.stop().inner;
        while store.has_log_work() {
            if store.step_log().is_some() {
                let machine = self.machine(node);
                (machine.boot, machine.proven) = (Boot::Current, store.counter());
            }
        }
        self.machine(node).disk = store.disk();
        self.kill(node);
    }

    /// The same on an operator's signal, which the node tells those that it can reach.
    pub fn terminate(&mut self, node: NodeId) {
        let was_running = self.is_running(node);
        self.shut_down(node);
        for other in self.nodes().into_iter().filter(|_| was_running) {
            if !self.is_cut(node.into(), other.into()) && self.machine(other).host.held.is_none() {
                self.feed_node(other, |core| core.handle_peer_stopped(node));
            }
        }
    }

    /// Starts whatever is not running there.
    pub fn start(&mut self, place: impl Into<Place>) {
        for place in self.hosts_of(place) {
            if self.is_running(place) {
                continue;
            }
            let monotonic_offset_us = self.dice.next(("clock", place)).random_range(0..1 << 40);
            let host = self.host(place);
            (host.is_powered_off, host.monotonic_offset_us) = (false, monotonic_offset_us);
            match place {
                Place::Device(device) => self.start_device(device),
                _ => self.nodes_of(place).into_iter().for_each(|node| self.start_node(node)),
            }
        }
    }

    pub fn restart(&mut self, place: impl Into<Place> + Copy) {
        self.kill(place);
        self.start(place);
    }

    /// Freezes the process. What is sent to it waits.
    pub fn pause(&mut self, place: impl Into<Place>) {
        for place in self.hosts_of(place) {
            self.note(format_args!("FAULT {place:?} pauses"));
            self.host(place).held.get_or_insert_default();
        }
    }

    pub fn resume(&mut self, place: impl Into<Place>) {
        for place in self.hosts_of(place) {
            let Some(held) = self.host(place).held.take() else { continue };
            self.note(format_args!("FAULT {place:?} resumes"));
            held.into_iter().for_each(|step| self.schedule(self.now, step));
        }
    }

    /// Moves the wall clock either way, and the monotonic clock forward.
    pub fn jump_clock(&mut self, place: impl Into<Place>, wall_s: i64, monotonic: Duration) {
        for place in self.hosts_of(place) {
            self.note(format_args!("FAULT the clocks of {place:?} jump by {wall_s} s and {monotonic:?}"));
            let host = self.host(place);
            host.wall_offset_s += wall_s;
            host.monotonic_offset_us += monotonic.as_micros() as u64;
            self.wake(place, Duration::ZERO);
        }
    }

    /// Kills the nodes and empties their disks.
    pub fn wipe(&mut self, place: impl Into<Place>) {
        for node in self.nodes_of(place.into()) {
            let blank = SimDisk::new(&mut self.dice.next(("disk", node)));
            self.restore_disk(node, blank);
        }
    }

    pub fn copy_disk(&mut self, node: NodeId) -> SimDisk {
        let machine = self.machine(node);
        machine.core.as_mut().map_or_else(|| machine.disk.clone(), |core| core.store_mut().inner.disk())
    }

    /// Kills the node and swaps its disk. It can tell that the disk is old unless it also loses power.
    pub fn restore_disk(&mut self, node: NodeId, disk: SimDisk) {
        self.kill(node);
        self.note(format_args!("FAULT {:?} gets an old or empty disk", Place::from(node)));
        let machine = self.machine(node);
        machine.disk = disk;
        if machine.boot == Boot::Current {
            machine.boot = Boot::Lost;
        }
    }

    /// Like [`World::restore_disk`], but the node takes the disk for current, as a liar may.
    pub fn restore_disk_unnoticed(&mut self, node: NodeId, disk: SimDisk) {
        self.restore_disk(node, disk);
        let machine = self.machine(node);
        (machine.boot, machine.proven) = (Boot::Current, 0);
        self.checks.epochs.forgive(node);
    }

    /// Kills the node and flips a bit in its write-ahead log.
    pub fn damage_disk(&mut self, node: NodeId) {
        self.kill(node);
        self.note(format_args!("FAULT a bit flips at {:?}", Place::from(node)));
        let rng = &mut self.dice.next(("damage", node));
        self.machine(node).disk.damage_log(rng);
    }

    /// Makes each sync take this long. Zero ends it.
    pub fn slow_disk(&mut self, place: impl Into<Place>, sync_time: Duration) {
        for node in self.nodes_of(place.into()) {
            self.note(format_args!("FAULT syncs at {:?} take {sync_time:?}", Place::from(node)));
            self.machine(node).sync_time = sync_time;
        }
    }

    /// None of the device's syncs ends from now on.
    pub fn fill_store(&mut self, device: Dev) {
        self.feed_device(device, |core| core.store_mut().is_full = true);
    }

    /// The device's store refuses every write after this many more, until the device is started again.
    pub fn fail_store(&mut self, device: Dev, writes: u32) {
        self.feed_device(device, |core| core.store_mut().writes_until_failure = Some(writes));
    }

    /// Flips a bit in the first row with this prefix, on the disk of a device that is down.
    pub fn damage_row(&mut self, device: Dev, prefix: &[u8]) {
        let disk = &mut self.handsets[device.0].disk;
        disk.is_at_hand(prefix);
        disk.finish_load();
        let (key, mut value) = disk.scan(prefix).expect("it can be read").remove(0);
        value[0] ^= 1;
        disk.write([(key, Some(value))].into()).expect("it can be written");
    }

    /// Takes a row that an earlier release did not write off the disk of a device that is down.
    pub fn forget_row(&mut self, device: Dev, key: Vec<u8>) {
        let disk = &mut self.handsets[device.0].disk;
        disk.is_at_hand(&key);
        disk.finish_load();
        assert!(disk.get(&key).expect("it can be read").is_some(), "there is no such row");
        disk.write([(key, None)].into()).expect("it can be written");
    }

    /// Ends every fault but tampering, and starts all that is down.
    pub fn end_faults(&mut self) {
        self.heal();
        self.weather = Default::default();
        self.buckets.values_mut().for_each(|bucket| bucket.mend());
        for place in self.places() {
            self.host(place).fuse = None;
            self.resume(place);
            match place {
                Place::Node(node) => {
                    self.tell_map(node);
                    self.machine(node).sync_time = Duration::ZERO;
                    self.feed_node(node, |core| core.set_disk_nearly_full(false));
                }
                Place::Device(device) => {
                    self.feed_device(device, |core| core.store_mut().writes_until_failure = None);
                }
                Place::Relay(_) => unreachable!("a relay is not one machine"),
            }
            self.start(place);
        }
    }

    fn stop(&mut self, place: Place, is_power_lost: bool) {
        self.resume(place);
        self.note(format_args!(
            "FAULT {place:?} {}",
            if is_power_lost { "loses power" } else { "is killed" }
        ));
        let host = self.host(place);
        (host.life, host.fuse, host.next_turn) = (host.life + 1, None, None);
        host.is_powered_off |= is_power_lost;
        self.drop_sockets(place, is_power_lost);
        if let Place::Device(device) = place {
            let handset = &mut self.handsets[device.0];
            if let Some(mut core) = handset.core.take() {
                handset.disk = std::mem::take(core.store_mut());
            }
        }
        for node in self.nodes_of(place) {
            self.end_spent_turn(node);
            let disk = self.copy_disk(node);
            let machine = self.machine(node);
            (machine.disk, machine.core) = (disk, None);
        }
    }

    pub(super) fn hosts_of(&self, place: impl Into<Place>) -> Vec<Place> {
        let place = place.into();
        self.places().into_iter().filter(|host| place.covers(*host)).collect()
    }

    pub(super) fn nodes_of(&self, place: Place) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|node| place.covers(*node)).collect()
    }
}
