//! What a node is told when it starts.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_wire::charter::Charter;
use tessellate_wire::{Features, NodeId, RelaySigner, Release};

pub struct NodeConfig {
    pub id: NodeId,
    /// [`Release::own`], except in a simulation.
    pub release: Release,
    /// The features that a device must have, once the federation has turned them on.
    pub asked_of_devices: Features,
    pub charter: Arc<Charter>,
    pub signer: RelaySigner,
    pub boot: Boot,
    pub limits: Limits,
    /// Fresh for every start.
    pub seed: [u8; 32],
}

/// What the driver can prove about the disk. An old copy looks healthy from inside.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Boot {
    /// The relay has certainly never voted. Only a simulation can know that.
    First,
    /// The disk is empty and marked for a federation's first start, as a restored image of it would be too.
    Founding,
    /// The disk holds every write that was ever reported synced.
    Current,
    /// The disk has data and shows no sign of loss, but may be an old copy, as after a reboot.
    Unproven,
    /// The disk is known to be empty, old or damaged.
    Lost,
}

impl Boot {
    pub fn may_have_lost_data(self) -> bool {
        matches!(self, Boot::Founding | Boot::Unproven | Boot::Lost)
    }
}

/// What protects an operator. The defaults are above real use.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Of the group rules. Only tests change it, to play a later release.
    #[serde(skip)]
    pub newest_rules: u16,
    pub sessions: usize,
    /// Those that the node can serve without delay. Standbys that would be more are asked to spread.
    pub prompt_sessions: usize,
    pub sessions_per_device: usize,
    pub subscriptions_per_session: usize,
    pub device_requests_per_s: u32,
    pub device_bytes_per_s: u32,
    pub group_records_per_s: u32,
    pub group_stored_bytes: u64,
    /// What one user may add at this node.
    pub user_bytes_per_month: u64,
    pub user_groups_per_month: u64,
    /// From one user to another.
    pub invitations_per_month: u64,
    /// Keep it below what the machine's link carries. Live edits share any queue that forms there.
    pub backfill_bytes_per_s: u64,
    pub repair_bytes_per_s: u64,
    /// The scheduler's quantum: what each kind of catching up may do, times its weight, before live work goes on.
    pub read_bytes_per_turn: usize,
    /// The time between two beats of a busy node. In each it may seal a batch and start a sync.
    pub batch_spacing_us: u64,
    /// The least time between two writes of live records to one device.
    pub write_spacing_us: u64,
    /// A board with this many records since its last snapshot gets a new one. Large ones count as several.
    pub snapshot_after_records: u64,
    /// How long a confirmed snapshot stands before the records under it are dropped.
    pub trim_grace_s: u64,
    /// How long they are kept after that, so that a wrong snapshot can be undone.
    pub keep_trimmed_s: u64,
    /// How much of that the node keeps outside groups' quotas.
    pub keep_trimmed_bytes: u64,
    /// How long a group's checkpoint stands before the epochs under it are dropped.
    pub keep_epochs_s: u64,
    /// With this many of a group's intents in its own logs, a relay has all drop those that are spent.
    pub cut_after_intents: u64,
}

impl Limits {
    /// The name of a rate that is 0, which would let nothing through.
    pub fn zero_rate(&self) -> Option<&'static str> {
        let rates = [
            ("device_requests_per_s", self.device_requests_per_s.into()),
            ("device_bytes_per_s", self.device_bytes_per_s.into()),
            ("group_records_per_s", self.group_records_per_s.into()),
            ("backfill_bytes_per_s", self.backfill_bytes_per_s),
            ("repair_bytes_per_s", self.repair_bytes_per_s),
        ];
        rates.into_iter().find_map(|(name, rate)| (rate == 0).then_some(name))
    }

    pub fn batch_spacing(&self) -> Duration {
        Duration::from_micros(self.batch_spacing_us)
    }

    pub fn write_spacing(&self) -> Duration {
        Duration::from_micros(self.write_spacing_us)
    }
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            newest_rules: tessellate_group::RULES_VERSION,
            sessions: 60_000,
            prompt_sessions: 7_500,
            sessions_per_device: 16,
            subscriptions_per_session: 20_000,
            device_requests_per_s: 2_000,
            device_bytes_per_s: 16 << 20,
            group_records_per_s: 10_000,
            group_stored_bytes: 10 << 30,
            user_bytes_per_month: 50 << 30,
            user_groups_per_month: 50_000,
            invitations_per_month: 20_000,
            backfill_bytes_per_s: 128 << 20,
            repair_bytes_per_s: 200 << 20,
            read_bytes_per_turn: 256 << 10,
            batch_spacing_us: 5_000,
            write_spacing_us: 4_000,
            snapshot_after_records: 5_000,
            trim_grace_s: 120,
            keep_trimmed_s: 24 * 3600,
            keep_trimmed_bytes: 50 << 30,
            keep_epochs_s: 90 * 24 * 3600,
            cut_after_intents: 16,
        }
    }
}
