//! Drives the device core as the SDK does.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use tessellate_device::membership::{self, Enrolment, Host as _, RecoveryKey};
use tessellate_device::{Config, Device, Event, Output, YrsDocument};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{BoardId, DeviceId, RelayId, Time, UserId};

use super::brief::Brief;
use super::device_disk::DeviceDisk;
use super::line::Line;
use super::{Dev, Host, Place, Step, World};

pub type SimDevice = Device<DeviceDisk, YrsDocument>;

pub struct Handset {
    pub host: Host,
    pub core: Option<Box<SimDevice>>,
    /// Current only while no process runs.
    pub disk: DeviceDisk,
    pub region: usize,
    /// Events that the checks have seen, and the app has not.
    withheld: Vec<Event>,
    pub line: Line,
    /// Opened again at every start.
    pub boards: BTreeSet<BoardId>,
    pub is_destroyed: bool,
    id: (UserId, DeviceId),
    preferred_relay: Option<RelayId>,
    events: Vec<Event>,
}

impl World {
    /// New users with a device each, once their key packages are saved. Devices take the regions in turn.
    pub fn add_users<const N: usize>(&mut self) -> [Dev; N] {
        let devices = [(); N].map(|()| self.add_user().0);
        self.await_accounts(&devices);
        devices
    }

    /// Starts a new user's first device, without waiting.
    pub fn add_user(&mut self) -> (Dev, RecoveryKey) {
        let key = RecoveryKey::generate(&mut self.dice.next("user"));
        (self.add_device(Enrolment::NewUser(key.clone())), key)
    }

    /// Starts another device of the same user, without waiting.
    #[track_caller]
    pub fn link_device(&mut self, device: Dev) -> Dev {
        self.try_link_device(device).expect("the device can link another")
    }

    pub fn try_link_device(&mut self, device: Dev) -> Result<Dev, membership::Error> {
        self.reseed(device);
        let code =
            self.act(device, |core| core.with_membership(|membership, host| membership.link_device(host)))?;
        Ok(self.add_device(Enrolment::Link(code)))
    }

    pub fn add_device(&mut self, enrolment: Enrolment) -> Dev {
        let unknown = (UserId([0; 32]), DeviceId([0; 32]));
        let device = self.add_handset(DeviceDisk::default(), unknown, BTreeSet::new());
        let (config, clock) = (self.config_of(device), self.clock(device.into()));
        let mut core =
            Device::create(config, DeviceDisk::default(), enrolment, clock).expect("the store is empty");
        self.handsets[device.0].id = (core.user(), core.id());
        // An app does not report a new device before its keys are on disk.
        core.end_turn();
        core.store_mut().loads_slowly = self.stores_load_slowly;
        core.store_mut().begin_sync();
        core.store_mut().finish_sync();
        self.handsets[device.0].core = Some(Box::new(core));
        self.wake(device.into(), Duration::ZERO);
        device
    }

    /// Opens a store with this device's settings, outside the world.
    pub fn open_store_as(
        &mut self,
        device: Dev,
        store: DeviceDisk,
    ) -> Result<SimDevice, tessellate_device::Error> {
        Device::open(self.config_of(device), store, self.clock(device.into()))
    }

    pub fn await_accounts(&mut self, devices: &[Dev]) {
        self.run_until("key packages are published", |world| {
            devices.iter().all(|device| world.device(*device).membership().is_account_settled())
        });
    }

    /// All but the destroyed ones.
    pub fn devices(&self) -> Vec<Dev> {
        (0..self.handsets.len()).filter(|index| !self.handsets[*index].is_destroyed).map(Dev).collect()
    }

    pub fn user(&self, device: Dev) -> UserId {
        self.handsets[device.0].id.0
    }

    pub fn device_id(&self, device: Dev) -> DeviceId {
        self.handsets[device.0].id.1
    }

    #[track_caller]
    pub fn device(&self, device: Dev) -> &SimDevice {
        self.handsets[device.0].core.as_ref().expect("the device is down")
    }

    /// Every event that the device has raised, across restarts.
    pub fn events(&self, device: Dev) -> &[Event] {
        &self.handsets[device.0].events
    }

    /// Calls a running device as an app would, and gives it a turn.
    #[track_caller]
    pub fn act<T>(&mut self, device: Dev, call: impl FnOnce(&mut SimDevice) -> T) -> T {
        self.feed_device(device, call).expect("the device is down")
    }

    /// Moves the device to a relay, which it also tries first after a restart.
    pub fn prefer_relay(&mut self, device: Dev, relay: RelayId) {
        self.handsets[device.0].preferred_relay = Some(relay);
        self.feed_device(device, |core| core.prefer_relay(Some(relay)));
    }

    /// Every value that the device has ever stored.
    pub fn disk_history(&self, device: Dev) -> &[u8] {
        let handset = &self.handsets[device.0];
        &handset.core.as_ref().map_or(&handset.disk, |core| core.store()).history
    }

