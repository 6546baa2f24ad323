//! Every founder of every team on a TLS WebSocket of its own, editing at the workload's rates.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use futures_util::{SinkExt, StreamExt, TryStreamExt, stream};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

use super::protocol::Session;
use super::servers::{Servers, subject_of};
use super::{Counters, Figures, measure};
use crate::plan::{self, Arrivals, Share, TeamPlan, Weights, derive_seed};
use crate::report::latency::Latency;
use crate::report::measure::RECORD_OVERHEAD_BYTES;
use crate::time::{self, Micros, RunClock};
use crate::worker::EditKind;
use crate::workload::{EditMix, Timeline, Workload};

const HANDSHAKES_AT_ONCE: usize = 64;
/// For subscriptions to reach every server.
const START_DELAY_S: f64 = 2.0;
const DRAIN: Micros = 2_000_000;
const READ_BUFFER_BYTES: usize = 2048;

struct Client {
    socket: WebSocketStream<TlsStream<TcpStream>>,
    /// Its first subscription is to `inbox`, and the rest are to `boards`.
    session: Session,
    inbox: String,
    boards: Vec<String>,
    weights: Weights,
    mix: EditMix,
    edits: Arrivals,
    rng: SmallRng,
}

/// In the measured phases.
#[derive(Default)]
struct Waits {
    seen: Vec<Micros>,
    saved: Vec<Micros>,
}

pub fn play(servers: &Servers, workload: &Workload, seed: u64) -> Result<Figures> {
    let has_habits = workload.teams.iter().any(|class| class.habits.is_some());
    ensure!(!has_habits, "teams with `habits` cannot be played against NATS");
    let runtime = tokio::runtime::Runtime::new()?;
    let clients = runtime.block_on(connect_all(servers, workload, seed))?;
    let (timeline, counters) = (Arc::new(workload.timeline()), Arc::new(Counters::default()));
    let clock = RunClock::default();
    clock.start_at(time::unix_seconds() + START_DELAY_S);
    let run = |client: Client| runtime.spawn(client.run(timeline.clone(), clock.clone(), counters.clone()));
    let clients: Vec<_> = clients.into_iter().map(run).collect();
    clock.block_until(0);
    let figures = measure(workload, servers, &counters)?;
    let (mut seen, mut saved) = (Latency::default(), Latency::default());
    for client in clients {
        let waits = runtime.block_on(client)?.context("a NATS client failed")?;
        waits.seen.into_iter().for_each(|wait| seen.record(wait));
        waits.saved.into_iter().for_each(|wait| saved.record(wait));
    }
    Ok(Figures { seen_excess_ms: Some(seen.summary()), saved_excess_ms: Some(saved.summary()), ..figures })
}

async fn connect_all(servers: &Servers, workload: &Workload, seed: u64) -> Result<Vec<Client>> {
    let mut roots = RootCertStore::empty();
    roots.add(servers.certificate.clone())?;
    let tls = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let tls = TlsConnector::from(Arc::new(tls));
    let (teams, mut boards) = (plan::teams(workload, seed, Share { index: 0, count: 1 }), 0..);
    let mut founders = Vec::new();
    for team in &teams {
        let subjects: Vec<_> = boards.by_ref().take(team.groups.len()).map(subject_of).collect();
        founders.extend((0..team.founders).map(|device| (team, device, subjects.clone())));
    }
    let clients = founders.into_iter().map(|(team, device, boards)| {
        Client::connect(
            servers.websocket_ports[team.regions[device].index()],
            &tls,
            workload,
            team,
            device,
            boards,
        )
    });
    stream::iter(clients).buffer_unordered(HANDSHAKES_AT_ONCE).try_collect().await
}

impl Client {
    async fn connect(
        port: u16,
        tls: &TlsConnector,
        workload: &Workload,
        team: &TeamPlan,
        device: usize,
        boards: Vec<String>,
    ) -> Result<Client> {
        let socket = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
        socket.set_nodelay(true)?;
        let socket = tls.connect("localhost".try_into()?, socket).await?;
        let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
        let (socket, _) = client_async_with_config("wss://localhost/", socket, Some(config)).await?;
        let (class, weights) = (&workload.teams[team.class], Weights::new(&team.groups));
        let per_s = if device < team.writers { team.edits_per_writer_s(class, &weights) } else { 0.0 };
        let (seed, inbox) =
            (derive_seed(team.seed, "edits", device), format!("saved.{}.{device}", team.seed));
        let mut client = Client {
            socket,
            session: Session::new([&inbox].into_iter().chain(&boards).map(String::as_str)),
            inbox,
            boards,
            weights,
            mix: class.mix,
            edits: Arrivals::new(&workload.timeline(), class, per_s, seed),
            rng: SmallRng::seed_from_u64(!seed),
        };
        client.flush().await?;
        Ok(client)
    }

    async fn run(
        mut self,
        timeline: Arc<Timeline>,
        clock: RunClock,
        counters: Arc<Counters>,
    ) -> Result<Waits> {
        let is_measured = |due| timeline.phase_at(due).is_some_and(|phase| timeline.phases[phase].1.measured);
        let (mut waits, mut unsaved, mut next) = (Waits::default(), VecDeque::new(), self.edits.next());
        loop {
            match (clock.by(next.unwrap_or(timeline.end + DRAIN), self.socket.next()).await, next) {
                (Some(message), _) => {
                    let message = message.context("the server closed the connection")??;
                    self.session.received.extend_from_slice(&message.into_data());
                }
                (None, Some(due)) => {
                    self.edit(due);
                    unsaved.push_back(due);
                    next = self.edits.next();
                }
                (None, None) => return Ok(waits),
            }
            while let Some(delivery) = self.session.next_delivery()? {
                let (due, waits) = if delivery.subscription == 0 {
                    counters.count_outcome(&delivery);
                    (unsaved.pop_front(), &mut waits.saved)
                } else {
                    counters.delivered.fetch_add(1, Relaxed);
                    (delivery.payload.first_chunk().copied().map(Micros::from_le_bytes), &mut waits.seen)
                };
                waits.extend(due.filter(|due| is_measured(*due)).map(|due| clock.now().saturating_sub(due)));
            }
            self.flush().await?;
        }
    }

    /// As large as the record would be. It begins with the time at which it was due.
    fn edit(&mut self, due: Micros) {
        let mut payload = due.to_le_bytes().to_vec();
        payload.resize(EditKind::pick(&self.mix, &mut self.rng).bytes() + RECORD_OVERHEAD_BYTES as usize, 0);
        self.session.publish(&self.boards[self.weights.pick(&mut self.rng)], &self.inbox, &payload);
    }

    async fn flush(&mut self) -> Result<()> {
        if !self.session.unsent.is_empty() {
            self.socket.send(Message::binary(std::mem::take(&mut self.session.unsent))).await?;
        }
        Ok(())
    }
}
