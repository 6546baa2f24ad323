//! A device's own link: a TCP stream that holds bytes back in both directions.
//!
//! It lives in the load process, under TLS, so it costs no second socket. It also adds the distance to
//! another region's relay, which lets a device anywhere run on any machine.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::io::Errno;
use tessellate_wire::RelayId;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::Network;
use super::added::{Added, Held, WriteNumber};
use super::lane::{Lane, Path};
use crate::alarm::Alarm;
use crate::time::{self, RunClock};
use crate::workload::Region;

/// Bytes in flight each way, as a TCP window would bound them.
const WINDOW_BYTES: usize = 1 << 20;

/// One device's way into the network, shared by its successive connections.
pub struct Access {
    network: Arc<Network>,
    pub clock: RunClock,
    pub region: Region,
    /// An index into the workload's classes of links.
    pub link_class: Option<usize>,
    seed: u64,
    pub received_bytes: AtomicU64,
    pub dials: AtomicU64,
    /// Dials that failed because this process had no descriptor left.
    pub starved_dials: AtomicU64,
    /// Once set, no byte passes and no socket closes, as when a laptop's lid is shut.
    pub is_cut: AtomicBool,
    added: Mutex<Added>,
}

pub struct AccessStream {
    socket: TcpStream,
    access: Arc<Access>,
    relay: RelayId,
    inbound: TimedLane,
    outbound: TimedLane,
    /// One for each chunk of `outbound`.
    writes: VecDeque<WriteNumber>,
    has_ended: bool,
}

struct TimedLane {
    lane: Lane,
    alarm: Alarm,
}

impl Access {
    pub fn new(network: Arc<Network>, clock: RunClock, region: Region, seed: u64) -> Access {
        Access {
            link_class: network.links.class_at(SmallRng::seed_from_u64(!seed).random()),
            network,
            clock,
            region,
            seed,
            received_bytes: 0.into(),
            dials: 0.into(),
            starved_dials: 0.into(),
            is_cut: false.into(),
            added: Mutex::default(),
        }
    }

    pub async fn dial(self: Arc<Access>, relay: RelayId, address: &str) -> io::Result<AccessStream> {
        self.dials.fetch_add(1, Relaxed);
        let mut rng = SmallRng::seed_from_u64(self.seed ^ u64::from(self.clock.now()));
        let [down, up] = self.paths(relay);
        tokio::time::sleep_until((self.departure(relay) + up.handshake(&mut rng)).into()).await;
        let socket = TcpStream::connect(address).await.inspect_err(|error| {
            self.starved_dials.fetch_add((Errno::from_io_error(error) == Some(Errno::MFILE)).into(), Relaxed);
        })?;
        socket.set_nodelay(true)?;
        let [inbound, outbound] = [down, up].map(|path| TimedLane {
            lane: Lane::new(path, SmallRng::from_rng(&mut rng)),
            alarm: Alarm::default(),
        });
        let writes = VecDeque::new();
        Ok(AccessStream { socket, access: self, relay, inbound, outbound, writes, has_ended: false })
    }

    pub fn added(&self) -> MutexGuard<'_, Added> {
        self.added.lock().expect("nothing panics under this lock")
    }

    /// To the device, and from it.
    fn paths(&self, relay: RelayId) -> [Path; 2] {
        let (links, class) = (&self.network.links, self.network.links.class(self.link_class));
        let distance = self.network.at(0).access[self.region.index()][relay.index()];
        let jitter_ms = links.device_jitter_ms + class.map_or(0.0, |class| class.jitter_ms);
        class.map_or([None; 2], |class| [class.down_mbit_s, class.up_mbit_s]).map(|mbit_s| Path {
            delay: time::duration(distance + self.network.last_hop(self.link_class)),
            jitter: time::duration(time::from_ms(jitter_ms)),
            loss: (links.device_loss_percent + class.map_or(0.0, |class| class.loss_percent)) / 100.0,
            mbit_s,
        })
    }

    /// Now, or when the partition ends that keeps the device from the relay.
    fn departure(&self, relay: RelayId) -> Instant {
        let now = Instant::now();
        let restored = self.network.access_restored(self.region, relay, self.clock.at(now));
        self.clock.instant(restored).filter(|_| restored > 0).map_or(now, |at| at.max(now))
    }
}

impl TimedLane {
    /// The chunk that has come out, with what jitter and the alarm added to its way. If none has, the next wakes the task.
    fn poll_arrived(&mut self, context: &mut Context) -> Option<(&[u8], Held)> {
        let (due, chunk) = self.lane.front()?;
        if due.at > Instant::now() {
            self.alarm.set(due.at, context);
            return None;
        }
        let added = time::micros(due.at - due.without_jitter + self.alarm.lateness(due.at));
        Some((chunk, Held { added, hindered: time::micros(due.hindered) }))
    }
}

