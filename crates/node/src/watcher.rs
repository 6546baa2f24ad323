//! Follows what changes on disk while a node runs: the federation, certificates and free space.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::Context;
use rustls::ServerConfig;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tessellate_trust::{FederationFile, toml_file};
use tokio::sync::watch;

use crate::Home;
use crate::config::DiskFaults;
use crate::devices::listener::Tls;
use crate::mailbox::{DiskSpace, Input, Mailbox};
use crate::timers::{WATCH_CLOSELY_EVERY, WATCH_EVERY};

/// More than a node that is catching up can use between two ordinary looks, with what it has yet to flush.
const NEAR_BYTES: u64 = 1 << 30;

/// Zero outside drills. Like the clock that it shifts, it is the whole process's.
pub static CLOCK_AHEAD_S: AtomicI64 = AtomicI64::new(0);

/// What the store has taken, and will write a second time when it flushes. That space is as good as used.
pub static UNFLUSHED_BYTES: AtomicU64 = AtomicU64::new(0);
/// What a step of compaction may write before it frees anything. It may have half of the reserve for that.
pub static COMPACTION_BYTES: AtomicU64 = AtomicU64::new(0);

/// Of the certificate that browsers are being served, in seconds since 1970.
pub static CERTIFICATE_EXPIRY: Mutex<Option<i64>> = Mutex::new(None);

pub struct Watcher {
    federation: Watched,
    certificate: Option<Certificate>,
    is_certificate_old: bool,
    faults_file: Option<Watched>,
    is_told_full: bool,
    sync_delay_ms: Arc<AtomicU64>,
    read_delay_ms: Arc<AtomicU64>,
    data: PathBuf,
    reserve_bytes: u64,
    wanted_free_bytes: u64,
    space: Option<DiskSpace>,
}

struct Certificate {
    chain: Watched,
    key: Watched,
    current: watch::Sender<Arc<ServerConfig>>,
}

struct Watched {
    path: PathBuf,
    seen: Option<(i64, i64, u64, u64)>,
}

impl Watcher {
    /// Fails if the browsers' certificate is unusable. Later, a bad one leaves the last in use.
    pub fn new(home: &Home) -> anyhow::Result<Watcher> {
        let (config, watched) =
            (&home.config, |path: &PathBuf| Watched { path: home.dir.join(path), seen: None });
        let certificate = config.browsers.as_ref().and_then(|browsers| browsers.tls.as_ref()).map(|files| {
            let (chain, key) = (watched(&files.chain), watched(&files.key));
            let current = watch::Sender::new(load_certificate(&chain.path, &key.path)?);
            anyhow::Ok(Certificate { chain, key, current })
        });
        Ok(Watcher {
            federation: watched(&config.federation),
            certificate: certificate.transpose()?,
            is_certificate_old: false,
            faults_file: config.disk.faults_file.as_ref().map(watched),
            is_told_full: false,
            sync_delay_ms: Arc::default(),
            read_delay_ms: Arc::default(),
            data: home.dir.join(&config.disk.data),
            reserve_bytes: config.disk.reserve_mib.saturating_mul(1 << 20),
            wanted_free_bytes: config.disk.wanted_free_bytes(),
            space: None,
        })
    }

    pub fn browser_tls(&self) -> Option<Tls> {
        self.certificate.as_ref().map(|certificate| certificate.current.subscribe())
    }

    /// Zero outside drills.
    pub fn sync_delay_ms(&self) -> Arc<AtomicU64> {
        self.sync_delay_ms.clone()
    }

    /// Likewise.
    pub fn read_delay_ms(&self) -> Arc<AtomicU64> {
        self.read_delay_ms.clone()
    }

    /// Watches for as long as the process lives.
    pub fn start(mut self, mailbox: Mailbox) -> std::io::Result<()> {
        self.look(&mailbox);
        let watch = move || {
            loop {
                let is_near = self.space.is_some_and(|space| is_near_reserve(space, self.reserve_bytes));
                std::thread::sleep(if is_near { WATCH_CLOSELY_EVERY } else { WATCH_EVERY });
                self.look(&mailbox);
            }
        };
        std::thread::Builder::new().name("watcher".into()).spawn(watch).map(drop)
    }

    fn look(&mut self, mailbox: &Mailbox) {
        if self.federation.has_changed() {
            match FederationFile::load_signed(&self.federation.path) {
                Ok(file) => mailbox.post(Input::Charter(Box::new(file.charter))),
                Err(error) => tracing::error!(%error, "ignoring the changed federation file"),
            }
        }
        if let Some(Certificate { chain, key, current }) = &mut self.certificate {
            let has_changed = chain.has_changed() | key.has_changed();
            // What kept it from being read may be mended elsewhere, as in a folder's permissions.
            if has_changed || self.is_certificate_old {
                let loaded = load_certificate(&chain.path, &key.path);
                self.is_certificate_old = loaded.is_err();
                match loaded {
                    Ok(config) => drop(current.send_replace(config)),
                    Err(error) if has_changed => tracing::error!("keeping the old certificate: {error:#}"),
                    Err(_) => {}
                }
            }
        }
        if let Some(file) = &mut self.faults_file
            && file.has_changed()
        {
            let faults: DiskFaults = toml_file::read(&file.path, toml_file::parse).unwrap_or_default();
            self.sync_delay_ms.store(faults.sync_delay_ms, Ordering::Relaxed);
            self.read_delay_ms.store(faults.read_delay_ms.unwrap_or(0), Ordering::Relaxed);
            CLOCK_AHEAD_S.store(faults.clock_ahead_s, Ordering::Relaxed);
            self.is_told_full = faults.full;
        }
        if let Some(space) = self.measure_space().filter(|space| Some(*space) != self.space) {
            self.space = Some(space);
            mailbox.post(Input::DiskSpace(space));
        }
    }

