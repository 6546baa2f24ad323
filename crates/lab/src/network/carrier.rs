//! Threads that do nothing but carry devices' links.
//!
//! A link that its device's task polls moves no byte until that task's next turn. Where many devices share
//! the processors for heavy work, that made a link of 5 ms take a third of a second each way.

use std::io;
use std::sync::{Arc, OnceLock};

use tessellate_wire::RelayId;
use tokio::io::{DuplexStream, copy};
use tokio::runtime::{Builder, Runtime};

use super::access::Access;

const THREADS: usize = 4;
const HANDED_OVER_BYTES: usize = 256 * 1024;

static RUNTIME: OnceLock<Runtime> = OnceLock::new();

/// Like [`Access::dial`], at the cost of a copy and a wake-up for each message.
pub async fn dial(access: Arc<Access>, relay: RelayId, address: String) -> io::Result<DuplexStream> {
    let start = || Builder::new_multi_thread().worker_threads(THREADS).enable_all().build();
    let runtime = RUNTIME.get_or_init(|| start().expect("threads can be started"));
    let link = runtime.spawn(async move { access.dial(relay, &address).await }).await??;
    let (device_end, link_end) = tokio::io::duplex(HANDED_OVER_BYTES);
    runtime.spawn(async move {
        let ((mut from_relay, mut to_relay), (mut from_device, mut to_device)) =
            (tokio::io::split(link), tokio::io::split(link_end));
        tokio::select! {
            _ = copy(&mut from_relay, &mut to_device) => {}
            _ = copy(&mut from_device, &mut to_relay) => {}
        }
    });
    Ok(device_end)
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::time::Duration;

    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::network::tests::network;
    use crate::time::RunClock;

    #[tokio::test]
    async fn bytes_reach_the_relay_while_the_devices_thread_is_held_up() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, relay) = (listener.local_addr().unwrap().to_string(), RelayId::ALL[0]);
        let access = Access::new(Arc::new(network("device_delay_ms = 5", "")), RunClock::default(), relay, 1);
        let mut stream = dial(Arc::new(access), relay, address).await.unwrap();
        stream.write_all(b"commit").await.unwrap();

        let (mut at_relay, mut got) = (listener.accept().unwrap().0, [0; 6]);
        at_relay.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        at_relay.read_exact(&mut got).unwrap();
        assert_eq!(&got, b"commit");
        drop(stream);
        assert_eq!(at_relay.read(&mut got).unwrap(), 0);
    }
}