impl AccessStream {
    /// Writes what is due. Every poll does so, and a device always has a read pending.
    fn release(&mut self, context: &mut Context) -> io::Result<()> {
        while let Some((chunk, added)) = self.outbound.poll_arrived(context) {
            let Poll::Ready(written) = Pin::new(&mut self.socket).poll_write(context, chunk) else { break };
            if self.outbound.lane.consume(written?)
                && let Some(write) = self.writes.pop_front()
            {
                self.access.added().end_write(write, added);
            }
        }
        Ok(())
    }

    /// Never inlined: making room for its buffer touches eight pages of stack, and most polls have nothing to read.
    #[inline(never)]
    fn take_in(&mut self, context: &mut Context) {
        let mut space = [std::mem::MaybeUninit::uninit(); 32 * 1024];
        while !self.has_ended && self.inbound.lane.bytes() < WINDOW_BYTES {
            let mut buffer = ReadBuf::uninit(&mut space);
            if Pin::new(&mut self.socket).poll_read(context, &mut buffer).is_pending() {
                return;
            }
            // A reset reads as the end of the stream, after what was already on its way.
            let chunk = buffer.filled();
            self.has_ended = chunk.is_empty();
            self.access.received_bytes.fetch_add(chunk.len() as u64, Relaxed);
            self.inbound.lane.push(self.access.departure(self.relay), chunk);
        }
    }
}

impl AsyncRead for AccessStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.access.is_cut.load(Relaxed) {
            return Poll::Pending;
        }
        self.release(context)?;
        if self.socket.poll_read_ready(context).is_ready() {
            self.take_in(context);
        }
        let Some((chunk, added)) = self.inbound.poll_arrived(context) else { return Poll::Pending };
        let bytes = chunk.len().min(buffer.remaining());
        buffer.put_slice(&chunk[..bytes]);
        if bytes > 0 {
            self.inbound.lane.consume(bytes);
            self.access.added().note_read(self.relay, added);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for AccessStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if self.access.is_cut.load(Relaxed) || bytes.is_empty() {
            return Poll::Ready(Ok(bytes.len()));
        }
        self.release(context)?;
        if self.outbound.lane.bytes() >= WINDOW_BYTES {
            return Poll::Pending;
        }
        let stream = &mut *self;
        stream.outbound.lane.push(stream.access.departure(stream.relay), bytes);
        stream.writes.push_back(stream.access.added().begin_write(stream.relay));
        Poll::Ready(stream.release(context).map(|()| bytes.len()))
    }

    /// Written bytes are on the wire already.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.release(context)?;
        if !self.writes.is_empty() {
            return Poll::Pending;
        }
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::network::tests::network;

    /// A device in Washington, and the address of a server that sends back what it gets.
    async fn echoed(links: &str) -> (Arc<Access>, String) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            let (mut from, mut to) = listener.accept().await.unwrap().0.into_split();
            tokio::io::copy(&mut from, &mut to).await
        });
        (
            Arc::new(Access::new(Arc::new(network(links, "")), RunClock::default(), RelayId::ALL[0], 1)),
            address,
        )
    }

    #[tokio::test]
    async fn bytes_come_back_whole_after_a_round_trip_to_another_region() {
        let links = "regions = true, device_delay_ms = 5, device_jitter_ms = 20, device_loss_percent = 1";
        let (access, address) = echoed(links).await;
        let mut stream = access.clone().dial(RelayId::ALL[1], &address).await.unwrap();
        let (sent, started): (Vec<u8>, _) = ((0..100_000).map(|n| (n % 251) as u8).collect(), Instant::now());
        for chunk in sent.chunks(1000) {
            stream.write_all(chunk).await.unwrap();
        }
        let mut got = vec![0; sent.len()];
        stream.read_exact(&mut got[..1]).await.unwrap();
        assert!(started.elapsed() >= Duration::from_millis(101));
        stream.read_exact(&mut got[1..]).await.unwrap();
        assert!(got == sent);
        assert_eq!(access.received_bytes.load(Relaxed), 100_000);
    }

    #[tokio::test]
    async fn a_round_trip_less_what_the_lab_added_is_the_links_delay() {
        let ((access, address), relay) =
            (echoed("device_delay_ms = 5, device_jitter_ms = 40").await, RelayId::ALL[0]);
        let (mut stream, mut left) = (access.clone().dial(relay, &address).await.unwrap(), Vec::new());
        for _ in 0..20 {
            let sent = Instant::now();
            stream.write_u8(1).await.unwrap();
            stream.read_u8().await.unwrap();
            let added = access.added();
            let both_ways =
                added.to_write(added.last_write(relay).unwrap()).added + added.to_last_read(relay).added;
            left.push(sent.elapsed() - time::duration(both_ways));
        }
        // Nothing is ever taken off the delay itself. A busy machine can only add to it.
        let least = left.iter().min().unwrap();
        assert!((Duration::from_millis(10)..Duration::from_millis(11)).contains(least), "{left:?}");
    }
}
