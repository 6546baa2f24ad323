//! Which shards this node may lack its relay's records of, and whose listings can make up for that.

use std::ops::Range;

use tessellate_storage::Store;
use tessellate_wire::Shards;
use tessellate_wire::repair::Fill;

use crate::Boot;
use crate::owner::rows::Table;

pub struct Filling {
    /// Shards that another node has owned, until their keeper or three other relays have filled this one in.
    unfilled: StoredShards,
    /// The same for all shards, after a start on a disk that has lost something, or that may have.
    lost: StoredShards,
    doubted: StoredShards,
}

struct StoredShards {
    row: &'static [u8],
    shards: Shards,
}

impl Filling {
    /// `boot` is about the disk alone. `arrived` are the shards that have moved to it since it last ran.
    pub fn open(store: &mut impl Store, boot: Boot, arrived: &Shards) -> Filling {
        let all_if = |is_so: bool| if is_so { Shards::all() } else { Shards::default() };
        Filling {
            unfilled: StoredShards::open(store, b"unfilled", arrived),
            lost: StoredShards::open(store, b"lost", &all_if(boot == Boot::Lost)),
            doubted: StoredShards::open(store, b"doubted", &all_if(boot.may_have_lost_data())),
        }
    }

    pub fn note_arrived(&mut self, store: &mut impl Store, shards: &Shards) {
        self.unfilled.set(store, &self.unfilled.shards | shards);
    }

    pub fn of(&self, shards: &Shards) -> Fill {
        if self.unfilled.shards.overlaps(shards) {
            Fill::Unfilled
        } else if self.lost.shards.overlaps(shards) {
            Fill::Lost
        } else if self.doubted.shards.overlaps(shards) {
            Fill::Doubted
        } else {
            Fill::Filled
        }
    }

    /// Whether a peer's listing counts towards the end of a repair. Repairing nodes count each other, since all five may
    /// reboot or be restored at once. An empty heir must not count one, which would count the heir in turn. Only if it
    /// `has_copied_all` four relays is nobody left to wait for, and then it takes a reboot for no more than that.
    pub fn counts(&self, peers_fill: Fill, shards: &Shards, has_copied_all: bool) -> bool {
        match peers_fill {
            Fill::Filled => true,
            Fill::Doubted if has_copied_all => true,
            Fill::Doubted | Fill::Lost => self.of(shards) != Fill::Unfilled,
            Fill::Unfilled => false,
        }
    }

    /// They count as after a reboot, which may also have brought back an old copy.
    pub fn note_vouched(&mut self, store: &mut impl Store, shards: &Shards) {
        let lacking = shards & &(&self.unfilled.shards | &self.lost.shards);
        self.doubted.set(store, &self.doubted.shards | &lacking);
        self.unfilled.remove(store, shards);
        self.lost.remove(store, shards);
    }

    /// The disk has all that this relay had of these shards.
    pub fn note_filled(&mut self, store: &mut impl Store, shards: &Shards) {
        self.unfilled.remove(store, shards);
        self.lost.remove(store, shards);
        self.doubted.remove(store, shards);
    }
}

impl StoredShards {
    fn open(store: &mut impl Store, row: &'static [u8], added: &Shards) -> StoredShards {
        let shards: Shards = Table::Repairing.get::<Vec<Range<u16>>>(store, row).unwrap_or_default().into();
        let mut stored = StoredShards { row, shards };
        stored.set(store, &stored.shards | added);
        stored
    }

    fn remove(&mut self, store: &mut impl Store, shards: &Shards) {
        self.set(store, &self.shards - shards);
    }

    fn set(&mut self, store: &mut impl Store, shards: Shards) {
        if shards != self.shards {
            Table::Repairing.put(store, self.row, &shards.ranges());
            self.shards = shards;
        }
    }
}
