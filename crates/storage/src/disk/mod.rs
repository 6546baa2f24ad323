//! The store on a real disk.
//!
//! Under the data directory, `store/` holds `format`, the log's two files and `table/`. A store found
//! damaged is moved to `damaged/`. While that is there, later ones replace each other in `damaged-again/`.

mod appender;
mod compactor;
mod direct;
mod files;
mod gauge;
mod heap;
mod index;
mod inspection;
mod read_ahead;
mod readers;
mod room;
mod sieves;
mod table;
mod threads;
mod upkeep;
mod waits;

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

pub use self::direct::evict_from_cache;
use self::files::Files;
pub use self::gauge::{WriteGauge, WriteLoad};
use self::table::DiskTable;
use self::threads::Threads;
pub use self::waits::ReadCounts;
use crate::engine::backend::{Backend, Outcome};
use crate::engine::flush::flush;
use crate::engine::layout::Checkpoint;
use crate::engine::tail::Tail;
use crate::engine::wal::{Recovered, Wal};
use crate::{Engine, Failure, Ticket};

/// Call [`crate::Store::commit`] every second or so even when idle, since that is what starts a flush.
/// Dropping the store syncs what was committed and waits for its threads.
pub type DiskStore = Engine<Threads>;

#[derive(Debug, Clone)]
pub struct Options {
    /// A tail is flushed at this size. Two are in memory under load.
    pub tail_bytes: usize,
    /// A smaller tail is flushed at this age.
    pub tail_age: Duration,
    pub cache_bytes: u64,
    /// The size of the index's files, and so of its levels, until there are thousands of them.
    pub index_file_bytes: u64,
    pub max_unsynced_bytes: usize,
    /// How fast the table is read back to find damage: once at start-up, then every `scrub_interval`.
    pub scrub_bytes_per_s: u64,
    pub scrub_interval: Duration,
    /// While the disk has less free, dead space is given back without waiting for more.
    pub wanted_free_bytes: u64,
    /// Compacting and reclaiming leave this much of the disk to the log and to flushes.
    pub spare_bytes: u64,
    /// The log's files are cut down to what they have needed in this time.
    pub log_review_interval: Duration,
    /// Whether to read the store from the disk itself on opening. After a failed write, the system's page cache
    /// may hold as clean what the disk lacks, and a later sync succeeds without writing it.
    pub distrusts_page_cache: bool,
    /// For drills: it is added each time that a read waits for the disk, and may be changed at any time.
    pub read_delay_ms: Arc<AtomicU64>,
}

