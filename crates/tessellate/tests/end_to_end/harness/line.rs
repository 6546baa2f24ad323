//! A proxy in front of every node, which gives a device one lossless line with a rate, a delay and a deep buffer.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tessellate_sdk::FederationFile;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

const PACKET_BYTES: usize = 1400;
/// For each connection and direction. Behind them, the kernel's buffers fill.
const QUEUED_PACKETS: usize = 64;
const ONE_WAY: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Line {
    /// Leads through this line.
    pub federation: FederationFile,
    state: Arc<Mutex<State>>,
}

/// What has passed, with TLS and WebSocket but without TCP's headers.
#[derive(Debug, Default, Clone, Copy)]
pub struct Traffic {
    /// Up and down.
    pub bytes: [usize; 2],
    pub dials: usize,
}

#[derive(Default)]
struct State {
    kbit_s: Option<u64>,
    free_at: [Option<Instant>; 2],
    traffic: Traffic,
}

impl Line {
    /// It carries any amount until it is [narrowed](Line::narrow).
    pub async fn to(mut federation: FederationFile) -> Line {
        let state = Arc::new(Mutex::default());
        let nodes = federation.charter.federation.relays.iter_mut().flat_map(|relay| relay.nodes.iter_mut());
        for address in nodes.filter_map(|node| node.device_address.as_mut()) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let node = std::mem::replace(address, listener.local_addr().unwrap().to_string());
            tokio::spawn(accept(listener, node, state.clone()));
        }
        Line { federation, state }
    }

    /// In each direction. At zero, every dial fails.
    pub fn narrow(&self, kbit_s: u64) {
        self.state.lock().unwrap().kbit_s = Some(kbit_s);
    }

    /// Since the last call.
    pub fn take_traffic(&self) -> Traffic {
        std::mem::take(&mut self.state.lock().unwrap().traffic)
    }
}

pub fn time_for(bytes: usize, kbit_s: u64) -> Duration {
    Duration::from_micros(bytes as u64 * 8_000 / kbit_s)
}

async fn accept(listener: TcpListener, node: String, state: Arc<Mutex<State>>) {
    while let Ok((near, _)) = listener.accept().await {
        if state.lock().unwrap().kbit_s == Some(0) {
            continue;
        }
        state.lock().unwrap().traffic.dials += 1;
        let Ok(far) = TcpStream::connect(&node).await else { continue };
        let [(from_device, to_device), (from_node, to_node)] = [near, far].map(|socket| {
            socket.set_nodelay(true).unwrap();
            socket.into_split()
        });
        let (up, down) =
            (carry(from_device, to_node, 0, state.clone()), carry(from_node, to_device, 1, state.clone()));
        tokio::spawn(async {
            tokio::select! {
                () = up => {}
                () = down => {}
            }
        });
    }
}

async fn carry(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, direction: usize, state: Arc<Mutex<State>>) {
    let (queue, mut queued) = mpsc::channel(QUEUED_PACKETS);
    let take = async move {
        let mut packet = [0; PACKET_BYTES];
        while let Ok(length @ 1..) = from.read(&mut packet).await {
            let Some(passed_at) = state.lock().unwrap().pass(direction, length) else { return };
            if queue.send((passed_at + ONE_WAY, packet[..length].to_vec())).await.is_err() {
                return;
            }
        }
    };
    let deliver = async move {
        while let Some((arrival, packet)) = queued.recv().await {
            sleep_until(arrival).await;
            if to.write_all(&packet).await.is_err() {
                return;
            }
        }
    };
    tokio::join!(take, deliver);
}

impl State {
    /// When the last of these bytes has passed. `None` if the line is dead, which ends the connection.
    fn pass(&mut self, direction: usize, bytes: usize) -> Option<Instant> {
        if self.kbit_s == Some(0) {
            return None;
        }
        self.traffic.bytes[direction] += bytes;
        let start = self.free_at[direction].map_or(Instant::now(), |free_at| free_at.max(Instant::now()));
        let end = start + self.kbit_s.map_or(Duration::ZERO, |rate| time_for(bytes, rate));
        Some(*self.free_at[direction].insert(end))
    }
}
