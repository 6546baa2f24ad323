//! Delay, jitter, loss, reordering and cuts between relays, as UDP proxies.
//!
//! Each node gets a stand-in socket, which nodes of other relays dial. A packet from A to B's stand-in
//! leaves for B from A's stand-in, so replies take the same way and the proxies keep no state per flow.

use std::collections::BTreeMap;
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rand::{RngExt, SeedableRng};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{Map, NodeId, Rng};

use super::Network;
use crate::time::{self, NEVER, RunClock};

/// Larger packets are dropped, as on the internet.
const MAX_PAYLOAD_BYTES: usize = 1472;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const QUEUED_TRAINS: usize = 1 << 16;

/// Its threads run until the process ends.
pub struct Trunks(Arc<Shared>);

struct Shared {
    network: Network,
    clock: RunClock,
    stand_ins: Vec<StandIn>,
    by_real_address: Map<SocketAddr, usize>,
    packets: AtomicU64,
    late_packets: AtomicU64,
    added_us: AtomicU64,
}

struct StandIn {
    node: NodeId,
    real_address: SocketAddr,
    socket: UdpSocket,
    state: UdpSocketState,
}

/// Packets that arrived together and leave together, in one system call each way.
struct Train {
    due: Instant,
    without_jitter: Instant,
    from: usize,
    bytes: Vec<u8>,
    packet_bytes: usize,
}

impl Trunks {
    /// A packet that leaves this long after it should have counts against the emulator.
    pub const LATE: Duration = Duration::from_millis(5);

    pub fn start(
        network: Network,
        clock: RunClock,
        nodes: &[(NodeId, SocketAddr)],
        seed: u64,
    ) -> io::Result<Trunks> {
        let stand_ins = nodes.iter().map(|(node, address)| StandIn::bind(*node, *address));
        let shared = Arc::new(Shared {
            network,
            clock,
            stand_ins: stand_ins.collect::<io::Result<_>>()?,
            by_real_address: nodes
                .iter()
                .enumerate()
                .map(|(index, (_, address))| (*address, index))
                .collect(),
            packets: AtomicU64::new(0),
            late_packets: AtomicU64::new(0),
            added_us: AtomicU64::new(0),
        });
        for to in 0..nodes.len() {
            let (queue, queued) = sync_channel(QUEUED_TRAINS);
            let (receiver, sender) = (shared.clone(), shared.clone());
            let rng = Rng::seed_from_u64(seed.wrapping_add(to as u64));
            std::thread::Builder::new()
                .name("trunk-in".into())
                .spawn(move || receiver.receive(to, &queue, rng))?;
            std::thread::Builder::new()
                .name("trunk-out".into())
                .spawn(move || sender.release(to, &queued))?;
        }
        Ok(Trunks(shared))
    }

    /// What nodes of other relays should dial.
    pub fn routes(&self) -> io::Result<Vec<(NodeId, SocketAddr)>> {
        self.0.stand_ins.iter().map(|stand_in| Ok((stand_in.node, stand_in.socket.local_addr()?))).collect()
    }

    /// Packets passed on so far, how many of them were late, and the µs that jitter and lateness added to them in all.
    pub fn packets(&self) -> [u64; 3] {
        [&self.0.packets, &self.0.late_packets, &self.0.added_us].map(|count| count.load(Relaxed))
    }
}

impl StandIn {
    fn bind(node: NodeId, real_address: SocketAddr) -> io::Result<StandIn> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        socket.set_nonblocking(false)?;
        Ok(StandIn { node, real_address, socket, state })
    }
}

impl Shared {
    fn receive(&self, to: usize, queue: &SyncSender<Train>, mut rng: Rng) {
        let stand_in = &self.stand_ins[to];
        let links = &self.network.links;
        let (mut buffer, mut meta) = (vec![0; 1 << 16], [RecvMeta::default()]);
        let mut last_due = [Instant::now(); RELAYS];
        loop {
            // One buffer, since a blocking read of several would wait for all of them.
            let received = stand_in.state.recv(
                (&stand_in.socket).into(),
                &mut [IoSliceMut::new(&mut buffer)],
                &mut meta,
            );
            let [RecvMeta { addr, len, stride, .. }] = meta;
            let (Ok(_), Some(&from), 1..=MAX_PAYLOAD_BYTES) =
                (received, self.by_real_address.get(&addr), stride)
            else {
                continue;
            };
            let (now, source) = (Instant::now(), self.stand_ins[from].node.relay.index());
            let delay = self.network.at(self.clock.at(now)).trunk[source][stand_in.node.relay.index()];
            if delay == NEVER {
                continue;
            }
            // Jitter comes from queues, which keep order.
            let jitter = time::from_ms(links.relay_jitter_ms * rng.random::<f64>());
            let without_jitter = now + time::duration(delay);
            let due = last_due[source].max(without_jitter + time::duration(jitter));
            last_due[source] = due;
            let train = |due, bytes| Train { due, without_jitter, from, bytes, packet_bytes: stride };
            let (mut in_order, mut held) = (Vec::with_capacity(len), Vec::new());
            for packet in buffer[..len].chunks(stride) {
                if rng.random_bool(links.relay_loss_percent / 100.0) {
                    continue;
                }
                if rng.random_bool(links.relay_reorder_percent / 100.0) {
                    let longer = time::duration(time::from_ms(links.relay_reorder_ms * rng.random::<f64>()));
                    held.push(train(due + longer, packet.to_vec()));
                } else {
                    in_order.extend_from_slice(packet);
                }
            }
            let in_order = (!in_order.is_empty()).then(|| train(due, in_order));
            if in_order.into_iter().chain(held).any(|train| queue.send(train).is_err()) {
                return;
            }
        }
    }

