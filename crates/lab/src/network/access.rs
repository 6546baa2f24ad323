//! A device's own link: a TCP stream that holds bytes back in both directions.
//!
//! It lives in the load process, under TLS, so it costs no second socket. It also adds the distance to
//! another region's relay, which lets a device anywhere run on any machine.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::io::Errno;
use tessellate_wire::RelayId;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Sleep;

use super::Network;
use crate::time::{self, RunClock};
use crate::workload::{LinkClass, Region};

/// Bytes in flight each way, as a TCP window would bound them.
const WINDOW_BYTES: usize = 1 << 20;
const SEGMENT_BYTES: usize = 1400;
/// Of TCP and IP, on each segment.
const HEADER_BYTES: usize = 52;
/// TCP hides a loss as a pause. This is Linux's shortest retransmission timeout.
const RETRANSMISSION: Duration = Duration::from_millis(200);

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
}

pub struct AccessStream {
    socket: TcpStream,
    access: Arc<Access>,
    relay: RelayId,
    rng: SmallRng,
    /// An empty chunk is the end of the stream.
    inbound: Lane,
    outbound: Lane,
    has_ended: bool,
    timer: Pin<Box<Sleep>>,
}

#[derive(Default)]
struct Lane {
    chunks: VecDeque<(Instant, Bytes)>,
    bytes: usize,
    mbit_s: Option<f64>,
    /// When the last byte so far has left.
    free_at: Option<Instant>,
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
        }
    }

    pub async fn dial(self: Arc<Access>, relay: RelayId, address: &str) -> io::Result<AccessStream> {
        self.dials.fetch_add(1, Relaxed);
        let mut rng = SmallRng::seed_from_u64(self.seed ^ u64::from(self.clock.now()));
        let handshake_done = self.arrival(relay, 1, &mut rng) + self.delay(relay);
        let mut timer = Box::pin(tokio::time::sleep_until(handshake_done.into()));
        timer.as_mut().await;
        let socket = TcpStream::connect(address).await.inspect_err(|error| {
            self.starved_dials.fetch_add((Errno::from_io_error(error) == Some(Errno::MFILE)).into(), Relaxed);
        })?;
        socket.set_nodelay(true)?;
        let rates = self.class().map_or([None; 2], |class| [class.down_mbit_s, class.up_mbit_s]);
        let [inbound, outbound] = rates.map(|mbit_s| Lane { mbit_s, ..Lane::default() });
        Ok(AccessStream { socket, access: self, relay, rng, inbound, outbound, has_ended: false, timer })
    }

    fn class(&self) -> Option<&LinkClass> {
        self.network.links.class(self.link_class)
    }

    fn delay(&self, relay: RelayId) -> Duration {
        let distance = self.network.at(0).access[self.region.index()][relay.index()];
        time::duration(distance + self.network.last_hop(self.link_class))
    }

    /// When bytes that are sent now get to the other end.
    fn arrival(&self, relay: RelayId, bytes: usize, rng: &mut SmallRng) -> Instant {
        let (links, now) = (&self.network.links, Instant::now());
        let restored = self.network.access_restored(self.region, relay, self.clock.at(now));
        let departure = self.clock.instant(restored).filter(|_| restored > 0).map_or(now, |at| at.max(now));
        let jitter_ms = links.device_jitter_ms + self.class().map_or(0.0, |class| class.jitter_ms);
        let loss_percent = links.device_loss_percent + self.class().map_or(0.0, |class| class.loss_percent);
        let jitter = time::duration(time::from_ms(jitter_ms * rng.random::<f64>()));
        let is_lost = (0..bytes.div_ceil(SEGMENT_BYTES)).any(|_| rng.random_bool(loss_percent / 100.0));
        let pause = if is_lost { RETRANSMISSION + 2 * self.delay(relay) } else { Duration::ZERO };
        departure + self.delay(relay) + jitter + pause
    }
}

impl Lane {
    /// `due` is when the chunk would arrive if it took no time to send.
    fn push(&mut self, mut due: Instant, chunk: &[u8]) {
        if let Some(mbit_s) = self.mbit_s {
            let (now, bytes) =
                (Instant::now(), chunk.len() + chunk.len().div_ceil(SEGMENT_BYTES) * HEADER_BYTES);
            let sent_at = self.free_at.map_or(now, |free_at| free_at.max(now))
                + Duration::from_secs_f64(bytes as f64 * 8.0 / 1e6 / mbit_s);
            self.free_at = Some(sent_at);
            due += sent_at - now;
        }
        self.bytes += chunk.len();
        self.chunks.push_back((due, Bytes::copy_from_slice(chunk)));
    }

