//! Backups of devices' stores, which may be started much later.

use std::collections::BTreeSet;

use tessellate_wire::BoardId;

use super::device_disk::DeviceDisk;
use super::{Dev, World};

pub struct Backup {
    pub of: Dev,
    disk: DeviceDisk,
    boards: BTreeSet<BoardId>,
}

impl World {
    pub fn back_up(&self, device: Dev) -> Backup {
        let original = &self.handsets[device.0];
        let disk = original.core.as_ref().map_or(&original.disk, |core| core.store()).clone();
        Backup { of: device, disk, boards: original.boards.clone() }
    }

    /// As a further device with the same id.
    pub fn start_backup(&mut self, Backup { of, disk, boards }: Backup) -> Dev {
        let copy = self.add_handset(disk, (self.user(of), self.device_id(of)), boards);
        self.note(format_args!("FAULT {copy:?} is a copy of {of:?}"));
        self.checks.trims.may_lock_out = true;
        self.start_device(copy);
        copy
    }

    /// Starts a second device from a copy of this one's disk, as a restored backup would.
    pub fn copy_device(&mut self, device: Dev) -> Dev {
        self.start_backup(self.back_up(device))
    }
}