    fn measure_space(&self) -> Option<DiskSpace> {
        let stats = rustix::fs::statvfs(&self.data).ok()?;
        let free_bytes = stats.f_bavail.saturating_mul(stats.f_frsize) >> 20 << 20;
        let was_full = self.space.is_some_and(|space| space.is_nearly_full);
        let compaction = COMPACTION_BYTES.load(Ordering::Relaxed).saturating_sub(self.reserve_bytes / 2);
        let promised = UNFLUSHED_BYTES.load(Ordering::Relaxed) + compaction;
        let is_nearly_full =
            self.is_told_full || is_below_reserve(free_bytes, promised, self.reserve_bytes, was_full);
        let headroom_bytes =
            free_bytes.saturating_sub(promised).saturating_sub(self.reserve_bytes) >> 20 << 20;
        let total_bytes = stats.f_blocks.saturating_mul(stats.f_frsize);
        let spare_bytes = headroom_bytes.saturating_sub(self.wanted_free_bytes - self.reserve_bytes);
        Some(DiskSpace { free_bytes, headroom_bytes, spare_bytes, total_bytes, is_nearly_full })
    }
}

fn is_below_reserve(free: u64, promised: u64, reserve: u64, was_below: bool) -> bool {
    // The margin keeps a disk at the threshold from flapping.
    free.saturating_sub(promised) < reserve.saturating_add(if was_below { reserve / 8 } else { 0 })
}

fn is_near_reserve(space: DiskSpace, reserve: u64) -> bool {
    !space.is_nearly_full && space.free_bytes.saturating_sub(reserve) < NEAR_BYTES
}

impl Watched {
    fn has_changed(&mut self) -> bool {
        // Unlike the time of writing, this one also moves when the file gets another owner or mode.
        let now =
            self.path.metadata().ok().map(|file| (file.ctime(), file.ctime_nsec(), file.ino(), file.len()));
        std::mem::replace(&mut self.seen, now) != now
    }
}

/// The library skips a section that does not begin its line, as after a byte order mark or in files joined by `cat`.
fn read_pem<T>(path: &Path, parse: impl FnOnce(&[u8]) -> Result<T, pem::Error>) -> anyhow::Result<T> {
    let read = || {
        let text = String::from_utf8_lossy(&std::fs::read(path)?).replace('\u{feff}', "");
        let text = text.replace("----------BEGIN", "-----\n-----BEGIN");
        anyhow::Ok(parse(text.as_bytes())?)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn load_certificate(chain: &Path, key: &Path) -> anyhow::Result<Arc<ServerConfig>> {
    let certificates: Vec<CertificateDer> =
        read_pem(chain, |text| CertificateDer::pem_slice_iter(text).collect())?;
    let secret = read_pem(key, PrivateKeyDer::from_pem_slice)?;
    let leaf = certificates.first().and_then(|leaf| x509_parser::parse_x509_certificate(leaf).ok());
    let expiry = leaf.map(|(_, leaf)| leaf.validity().not_after.timestamp());
    let config = ServerConfig::builder_with_provider(tessellate_trust::tls::provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(certificates, secret)
        .with_context(|| format!("{} and {} are not a usable pair", chain.display(), key.display()))?;
    *CERTIFICATE_EXPIRY.lock().expect("nothing panics under this lock") = expiry;
    Ok(crate::devices::for_devices(config))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_keeps_every_certificate_however_its_files_were_joined() {
        let one = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----";
        let file = tempfile::NamedTempFile::new().unwrap();
        for text in [
            format!("{one}{one}"),
            format!("# {}\n{one}\n{one}", one.replace('\n', "\n# ")),
            format!("\u{feff}{one}\r\n\u{feff}{one}"),
            format!("{one}\u{feff}{one}"),
        ] {
            std::fs::write(&file, text).unwrap();
            let chain: Vec<CertificateDer> =
                read_pem(file.path(), |text| CertificateDer::pem_slice_iter(text).collect()).unwrap();
            assert_eq!(chain.len(), 2);
        }
    }

    #[test]
    fn what_the_store_has_yet_to_flush_counts_as_used() {
        assert!(!is_below_reserve(300, 0, 256, false) && is_below_reserve(300, 128, 256, false));
        assert!(is_below_reserve(280, 0, 256, true) && !is_below_reserve(300, 0, 256, true));
    }
}
