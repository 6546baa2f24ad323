//! Measures what a device in ten groups costs its gateway and their owner: CPU to connect, and memory.
//!
//! `cargo bench -p tessellate-node --bench connections`. Linux only.

use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::{ClientConnection, StreamOwned};
use tessellate_node::cluster::{Cluster, Layout};
use tessellate_node::files::new_secret;
use tessellate_trust::tls;
use tessellate_wire::codec::decode_first;
use tessellate_wire::device::{Hello, Interest, Request, ToDevice, ToRelay};
use tessellate_wire::identity::{Credential, SessionProof};
use tessellate_wire::{DeviceId, GroupId, Hash, Topic, encode};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, WebSocket};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const THREADS: usize = 4;
const DEVICES: usize = 10_000;
/// Each device sends one message this large, so that buffers which stay grown show.
const MESSAGE_BYTES: usize = 20_000;
const GROUPS: usize = 10;
static CONNECTED: AtomicUsize = AtomicUsize::new(0);
const NODE_CONFIG: &str = "BENCH_NODE_CONFIG";

fn main() -> anyhow::Result<()> {
    if let Some(config) = std::env::var_os(NODE_CONFIG) {
        return tessellate_node::run(config.as_ref());
    }
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let dir = tempfile::tempdir()?;
    let cluster = Layout { owners: Some(1), ..Layout::local(2)? }.create(dir.path())?;
    let mut children = Vec::new();
    for node in &cluster.nodes[..2] {
        let mut command = Command::new(std::env::current_exe()?);
        children.push(command.env(NODE_CONFIG, node.config_path()).stderr(Stdio::null()).spawn()?);
        while node.report().is_err() {
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    let (before, start): (Vec<_>, _) =
        (children.iter().map(|child| usage(child.id())).collect(), Instant::now());
    let connect_share = || (0..DEVICES / THREADS).map(|_| connect(&cluster).unwrap()).collect::<Vec<_>>();
    let _sockets =
        std::thread::scope(|scope| [(); THREADS].map(|()| scope.spawn(connect_share)).map(|t| t.join()));
    let sessions = cluster.nodes[1].report()?.core.sessions;
    println!("{sessions} devices in {:.1?}", start.elapsed());
    for ((role, child), (cpu_before, memory_before)) in
        ["owner", "gateway"].iter().zip(&mut children).zip(before)
    {
        let (cpu, memory) = usage(child.id());
        println!(
            "Each cost the {role} {:.0?} of CPU, and holds {:.1} KiB there outside the kernel",
            (cpu - cpu_before) / DEVICES as u32,
            (memory - memory_before) / sessions as f64,
        );
        child.kill()?;
        child.wait()?;
    }
    cluster.forget_proofs()
}

fn connect(cluster: &Cluster) -> anyhow::Result<WebSocket<StreamOwned<ClientConnection, TcpStream>>> {
    let (federation, node) = (&cluster.federation.charter.federation, &cluster.nodes[1]);
    let tls = tls::client_config(federation.operator(node.id.relay).current_key());
    let socket = TcpStream::connect(node.config.listen.devices.expect("the second node is the gateway"))?;
    socket.set_nodelay(true)?;
    let stream = StreamOwned::new(ClientConnection::new(tls, tls::SERVER_NAME.try_into()?)?, socket);
    let config = WebSocketConfig::default().read_buffer_size(256);
    let (mut socket, _) = tungstenite::client::client_with_config("wss://relay/", stream, Some(config))?;
    let (ToDevice::Challenge { version, challenge }, _) = decode_first(&socket.read()?.into_data())? else {
        anyhow::bail!("the relay sent no challenge");
    };
    let device = new_secret();
    let hello = Hello {
        release: tessellate_wire::Release::own(),
        version,
        credential: Credential::issue(&new_secret(), DeviceId(device.public().0)),
        signature: device.sign(&SessionProof { relay: node.id.relay, challenge }),
        token: cluster.federation.token.clone(),
        edition: federation.edition(),
    };
    socket.send([encode(&ToRelay::Hello(Box::new(hello))), encode(&ToRelay::Ping)].concat().into())?;
    socket.read()?;
    // Teams of four share their groups.
    let team = CONNECTED.fetch_add(1, Relaxed) / 4;
    let subscriptions = (0..GROUPS).flat_map(|nth| {
        let topic = Topic::of_group(GroupId(Hash::of("group", &(team, nth)).0));
        encode(&ToRelay::Request(Request::Subscribe { topic, interest: Interest::Hint, opening: None }))
    });
    socket.send(subscriptions.collect::<Vec<u8>>().into())?;
    let frame = bytes::Bytes::from(vec![0; MESSAGE_BYTES]);
    let request = Request::Presence { board: GroupId([0; 32]).first_board(), record: frame, waited_ms: 0 };
    socket.send([encode(&ToRelay::Request(request)), encode(&ToRelay::Ping)].concat().into())?;
    socket.read()?;
    Ok(socket)
}

/// CPU time so far, and resident KiB.
fn usage(pid: u32) -> (Duration, f64) {
    let read = |file: &str| std::fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap();
    let field = |text: &str, index| text.split_whitespace().nth(index).unwrap().parse::<u64>().unwrap();
    let (stat, statm) = (read("stat"), read("statm"));
    (Duration::from_millis(10 * (field(&stat, 13) + field(&stat, 14))), 4.0 * field(&statm, 1) as f64)
}
