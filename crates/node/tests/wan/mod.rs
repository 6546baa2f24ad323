//! Two nodes' trunks with an emulated wide-area link between them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use rand::{RngExt, SeedableRng};
use tessellate_node::Home;
use tessellate_node::cluster::{Cluster, Layout};
use tessellate_node::trunk::{Arrival, TrunkConfig, Trunks};
use tessellate_wire::{NodeId, Rng};

/// The same in each direction.
#[derive(Debug, Clone, Copy)]
pub struct Conditions {
    pub one_way: Duration,
    /// A random extra delay of up to this much, which reorders packets.
    pub jitter: Duration,
    pub loss: f64,
    /// Losses come this many packets in a row.
    pub burst: u32,
    pub bytes_per_s: f64,
    /// A packet that would wait longer for the cap is dropped.
    pub buffer: Duration,
    pub packet_bytes: usize,
}

pub struct Wan {
    pub cluster: Cluster,
    /// The link runs until this is dropped.
    pub conditions: Arc<Mutex<Conditions>>,
    address: SocketAddr,
    _dir: tempfile::TempDir,
}

pub struct End {
    pub id: NodeId,
    pub trunks: Trunks,
    poll: Poll,
}

impl Conditions {
    pub fn clean(round_trip: Duration) -> Conditions {
        let (one_way, jitter, buffer) = (round_trip / 2, Duration::ZERO, Duration::from_millis(200));
        Conditions {
            one_way,
            jitter,
            loss: 0.0,
            burst: 1,
            bytes_per_s: f64::INFINITY,
            buffer,
            packet_bytes: 1_472,
        }
    }
}

impl Wan {
    /// Joins the cluster's first two nodes.
    pub fn new(conditions: Conditions) -> Wan {
        let dir = tempfile::tempdir().unwrap();
        let cluster = Layout::local(1).unwrap().create(dir.path()).unwrap();
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket2::SockRef::from(&socket).set_recv_buffer_size(16 << 20).unwrap();
        let (address, conditions) = (socket.local_addr().unwrap(), Arc::new(Mutex::new(conditions)));
        let (ends, shared) =
            ([0, 1].map(|end| cluster.nodes[end].config.listen.trunks), Arc::downgrade(&conditions));
        std::thread::spawn(move || forward(&socket, ends, &shared));
        Wan { cluster, conditions, address, _dir: dir }
    }

    pub fn config(&self, node: usize) -> TrunkConfig {
        let mut config = Home::open(&self.cluster.nodes[node].config_path()).unwrap().trunk_config();
        config.routes = self.cluster.nodes.iter().map(|node| (node.name.clone(), self.address)).collect();
        config
    }
}

impl End {
    pub fn new(config: TrunkConfig) -> End {
        let poll = Poll::new().unwrap();
        End { id: config.id, trunks: Trunks::bind(config, poll.registry(), Token(0)).unwrap(), poll }
    }

    /// Sends what is queued, waits for a packet or a timer, and reads.
    pub fn turn(&mut self, longest: Duration, deliver: impl FnMut(Arrival<'_>)) {
        self.trunks.flush(Instant::now());
        let due = self.trunks.deadline().map(|deadline| deadline.saturating_duration_since(Instant::now()));
        let mut events = Events::with_capacity(1);
        if self.poll.poll(&mut events, Some(due.unwrap_or(longest).min(longest))).is_ok()
            && !events.is_empty()
        {
            self.trunks.set_readable();
        }
        self.trunks.receive(deliver);
    }
}

fn forward(socket: &UdpSocket, ends: [SocketAddr; 2], conditions: &Weak<Mutex<Conditions>>) {
    socket.set_nonblocking(true).unwrap();
    let (mut rng, mut buffer) = (Rng::seed_from_u64(1), vec![0; 1 << 16]);
    let (mut travelling, mut count, mut free_at) = (BinaryHeap::new(), 0u64, [Instant::now(); 2]);
    let mut doomed = [0; 2];
    while let Some(link) = conditions.upgrade().map(|conditions| *conditions.lock().unwrap()) {
        let now = Instant::now();
        while let Ok((bytes, from)) = socket.recv_from(&mut buffer) {
            let to = usize::from(from == ends[0]);
            if doomed[to] == 0 && rng.random_bool(link.loss / f64::from(link.burst)) {
                doomed[to] = link.burst;
            }
            if doomed[to] > 0 {
                doomed[to] -= 1;
            } else if bytes <= link.packet_bytes && free_at[to] <= now + link.buffer {
                free_at[to] = free_at[to].max(now) + Duration::from_secs_f64(bytes as f64 / link.bytes_per_s);
                let arrival = free_at[to] + link.one_way + link.jitter.mul_f64(rng.random());
                count += 1;
                travelling.push(Reverse((arrival, count, to, buffer[..bytes].to_vec())));
            }
        }
        while travelling.peek().is_some_and(|Reverse((arrival, ..))| *arrival <= now) {
            let Reverse((_, _, to, packet)) = travelling.pop().unwrap();
            let _ = socket.send_to(&packet, ends[to]);
        }
        std::thread::sleep(Duration::from_micros(150));
    }
}