    fn release(&self, to: usize, queued: &Receiver<Train>) {
        let mut waiting: BTreeMap<(Instant, u64), Train> = BTreeMap::new();
        let relay = self.stand_ins[to].node.relay;
        let delays = relay.others().map(|from| self.network.at(0).trunk[from.index()][relay.index()]);
        let least_delay = time::duration(delays.min().unwrap_or(0));
        for arrival in 0.. {
            while let Some(next) = waiting.first_entry().filter(|next| next.get().due <= Instant::now()) {
                self.send(to, &next.remove());
            }
            let next_due = waiting.first_key_value().map(|((due, _), _)| *due);
            let wait =
                next_due.map_or(Duration::from_secs(1), |due| due.saturating_duration_since(Instant::now()));
            // Nothing that arrives meanwhile can be due sooner, so it need not wake this thread.
            let next = if wait < least_delay {
                queued.try_recv().map_err(|_| {
                    std::thread::sleep(wait);
                    RecvTimeoutError::Timeout
                })
            } else {
                queued.recv_timeout(wait)
            };
            match next {
                Ok(train) => drop(waiting.insert((train.due, arrival), train)),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn send(&self, to: usize, train: &Train) {
        let StandIn { socket, state, .. } = &self.stand_ins[train.from];
        for contents in train.bytes.chunks(train.packet_bytes * state.max_gso_segments()) {
            let transmit = Transmit {
                destination: self.stand_ins[to].real_address,
                ecn: None,
                contents,
                segment_size: (contents.len() > train.packet_bytes).then_some(train.packet_bytes),
                src_ip: None,
            };
            // A packet to a node that is down is simply lost.
            let _ = state.try_send(socket.into(), &transmit);
        }
        let packets = train.bytes.len().div_ceil(train.packet_bytes) as u64;
        self.packets.fetch_add(packets, Relaxed);
        self.added_us.fetch_add(packets * train.without_jitter.elapsed().as_micros() as u64, Relaxed);
        if train.due.elapsed() > Trunks::LATE {
            self.late_packets.fetch_add(packets, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::RelayId;

    use super::*;
    use crate::network::tests::network;

    /// Sockets in Washington and Frankfurt, and their stand-ins.
    fn two_nodes(network: Network, clock: RunClock) -> ([UdpSocket; 2], [SocketAddr; 2]) {
        let sockets = [(); 2].map(|()| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
        let nodes =
            [0, 1].map(|i| (NodeId { relay: RelayId::ALL[i], number: 0 }, sockets[i].local_addr().unwrap()));
        let routes = Trunks::start(network, clock, &nodes, 1).unwrap().routes().unwrap();
        sockets[1].set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        (sockets, [routes[0].1, routes[1].1])
    }

    #[test]
    fn packets_are_delayed_thinned_and_kept_in_order() {
        let network = network("regions = true, relay_loss_percent = 50, relay_jitter_ms = 5", "");
        let ([washington, frankfurt], stand_ins) = two_nodes(network, RunClock::default());
        let sent = Instant::now();
        (0..200).for_each(|number| assert_eq!(washington.send_to(&[number], stand_ins[1]).unwrap(), 1));
        let (mut got, mut packet) = (Vec::new(), [0]);
        while let Ok((_, source)) = frankfurt.recv_from(&mut packet) {
            assert!(sent.elapsed() >= Duration::from_micros(45_500));
            assert_eq!(source, stand_ins[0]);
            got.push(packet[0]);
        }
        assert!(got.is_sorted() && (70..130).contains(&got.len()), "{got:?}");
    }

    #[test]
    fn packets_that_are_held_are_overtaken_and_still_arrive() {
        let network = network("relay_reorder_percent = 20, relay_reorder_ms = 300", "");
        let ([washington, frankfurt], stand_ins) = two_nodes(network, RunClock::default());
        (0..200).for_each(|number| assert_eq!(washington.send_to(&[number], stand_ins[1]).unwrap(), 1));
        let (mut got, mut packet) = (Vec::new(), [0]);
        while frankfurt.recv_from(&mut packet).is_ok() {
            got.push(packet[0]);
        }
        let overtaken = (0..got.len()).filter(|at| got[..*at].iter().any(|earlier| *earlier > got[*at]));
        assert!((10..70).contains(&overtaken.count()), "{got:?}");
        got.sort_unstable();
        assert!(got.into_iter().eq(0..200));
    }

    #[test]
    fn nothing_crosses_a_cut() {
        let clock = RunClock::default();
        clock.start_at(time::unix_seconds() - 1.0);
        let ([washington, frankfurt], stand_ins) =
            two_nodes(network("", "{ at_s = 0, do = 'cut_trunks', relays = [0] }"), clock);
        washington.send_to(&[1], stand_ins[1]).unwrap();
        assert!(frankfurt.recv_from(&mut [0]).is_err());
    }
}