    fn arrived(&self) -> Option<&Bytes> {
        self.chunks.front().filter(|(due, _)| *due <= Instant::now()).map(|(_, chunk)| chunk)
    }

    fn consume(&mut self, bytes: usize) {
        self.bytes -= bytes;
        self.chunks[0].1.advance(bytes);
        if self.chunks[0].1.is_empty() {
            self.chunks.pop_front();
        }
    }
}

impl AccessStream {
    /// Writes what is due. Every poll does so, and a device always has a read pending.
    fn release(&mut self, context: &mut Context) -> io::Result<()> {
        while let Some(chunk) = self.outbound.arrived() {
            match Pin::new(&mut self.socket).poll_write(context, chunk) {
                Poll::Ready(written) => self.outbound.consume(written?),
                Poll::Pending => return Ok(()),
            }
        }
        if let Some((due, _)) = self.outbound.chunks.front() {
            self.wake_by(*due, context);
        }
        Ok(())
    }

    /// Never inlined: making room for its buffer touches eight pages of stack, and most polls have nothing to read.
    #[inline(never)]
    fn take_in(&mut self, context: &mut Context) {
        let mut space = [std::mem::MaybeUninit::uninit(); 32 * 1024];
        while !self.has_ended && self.inbound.bytes < WINDOW_BYTES {
            let mut buffer = ReadBuf::uninit(&mut space);
            if Pin::new(&mut self.socket).poll_read(context, &mut buffer).is_pending() {
                return;
            }
            // A reset reads as the end of the stream, after what was already on its way.
            let chunk = buffer.filled();
            self.has_ended = chunk.is_empty();
            self.access.received_bytes.fetch_add(chunk.len() as u64, Relaxed);
            self.inbound.push(self.access.arrival(self.relay, chunk.len(), &mut self.rng), chunk);
        }
    }

    fn wake_by(&mut self, due: Instant, context: &mut Context) {
        let deadline = self.timer.deadline().into_std();
        if deadline <= Instant::now() || due < deadline {
            self.timer.as_mut().reset(due.into());
        }
        if self.timer.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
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
        if let Some(chunk) = self.inbound.arrived() {
            let bytes = chunk.len().min(buffer.remaining());
            buffer.put_slice(&chunk[..bytes]);
            if bytes > 0 {
                self.inbound.consume(bytes);
            }
            return Poll::Ready(Ok(()));
        }
        if let Some((due, _)) = self.inbound.chunks.front() {
            let due = *due;
            self.wake_by(due, context);
        }
        Poll::Pending
    }
}

impl AsyncWrite for AccessStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if self.access.is_cut.load(Relaxed) || bytes.is_empty() {
            return Poll::Ready(Ok(bytes.len()));
        }
        self.release(context)?;
        if self.outbound.bytes >= WINDOW_BYTES {
            return Poll::Pending;
        }
        let stream = &mut *self;
        stream.outbound.push(stream.access.arrival(stream.relay, bytes.len(), &mut stream.rng), bytes);
        Poll::Ready(stream.release(context).map(|()| bytes.len()))
    }

    /// Written bytes are on the wire already.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.release(context)?;
        if !self.outbound.chunks.is_empty() {
            return Poll::Pending;
        }
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::network::tests::network;

    #[tokio::test]
    async fn bytes_come_back_whole_after_a_round_trip_to_another_region() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            let (mut from, mut to) = listener.accept().await.unwrap().0.into_split();
            tokio::io::copy(&mut from, &mut to).await
        });
        let links = "regions = true, device_delay_ms = 5, device_jitter_ms = 20, device_loss_percent = 1";
        let access =
            Arc::new(Access::new(Arc::new(network(links, "")), RunClock::default(), RelayId::ALL[0], 1));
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

    #[test]
    fn chunks_queue_behind_each_other_on_a_narrow_link() {
        let (mut lane, began) = (Lane { mbit_s: Some(0.008), ..Lane::default() }, Instant::now());
        (0..3).for_each(|_| lane.push(Instant::now(), &[0; 1000 - HEADER_BYTES]));
        let seconds = lane.chunks.iter().map(|(due, _)| (*due - began).as_secs_f64().round());
        assert!(seconds.eq([1.0, 2.0, 3.0]));
    }
}
