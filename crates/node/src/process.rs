//! A node's life as a process: starting, stopping, and starting over.

use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use mio::Poll;
use signal_hook::consts::{SIGINT, SIGTERM};
use tessellate_relay::epochs::holds_shards;
use tessellate_storage::Failure;
use tracing_subscriber::EnvFilter;

use crate::blocklist::{Blocklist, Keeper};
use crate::bucket::BucketJobs;
use crate::config::LogFormat;
use crate::devices::entrance::Entrance;
use crate::devices::{Devices, listener};
use crate::driver::{Driver, Exit, MAILBOX, Parts, TRUNKS};
use crate::endorsements::Endorsements;
use crate::jobs::Jobs;
use crate::mailbox::{Input, Mailbox};
use crate::orders::Orders;
use crate::trunk::Trunks;
use crate::watcher::Watcher;
use crate::{Home, boot, files, memory, newest, services};

/// Runs a node until SIGTERM or SIGINT, or until its operator's map has dropped it and its shards are handed over.
///
/// Give it a process of its own. To take up new shards or a new key, or to recover from a damaged
/// store, it executes the running program again, with the same arguments and process id.
pub fn run(config: &Path) -> anyhow::Result<()> {
    ignore_hangups();
    restore_process_name();
    tessellate_wire::hashing::seed_maps(files::random());
    let mut home = Home::open(config)?;
    start_logging(home.config.log);
    home.warn_of_unknown_routes();
    let descriptors = listener::descriptor_budget();
    // The rest are for handshakes, so that a full node can tell devices to go elsewhere.
    home.config.limits.sessions = home.config.limits.sessions.min(descriptors.available_permits() * 39 / 40);
    let (name, pid_file) = (home.name(), home.dir.join(files::PID));
    let poll = Poll::new()?;
    let (mailbox, inputs) = Mailbox::new(poll.registry(), MAILBOX)?;
    let watcher = Watcher::new(&home)?;
    let blocklist = Keeper::open(&home.dir, mailbox.clone())?;

    let (sync_delay_ms, synced) = (watcher.sync_delay_ms(), mailbox.clone());
    let (store, boot) = boot::open_store(&home, watcher.read_delay_ms(), move |sync| match sync {
        Ok(ticket) => {
            std::thread::sleep(Duration::from_millis(sync_delay_ms.load(Ordering::Relaxed)));
            synced.post(Input::Synced(ticket));
        }
        Err(failure) => stop_for(&failure),
    })?;
    let fetched = mailbox.clone();
    store.wake_after_fetches(move || fetched.wake());
    if !home.is_charter_stored() {
        // The driver tries again.
        _ = home.store_charter();
    }
    let bucket = BucketJobs::start(&home, &store, &mailbox)?;
    let vouched = home.vouched_shards()?;
    if !home.is_spare && home.dir.join(files::SPARE).exists() {
        files::remove(&home.dir.join(files::SPARE))?;
    }
    if home.is_dropped() && vouched.is_none() && !holds_shards(&store) {
        blocklist.hand_over(&home);
        tracing::info!(name, "stopped, since the operator's map has dropped this node");
        return files::remove(&pid_file);
    }
    let trunks = Trunks::bind(home.trunk_config(), poll.registry(), TRUNKS)
        .with_context(|| format!("cannot listen on UDP {}", home.config.listen.trunks))?;
    newest::publish(&home.charter);
    let entrance = Arc::new(Entrance::new(boot));
    let services = services::start(&home, &entrance, descriptors, watcher.browser_tls(), &mailbox)?;
    let stop_signals = StopSignals::watch()?;
    let devices = Devices::start(home.config.tuning.socket_helpers(), mailbox.clone())?;
    let jobs = Jobs::start(home.config.tuning.worker_threads(), bucket, &mailbox)?;
    let endorsements = Endorsements::load(&home.dir)?;
    endorsements.get_informed(home.id.relay, &mailbox)?;
    let orders = Orders::new(config, mailbox.clone(), blocklist.clone(), endorsements);
    blocklist.clone().keep_comparing()?;
    watcher.start(mailbox)?;
    memory::follow_load(store.write_gauge())?;
    // The store's lock is held, so no other process is this node.
    if let Err(error) = files::replace(&pid_file, format!("{}\n", std::process::id()).as_bytes()) {
        tracing::warn!("{error:#}");
    }

    tracing::info!(name, shards = ?home.shards(), version = env!("CARGO_PKG_VERSION"), "started");
    let parts = Parts { home, poll, inputs, trunks, jobs, devices, entrance, orders: orders.clone() };
    let exit = Driver::new(parts, store, boot, vouched).run()?;
    drop(services);
    if (exit == Exit::StartOver || orders.wants_restart()) && !stop_signals.end_process_from_now_on() {
        return Err(if orders.wants_restart() { restart() } else { start_over() });
    }
    if let Ok(dropped @ Home { info: None, .. }) = Home::open(config) {
        blocklist.hand_over(&dropped);
    }
    tracing::info!(name, "stopped");
    files::remove(&pid_file)
}

