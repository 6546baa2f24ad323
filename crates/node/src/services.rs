//! The asynchronous side of a node: listeners, handshakes and signals.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use tessellate_wire::turning_away::Need;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Semaphore, watch};

use crate::admin::Reach;
use crate::devices::entrance::Entrance;
use crate::devices::for_devices;
use crate::devices::listener::{self, Tls};
use crate::devices::proxies::{Networks, Proxies};
use crate::mailbox::{Input, Mailbox};
use crate::{Home, admin};

/// When cores are short, handshakes and jobs yield to the edits of devices already connected.
#[cfg(target_os = "linux")]
const HANDSHAKE_NICENESS: i32 = 5;

/// Everything stops when the runtime is dropped.
pub fn start(
    home: &Home,
    entrance: &Arc<Entrance>,
    descriptors: Arc<Semaphore>,
    browser_tls: Option<Tls>,
    mailbox: &Mailbox,
) -> anyhow::Result<Runtime> {
    let config = &home.config;
    let runtime = Builder::new_multi_thread()
        .worker_threads(config.tuning.worker_threads())
        .thread_name("handshake")
        .on_thread_start(yield_to_live_work)
        .enable_all()
        .build()?;
    let _context = runtime.enter();
    let bind =
        |address: SocketAddr| listener::bind(address).with_context(|| format!("cannot listen on {address}"));

    let identity = tessellate_trust::tls::Identity::new(&home.signer.secret, &home.charter.amendments);
    let (_, pinned) = watch::channel(for_devices(tessellate_trust::tls::server_config(identity, None)));
    let devices =
        config.listen.devices.map(|address| (address, Some(pinned), Networks::default(), Need::Other));
    // A page cannot put anything into its browser's hello.
    let browsers = config
        .browsers
        .as_ref()
        .map(|browsers| (browsers.listen, browser_tls, browsers.ingresses.clone(), Need::Viewing));
    for (address, tls, ingresses, unspoken_need) in devices.into_iter().chain(browsers) {
        let proxies = Arc::new(Proxies { balancers: config.listen.balancers.clone(), ingresses });
        runtime.spawn(listener::serve(
            bind(address)?,
            entrance.clone(),
            unspoken_need,
            tls,
            proxies,
            descriptors.clone(),
            mailbox.clone(),
        ));
    }
    runtime.spawn(admin::serve(bind(config.listen.admin)?, Reach::ThisMachine, mailbox.clone()));
    if let Some(address) = config.listen.metrics {
        runtime.spawn(admin::serve(bind(address)?, Reach::PrivateNetwork, mailbox.clone()));
    }
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, mailbox) = (signal(kind)?, mailbox.clone());
        runtime.spawn(async move {
            while signals.recv().await.is_some() {
                mailbox.post(Input::Stop);
            }
        });
    }
    Ok(runtime)
}

/// Only on Linux does a thread have a priority of its own.
pub fn yield_to_live_work() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(HANDSHAKE_NICENESS);
}
