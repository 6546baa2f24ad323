//! A device's link, on which a test can count, delay, narrow, hold or cut what comes from the relay.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use tessellate_sdk::{Dialer, Socket};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::sync::Mutex;

#[derive(Clone, Default)]
pub struct Downlink {
    /// The connection is cut once, when this many bytes have come.
    cut_at: Option<usize>,
    /// After each read of up to 64 KiB, so whatever arrives meanwhile is late.
    delay_ms: Arc<AtomicU64>,
    /// No limit if zero.
    bytes_per_ms: Arc<AtomicU64>,
    /// Nothing passes while a test holds it.
    pub valve: Arc<Mutex<()>>,
    received: Arc<AtomicUsize>,
}

impl Downlink {
    pub fn cut_at(bytes: usize) -> Downlink {
        Downlink { cut_at: Some(bytes), ..Downlink::default() }
    }

    pub fn set_delay_ms(&self, delay_ms: u64) {
        self.delay_ms.store(delay_ms, Ordering::Relaxed);
    }

    pub fn set_bytes_per_ms(&self, bytes_per_ms: u64) {
        self.bytes_per_ms.store(bytes_per_ms, Ordering::Relaxed);
    }

    pub fn received(&self) -> usize {
        self.received.load(Ordering::Relaxed)
    }

    pub fn dialer(&self) -> Dialer {
        let link = self.clone();
        Arc::new(move |_, address| {
            let link = link.clone();
            let dial = async move {
                let (from_relay, mut to_relay) = TcpStream::connect(address).await?.into_split();
                let (socket, far_end) = tokio::io::duplex(1 << 16);
                let (mut from_device, to_device) = tokio::io::split(far_end);
                tokio::spawn(async move {
                    tokio::select! {
                        () = link.carry(from_relay, to_device) => {}
                        _ = tokio::io::copy(&mut from_device, &mut to_relay) => {}
                    }
                });
                Ok(Box::new(socket) as Box<dyn Socket>)
            };
            dial.boxed()
        })
    }

    async fn carry(&self, mut from_relay: OwnedReadHalf, mut to_device: impl AsyncWrite + Unpin) {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from_relay.read(&mut buffer).await {
            drop(self.valve.lock().await);
            let on_the_line_ms = (length as u64).checked_div(self.bytes_per_ms.load(Ordering::Relaxed));
            if let delay_ms @ 1.. = self.delay_ms.load(Ordering::Relaxed) + on_the_line_ms.unwrap_or(0) {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            }
            let before = self.received.fetch_add(length, Ordering::Relaxed);
            let is_cut = self.cut_at.is_some_and(|at| (before..before + length).contains(&at));
            if is_cut || to_device.write_all(&buffer[..length]).await.is_err() {
                return;
            }
        }
    }
}