/// Fails if a node would refuse these files. It changes nothing, so the node may be running.
pub fn check(config: &Path) -> anyhow::Result<()> {
    let home = Home::open(config)?;
    let data = std::path::absolute(home.dir.join(&home.config.disk.data))?;
    let nearest = data.ancestors().find(|folder| folder.symlink_metadata().is_ok()).unwrap_or(&data);
    rustix::fs::access(nearest.join("."), rustix::fs::Access::WRITE_OK)
        .with_context(|| format!("cannot keep a store in {}", data.display()))?;
    BucketJobs::check(&home)?;
    Watcher::new(&home)
        .and(Blocklist::load(&home.dir.join(files::BLOCKLIST)))
        .and(Endorsements::load(&home.dir))
        .map(drop)
}

/// A signal that comes after the driver's last turn would otherwise be lost when the node starts over.
#[derive(Default)]
struct StopSignals {
    has_come: Arc<AtomicBool>,
    ends_process: Arc<AtomicBool>,
}

impl StopSignals {
    fn watch() -> std::io::Result<StopSignals> {
        let signals = StopSignals::default();
        for signal in [SIGTERM, SIGINT] {
            signal_hook::flag::register(signal, signals.has_come.clone())?;
            signal_hook::flag::register_conditional_shutdown(signal, 0, signals.ends_process.clone())?;
        }
        Ok(signals)
    }

    /// Returns whether one has come already.
    fn end_process_from_now_on(&self) -> bool {
        self.ends_process.store(true, Ordering::SeqCst);
        self.has_come.load(Ordering::SeqCst)
    }
}

/// Runs on the store's threads. Nothing that was not synced has been acknowledged.
fn stop_for(failure: &Failure) -> ! {
    if matches!(failure, Failure::Damaged(_)) {
        tracing::error!(%failure, "starting over, to repair from the other relays");
        tracing::error!("{:#}", start_over());
    } else {
        tracing::error!(%failure, "stopping; mend the disk or free some space, then start the node");
    }
    std::process::exit(1)
}

/// Returns only on failure.
fn start_over() -> anyhow::Error {
    let mut arguments = std::env::args_os();
    let name = arguments.next().unwrap_or_default();
    // The next release may have been installed under that name, to be started when the operator chooses.
    let program = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { name.clone() };
    let error = Command::new(program).arg0(name).args(arguments).exec();
    anyhow::Error::new(error).context("cannot start over")
}

/// Returns only on failure.
fn restart() -> anyhow::Error {
    anyhow::Error::new(installed_program().args(std::env::args_os().skip(1)).exec()).context("cannot restart")
}

/// Whatever now has the name that this process was started by.
pub fn installed_program() -> Command {
    Command::new(std::env::args_os().next().unwrap_or_default())
}

/// Supervisors take SIGHUP for a request to reload, and a node follows its files unasked.
/// A handler would not last through starting over.
#[expect(unsafe_code)]
fn ignore_hangups() {
    // SAFETY: no code is installed to run on the signal.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
}

/// After starting over, `ps` and `pgrep` would otherwise know the process as "exe".
fn restore_process_name() {
    #[cfg(target_os = "linux")]
    if let Some(path) = std::env::args_os().next()
        && let Some(name) = Path::new(&path).file_name()
        && let Ok(name) = std::ffi::CString::new(name.as_encoded_bytes())
    {
        _ = rustix::thread::set_name(&name);
    }
}

fn start_logging(format: LogFormat) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "warn,tessellate=info".into());
    // A line that cannot be written is dropped. Reporting that, on standard error too, would panic.
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .log_internal_errors(false);
    // A program that embeds a node may have set up its own.
    let _ = match format {
        LogFormat::Text => logs.with_ansi(std::io::stderr().is_terminal()).with_target(false).try_init(),
        LogFormat::Json => logs.json().flatten_event(true).try_init(),
    };
}
