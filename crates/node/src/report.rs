//! What a running node says about itself.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::ops::AddAssign;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tessellate_relay::Status;
use tessellate_storage::ReadCounts;
use tessellate_wire::charter::Edition;
use tessellate_wire::{Features, NodeId, Release, Shards};

use crate::timers::ADMIN_TIMEOUT;

/// The alert `TessellateStoreCannotFlush` has the same limit.
const LONGEST_FLUSH: Duration = Duration::from_secs(60);

/// Programs of other releases read it too, so a field keeps its name and its meaning, and a new one has a default.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    pub id: NodeId,
    pub pid: u32,
    /// Drawn at each start. A node that restarts itself keeps its process id.
    #[serde(default)]
    pub run: u32,
    #[serde(default)]
    pub release: Release,
    pub shards: Shards,
    pub edition: Edition,
    /// What the node could prove about its disk when it started: first, current, unproven or lost.
    pub boot: String,
    pub uptime: Duration,
    pub is_draining: bool,
    #[serde(default)]
    pub is_spare: bool,
    /// Its settings have no listener for them.
    #[serde(default)]
    pub is_closed_to_devices: bool,
    #[serde(default)]
    pub is_closed_to_browsers: bool,
    /// Other relays' owners of this node's shards that are down, cannot vote, or are still repairing.
    /// With none, it is safe to restart this node.
    pub unready_peers: Vec<String>,
    /// For some of this node's shards, fewer than two other relays are in touch and can vote.
    #[serde(default)]
    pub lacks_majority: bool,
    pub stored_bytes: u64,
    /// How long the store has now been moving its tail to the table.
    #[serde(default)]
    pub flush_wait: Duration,
    /// How many sorted runs a read of the store may have to look into.
    #[serde(default)]
    pub index_runs: u64,
    #[serde(default)]
    pub reads: ReadCounts,
    pub disk_free_bytes: u64,
    /// What can still be used before the node refuses records.
    #[serde(default)]
    pub disk_headroom_bytes: u64,
    #[serde(default)]
    pub disk_total_bytes: u64,
    pub is_disk_nearly_full: bool,
    /// Of the one that browsers are served.
    pub certificate_expires_unix_s: Option<i64>,
    /// Connections that it had no time for.
    #[serde(default)]
    pub turned_away: u64,
    pub turns: u64,
    /// Time that the main thread spent working. Near `uptime`, the node is saturated.
    pub busy: Duration,
    #[serde(default)]
    pub effort: Effort,
    pub core: Status,
    /// The names of `core.peers`, in the same order.
    pub peer_names: Vec<String>,
    /// The open connections to other nodes. Each appears in the reports of both ends.
    pub trunks: Vec<TrunkReport>,
    /// A fetched report as the node sent it, with any fields that this release does not know.
    #[serde(skip)]
    pub as_sent: Value,
}

/// Counts of the operations that cost a node most, since it started.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Effort {
    pub sockets: SocketCalls,
    /// Of the write-ahead log.
    pub syncs: u64,
    pub signatures_made: u64,
    pub signatures_checked: u64,
}

/// System calls on devices' sockets after their handshakes, and the bytes that those carried.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct SocketCalls {
    pub reads: u64,
    pub read_bytes: u64,
    pub writes: u64,
    pub written_bytes: u64,
    /// Of the writes, the empty ones that only help TCP to notice a loss.
    pub chasers: u64,
}

impl AddAssign for SocketCalls {
    fn add_assign(&mut self, more: SocketCalls) {
        self.reads += more.reads;
        self.read_bytes += more.read_bytes;
        self.writes += more.writes;
        self.written_bytes += more.written_bytes;
        self.chasers += more.chasers;
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TrunkReport {
    pub node: NodeId,
    pub name: String,
    #[serde(default)]
    pub release: Option<Release>,
    pub round_trip: Duration,
    pub window_bytes: u64,
    pub packet_bytes: u16,
    pub sent_bytes: u64,
    pub sent_packets: u64,
    pub lost_packets: u64,
    /// Turns' worth of live frames that parity could not mend.
    pub resent_parcels: u64,
    /// Frames dropped because their lane's queue was full.
    pub dropped_frames: u64,
}

impl Report {
    /// Asks the node whose admin listener is at this address.
    pub fn fetch(admin: SocketAddr) -> anyhow::Result<Report> {
        let fetch = || {
            let mut stream = TcpStream::connect_timeout(&admin, ADMIN_TIMEOUT)?;
            stream.set_read_timeout(Some(ADMIN_TIMEOUT))?;
            stream.write_all(b"GET /status HTTP/1.0\r\n\r\n")?;
            let mut response = String::new();
            stream.read_to_string(&mut response)?;
            let (_, body) = response.split_once("\r\n\r\n").context("the answer is not HTTP")?;
            Report::read(serde_json::from_str(body).with_context(|| body.trim().to_owned())?)
        };
        fetch().with_context(|| format!("no status from the node at {admin}"))
    }

    pub(crate) fn read(as_sent: Value) -> anyhow::Result<Report> {
        let report = Report::deserialize(&as_sent).with_context(|| {
            format!(
                "it is of a release that this one, {}, cannot read; use the node's own program",
                Release::own()
            )
        })?;
        ensure!(
            report.release.features.contains(Features::required()),
            "it is of a release before {0}, the oldest that this one runs beside; upgrade it with the program of {0} first",
            Release::OLDEST_PEER
        );
        Ok(Report { as_sent, ..report })
    }

    /// Whether it votes and, in a new federation, all five have met. Until then devices may be told to try later.
    pub fn has_started(&self) -> bool {
        self.is_voting() && (self.boot != "first" || self.core.is_level && self.unready_peers.is_empty())
    }

    /// Whether devices may be sent here. Even a node that hears no other relay passes edits on between them.
    pub fn is_alive(&self) -> bool {
        !self.is_draining
    }

    pub fn is_voting(&self) -> bool {
        self.is_alive() && self.core.can_vote
    }

    /// It still saves edits, until its memory for them is full.
    pub fn is_flush_stuck(&self) -> bool {
        self.flush_wait > LONGEST_FLUSH
    }

    /// Whether edits are saved and changes decided through it.
    pub fn is_ready(&self) -> bool {
        self.is_voting() && !self.lacks_majority && !self.is_disk_nearly_full
    }
}