pub struct Opened {
    pub store: DiskStore,
    pub condition: Condition,
    /// Drawn at random when the store was made. Counters compare only under the same id.
    pub disk_id: u64,
    /// At least the last counter that [`Event::Synced`] reported, unless the disk is an old copy.
    pub counter: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Condition {
    /// There was no store, and an empty one has been made.
    Fresh,
    Intact,
    /// The store has been set aside for this reason, and an empty one made.
    Damaged(String),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// Everything up to `ticket` is durable. `counter` rises with every sync, across restarts.
    Synced { ticket: Ticket, counter: u64 },
    /// Reported once, and no sync after it. Stop the node: a read that fails panics after this report.
    Failed(Failure),
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("{0} is in use by another process")]
    Locked(PathBuf),
    #[error("the store has format version {0}, and this release reads versions up to {VERSION}")]
    UnknownVersion(u32),
    #[error(transparent)]
    Failed(#[from] Failure),
}

/// Each version only adds to the last, which an older release would misread. So opening a store marks it as this one's.
const VERSION: u32 = 5;
const FORMAT_NAME: &str = "tessellate-store ";
/// Written when damage is found at run time, so that the next start sets the store aside.
const DAMAGE_NOTE: &str = "damage";
/// Beside `store/` while that is being made. What a crash or a full disk leaves of it holds nothing.
const MAKING_NOTE: &str = "store.making";
/// Has the next start read all of the index. It is there after a failure, and while fjall opens, which may abort.
const SUSPECT_NOTE: &str = "suspect";

impl DiskStore {
    /// Opens or makes the store under `dir`. `on_event` runs on the store's threads, and the next sync
    /// waits for it.
    pub fn open(
        dir: &Path,
        options: Options,
        on_event: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<Opened, OpenError> {
        let lock = lock(dir)?;
        let home = dir.join("store");
        discard_half_made(&home).map_err(Failure::from)?;
        let existing = home.try_exists().map_err(Failure::from)?.then(|| load(&home, &options));
        let (condition, (table, recovered)) = match existing {
            None => (Condition::Fresh, create(&home, &options)?),
            Some(Ok(parts)) => (Condition::Intact, parts),
            Some(Err(OpenError::Failed(Failure::Damaged(reason)))) => {
                tracing::error!(%reason, "setting a damaged store aside");
                set_aside(&home).map_err(Failure::from)?;
                (Condition::Damaged(reason), create(&home, &options)?)
            }
            Some(Err(error)) => return Err(error),
        };
        let (disk_id, counter) = (recovered.wal.disk_id(), recovered.wal.counter());
        let store = Threads::start(home, lock, options, table, recovered, Box::new(on_event));
        Ok(Opened { store, condition, disk_id, counter })
    }

    /// Whether the disk has fallen behind. Take no new records while it has, or memory grows.
    pub fn is_backlogged(&self) -> bool {
        self.backend.excess_bytes(self.active.bytes()) > 0
    }

    /// Whether it is so far behind that nothing more should be written.
    pub fn is_overflowing(&self) -> bool {
        const MOST_EXCESS_BYTES: usize = 256 << 20;
        self.backend.excess_bytes(self.active.bytes()) > MOST_EXCESS_BYTES
    }

    /// The table's size. The log adds up to about twice [`Options::tail_bytes`].
    pub fn table_bytes(&self) -> u64 {
        self.backend.table().disk_bytes()
    }

    /// How long the present flush has taken so far. It usually needs a few seconds.
    pub fn flush_wait(&self) -> Duration {
        self.backend.flush_wait()
    }

    /// How many sorted runs a read may have to look into. It stays under about 16 while compaction keeps up.
    pub fn index_runs(&self) -> usize {
        self.backend.table().index_runs()
    }

    /// How much of the disk must be free for compaction to go on.
    pub fn compaction_bytes(&self) -> u64 {
        self.backend.table().compaction_bytes()
    }

    /// `wake` runs on the store's threads when there is something for [`crate::Store::poll_fetched`]. Call this once.
    pub fn wake_after_fetches(&self, wake: impl Fn() + Send + Sync + 'static) {
        assert!(self.backend.readers().wake.set(Box::new(wake)).is_ok(), "a store wakes one thread");
    }

    pub fn read_counts(&self) -> ReadCounts {
        let (blocked, blocked_for) = self.backend.blocked.get();
        let fetched_from_disk = self.backend.waits().count() - blocked;
        ReadCounts { blocked, blocked_for, fetches: self.last_fetch.0, fetched_from_disk }
    }

    pub fn write_gauge(&self) -> WriteGauge {
        self.backend.table().gauge.clone()
    }

    /// How many times the whole table has been read back since the store was opened.
    pub fn scrubs_finished(&self) -> u64 {
        self.backend.scrubs_finished()
    }
}

impl Options {
    /// A tail of this size has waited too long for the flush before it.
    fn backlog_bytes(&self) -> usize {
        self.tail_bytes + self.tail_bytes / 2
    }
}

impl Default for Options {
    fn default() -> Options {
        Options {
            tail_bytes: 128 << 20,
            tail_age: Duration::from_secs(10),
            cache_bytes: 32 << 20,
            index_file_bytes: 16 << 20,
            max_unsynced_bytes: 16 << 20,
            scrub_bytes_per_s: 16 << 20,
            scrub_interval: Duration::from_secs(6 * 3600),
            wanted_free_bytes: 0,
            spare_bytes: 16 << 20,
            log_review_interval: Duration::from_secs(60),
            distrusts_page_cache: false,
            read_delay_ms: Arc::default(),
        }
    }
}

fn lock(dir: &Path) -> Result<File, OpenError> {
    let file = fs::create_dir_all(dir).and_then(|()| File::create(dir.join("store.lock")));
    let file = file.map_err(|error| Failure::Io(format!("{}: {error}", dir.display())))?;
    file.try_lock().map_err(|_| OpenError::Locked(dir.to_owned()))?;
    Ok(file)
}

fn load(home: &Path, options: &Options) -> Result<(DiskTable, Recovered<Files>), OpenError> {
    if options.distrusts_page_cache {
        evict_from_cache(home).map_err(Failure::from)?;
    }
    let format = fs::read_to_string(home.join("format")).map_err(Failure::from)?;
    match format.strip_prefix(FORMAT_NAME).and_then(|version| version.trim().parse().ok()) {
        Some(VERSION) => {}
        Some(1..VERSION) => write_format(home)?,
        Some(other) => return Err(OpenError::UnknownVersion(other)),
        None => return Err(Failure::Damaged("the format file is unreadable".into()).into()),
    }
    if let Ok(reason) = fs::read_to_string(home.join(DAMAGE_NOTE)) {
        return Err(Failure::Damaged(reason).into());
    }
    let table = open_table(home, options)?;
    let recovered =
        Wal::recover(Files::open(home, false).map_err(Failure::from)?, Checkpoint::load(&table)?)?;
    Ok((table, recovered))
}

/// When fjall fails, panics or aborts, it is the files' checksums that say whether the store is damaged.
fn open_table(home: &Path, options: &Options) -> Outcome<DiskTable> {
    let (table, note) = (home.join("table"), home.join(SUSPECT_NOTE));
    let index = table.join(table::INDEX);
    inspection::check_lists(&index)?;
    inspection::restore_empty_files(&index)?;
    if note.exists() {
        inspection::check_tables(&index)?;
    }
    // A disk with no room for the note may still open.
    _ = File::create(&note);
    let opened = std::panic::catch_unwind(|| DiskTable::open(&table, options));
    _ = fs::remove_file(&note);
    let opened = opened.unwrap_or_else(|_| Err(Failure::Io("the index does not open".into())));
    opened.or_else(|failure| inspection::check_tables(&index).and(Err(failure)))
}

fn discard_half_made(home: &Path) -> io::Result<()> {
    let note = home.with_file_name(MAKING_NOTE);
    if !note.exists() {
        return Ok(());
    }
    if home.exists() && !home.join("format").exists() {
        fs::remove_dir_all(home)?;
    }
    fs::remove_file(note)
}

/// The format file comes last.
fn create(home: &Path, options: &Options) -> Outcome<(DiskTable, Recovered<Files>)> {
    let note = home.with_file_name(MAKING_NOTE);
    File::create(&note)?;
    File::open(note.parent().unwrap_or(home))?.sync_all()?;
    let table = DiskTable::open(&home.join("table"), options)?;
    let checkpoint = Checkpoint { disk_id: RandomState::new().hash_one(home), generation: 0, frame: 0 };
    flush(&table, &Tail::default(), checkpoint, &mut Default::default())?;
    let recovered = Wal::recover(Files::open(home, true)?, checkpoint)?;
    write_format(home)?;
    fs::remove_file(note)?;
    Ok((table, recovered))
}

fn write_format(home: &Path) -> Outcome<()> {
    Ok(write_durably(home, "format", &format!("{FORMAT_NAME}{VERSION}\n"))?)
}

/// The first store to be set aside may be the only one with the old data, so only an operator deletes it.
fn set_aside(home: &Path) -> io::Result<()> {
    let [first, later] = ["damaged", "damaged-again"].map(|name| home.with_file_name(name));
    if !first.exists() {
        return fs::rename(home, first);
    }
    if later.exists() {
        fs::remove_dir_all(&later)?;
    }
    fs::rename(home, later)
}

fn write_durably(home: &Path, name: &str, text: &str) -> io::Result<()> {
    let draft = home.join(name).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, home.join(name))?;
    File::open(home)?.sync_all()?;
    File::open(home.join(".."))?.sync_all()
}