    pub fn has_ever_stored(&self, device: Dev, text: &str) -> bool {
        memchr::memmem::find(self.disk_history(device), text.as_bytes()).is_some()
    }

    /// Before a device makes an id, which should not depend on how many timers it has drawn so far.
    pub(super) fn reseed(&mut self, device: Dev) {
        let rng = self.dice.next(("id", device));
        self.act(device, |core| core.with_membership(|_, host| *host.rng() = rng));
    }

    pub(super) fn feed_device<T>(
        &mut self,
        device: Dev,
        input: impl FnOnce(&mut SimDevice) -> T,
    ) -> Option<T> {
        let clock = self.clock(device.into());
        let core = self.handsets[device.0].core.as_mut()?;
        core.set_clock(clock);
        let result = input(core);
        self.wake(device.into(), Duration::ZERO);
        Some(result)
    }

    pub(super) fn start_device(&mut self, device: Dev) {
        self.note(format_args!("FAULT {:?} starts", device));
        let (config, clock) = (self.config_of(device), self.clock(device.into()));
        let handset = &mut self.handsets[device.0];
        let mut disk = std::mem::take(&mut handset.disk);
        disk.writes_until_failure = None;
        tessellate_device::prepare_upgrade(&disk);
        disk.finish_load();
        let core = Device::open(config, disk, clock).expect("a device reopens its store");
        self.checks.see_device_start(device, handset.core.insert(Box::new(core)));
        std::mem::take(&mut handset.boards).into_iter().for_each(|board| self.open(device, board));
        self.wake(device.into(), Duration::ZERO);
    }

    /// Returns the core's deadline.
    pub(super) fn device_turn(&mut self, device: Dev) -> Option<Time> {
        let (place, clock) = (Place::from(device), self.clock(device.into()));
        let handset = &mut self.handsets[device.0];
        let (life, core) = (handset.host.life, handset.core.as_mut()?);
        core.set_clock(clock);
        core.end_turn();
        let outputs: Vec<_> = std::iter::from_fn(|| core.poll_output()).collect();
        let events: Vec<_> = std::iter::from_fn(|| core.poll_event()).collect();
        let withheld: Vec<_> = core.withheld_events().cloned().map(Event::Membership).collect();
        self.checks.see_turn(device, core);
        if core.store_mut().end_turn() {
            self.schedule_in("load", 1_000..20_000, Step::DeviceLoad { device, life });
        }
        let mut is_dying = events.iter().any(|event| matches!(event, Event::Failed(_)));
        for output in outputs {
            if self.is_fuse_spent(place) {
                is_dying = true;
                break;
            }
            match output {
                Output::Connect { connection, node, need } => self.dial(device, connection, node, need),
                Output::Send { connection, frame } => self.send_up(device, connection, Some(&frame)),
                Output::Close { connection } => self.send_up(device, connection, None),
                Output::Sync => {
                    self.handsets[device.0].core.as_mut()?.store_mut().begin_sync();
                    self.schedule_in("sync", 1_000..20_000, Step::DeviceSync { device, life });
                }
            }
        }
        // The checks hold a device to an epoch from when it enters it.
        let seen = std::mem::replace(&mut self.handsets[device.0].withheld, withheld.clone());
        for event in events.iter().chain(&withheld).filter(|event| !seen.contains(event)) {
            self.checks.see_event(device, self.handsets[device.0].core.as_mut()?, event, self.now);
        }
        for event in events {
            self.note(format_args!("{place:?} EVENT {}", Brief(&event)));
            self.handsets[device.0].events.push(event);
        }
        if is_dying {
            self.kill(place);
        }
        self.handsets[device.0].core.as_ref()?.deadline()
    }

    pub(super) fn finish_sync(&mut self, device: Dev) {
        if self.handsets[device.0].core.as_mut().is_some_and(|core| core.store_mut().is_full) {
            return;
        }
        self.feed_device(device, |core| {
            core.store_mut().finish_sync();
            core.handle_synced();
        });
    }

    pub(super) fn finish_load(&mut self, device: Dev) {
        self.feed_device(device, |core| {
            core.store_mut().finish_load();
            core.handle_loaded();
        });
    }

    pub(super) fn add_handset(
        &mut self,
        disk: DeviceDisk,
        id: (UserId, DeviceId),
        boards: BTreeSet<BoardId>,
    ) -> Dev {
        let (host, region) = (Host::default(), self.handsets.len() % RELAYS);
        self.handsets.push(Handset {
            host,
            core: None,
            withheld: Vec::new(),
            disk,
            region,
            line: Line::default(),
            boards,
            is_destroyed: false,
            id,
            preferred_relay: None,
            events: Vec::new(),
        });
        Dev(self.handsets.len() - 1)
    }

    fn config_of(&mut self, device: Dev) -> Config {
        let preferred_relay = self.handsets[device.0].preferred_relay;
        let release = self.start_release(device.into());
        let seed = self.dice.next(("start", device)).random();
        Config { preferred_relay, release, seed, ..self.device_config.clone() }
    }
}
