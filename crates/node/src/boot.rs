//! Decides what a starting node may believe about its disk.
//!
//! Before any sync is reported to the core, its counter is copied to memory-backed storage. That copy
//! outlives the process and not the machine, and no backup or disk snapshot includes it. So a disk that
//! is at least as new as the copy is current, and one that is behind it is an old copy.
//!
//! A node can meet a proof that it left several runs ago, as when its settings are changed and changed back. So the
//! disk lists its earlier runs, and one that has lived on from the proof is merely unproven.
//!
//! An I/O error voids the proof. The kernel may go on showing, from its cache, what it failed to write,
//! so the next start drops that cache and treats the disk as it would after a reboot.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tessellate_relay::Boot;
use tessellate_storage::{DiskStore, Event, Failure, OpenError, Opened, Options, Store, Ticket};
use tessellate_wire::codec::decode_first;
use tessellate_wire::{Federation, Hash, NodeId, PublicKey, decode, encode};

use crate::{Home, NodeFile, files};

const PROOF_PREFIX: &str = "tessellate-";
/// Outside the ranges that the core uses.
const RUN_KEY: &[u8] = b"\xffrun";
/// Followed by a run's id: the disk's counter when that run had ended.
const ENDED_KEY: &[u8] = b"\xffended";
/// The disk's counter when it began to list its runs.
const LISTED_FROM_KEY: &[u8] = b"\xfflisted";
/// The node's [`Place`] at its last start.
const PLACE_KEY: &[u8] = b"\xffplace";

/// The last sync that a run of the node reported.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Proof {
    run: u64,
    counter: u64,
}

/// The row that each run writes in its first commit. In stores of version 3 and earlier, more fields follow.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Run {
    id: u64,
    /// The proof that showed the disk to be no old copy. It stands until this run has written its own.
    continues: Option<Proof>,
    /// The seat's first key, and the node's number.
    owner: (PublicKey, u16),
}

/// Where a map has the node.
#[derive(Serialize, Deserialize)]
struct Place {
    /// How many the seat has had.
    keys: usize,
    map_version: u64,
    trunk_address: String,
}

struct Evidence<'a> {
    is_first_boot: bool,
    proof: Option<Proof>,
    /// The store has failed since that proof.
    has_failed: bool,
    /// `None` for a store that is empty, or was set aside.
    last_run: Option<&'a Run>,
    disk_counter: u64,
    /// The proof's sync is on this disk, and other runs have followed it.
    has_outlived_proof: bool,
}

/// Opens the store. `on_sync` hears of a sync once it can be proved after a restart.
pub fn open_store(
    home: &Home,
    read_delay_ms: Arc<AtomicU64>,
    on_sync: impl Fn(Result<Ticket, Failure>) + Send + Sync + 'static,
) -> anyhow::Result<(DiskStore, Boot)> {
    let federation = &home.charter.federation;
    let owner = (federation.operator(home.id.relay).keys[0], home.id.number);
    let node = Hash::of("tessellate prover", &(federation.founding_hash(), home.id));
    let proof_file = open_proof(&proof_path(&home.config, federation, home.id), node)
        .inspect_err(|error| tracing::warn!("every start will need three peers' help: {error:#}"))
        .ok();
    let (marker, id) = (home.dir.join(files::FIRST_BOOT), u64::from_le_bytes(files::random()));
    // Shards that the node has gained have had votes elsewhere, even if it has never run.
    let is_first_boot = marker.exists() && home.info.as_ref().is_some_and(|info| info.gained_at == 0);
    let (proof, has_failed) =
        proof_file.as_ref().map_or((None, false), |file| (read_proof(file), has_failure_mark(file)));
    let data = home.dir.join(&home.config.disk.data);
    let markers = [marker, home.dir.join(files::VOUCH_UNUSED), data.join(files::VOUCHED)];
    let prover = Arc::new(Mutex::new(Prover {
        node,
        run: id,
        file: proof_file,
        markers: markers.into_iter().filter(|marker| marker.exists()).collect(),
        has_failed: false,
    }));
    let options = Options {
        distrusts_page_cache: has_failed || proof.is_none(),
        cache_bytes: home.config.disk.cache_mib.saturating_mul(1 << 20),
        wanted_free_bytes: home.config.disk.wanted_free_bytes(),
        read_delay_ms,
        ..Options::default()
    };
    let at_events = prover.clone();
    let opened = DiskStore::open(&data, options, move |event| {
        let mut prover = at_events.lock().expect("nothing panics under this lock");
        match event {
            Event::Synced { ticket, .. } if ticket == Ticket::default() => {}
            Event::Synced { ticket, counter } => on_sync(prover.prove(counter).map(|()| ticket)),
            Event::Failed(failure) => {
                prover.mark_failure();
                on_sync(Err(failure));
            }
        }
    });
    if let Err(OpenError::Failed(_)) = opened {
        prover.lock().expect("nothing panics under this lock").mark_failure();
    }
    let Opened { mut store, counter, .. } =
        opened.with_context(|| format!("cannot open {}", data.display()))?;

    let last_run = store.get(RUN_KEY).map(|row| decode_first::<Run>(&row).map(|(run, _)| run)).transpose()?;
    ensure!(
        last_run.as_ref().is_none_or(|run| run.owner == owner),
        "{} belongs to another node",
        data.display()
    );
    keep_place(&mut store, home)?;
    let has_outlived_proof = list_run(&mut store, last_run.as_ref(), counter, proof)?;
    let (last_run, disk_counter) = (last_run.as_ref(), counter);
    let (boot, reason) =
        decide(&Evidence { is_first_boot, proof, has_failed, last_run, disk_counter, has_outlived_proof });
    tracing::info!(?boot, reason, "opened the store");
    let continues = proof.filter(|_| matches!(boot, Boot::Current | Boot::Unproven));
    store.put(RUN_KEY, encode(&Run { id, continues, owner }).into());
    Ok((store, boot))
}

/// A rotation keeps the map, and only a later map moves a node. So a new key whose map is no later, and has this
/// number elsewhere, is a newcomer's. Its node would have a twin, and each would vote.
fn keep_place(store: &mut impl Store, home: &Home) -> anyhow::Result<()> {
    let (Some(info), seat) = (&home.info, home.charter.federation.operator(home.id.relay)) else {
        return Ok(());
    };
    let place = Place {
        keys: seat.keys.len(),
        map_version: seat.map_version,
        trunk_address: info.trunk_address.clone(),
    };
    if let Some(last) = store.get(PLACE_KEY).map(|row| decode::<Place>(&row)).transpose()? {
        ensure!(
            place.keys <= last.keys
                || place.map_version > last.map_version
                || place.trunk_address == last.trunk_address,
            "this store is of the node at {}, whose relay has been replaced; {} is now at {}, and starts on an empty disk",
            last.trunk_address,
            home.name(),
            place.trunk_address
        );
    }
    store.put(PLACE_KEY, encode(&place).into());
    Ok(())
}

/// Notes where the last run ended. Returns whether the proof is of a sync in an earlier run on this disk.
fn list_run(
    store: &mut impl Store,
    last_run: Option<&Run>,
    counter: u64,
    proof: Option<Proof>,
) -> anyhow::Result<bool> {
    let ended_key = |run: u64| [ENDED_KEY, &run.to_be_bytes()].concat();
    if store.get(LISTED_FROM_KEY).is_none() {
        store.put(LISTED_FROM_KEY, encode(&counter).into());
    }
    last_run.into_iter().for_each(|run| store.put(&ended_key(run.id), encode(&counter).into()));
    let Some(proof) = proof.filter(|proof| last_run.is_some_and(|run| run.id != proof.run)) else {
        return Ok(false);
    };
    Ok(match (store.get(&ended_key(proof.run)), store.get(LISTED_FROM_KEY)) {
        (Some(end), _) => proof.counter <= decode(&end)?,
        // Of the runs before the list, only the counter can tell.
        (None, Some(listed_from)) => proof.counter < decode(&listed_from)?,
        (None, None) => false,
    })
}

/// Named after the node and not its folder, so that a copy of the folder meets the same proof.
pub fn proof_path(config: &NodeFile, federation: &Federation, id: NodeId) -> PathBuf {
    let node = (federation.operator(id.relay).keys[0], id.number, config.listen.trunks);
    config.disk.memory.join(format!("{PROOF_PREFIX}{:.24}", Hash::of("tessellate proof", &node).to_string()))
}

fn decide(evidence: &Evidence<'_>) -> (Boot, &'static str) {
    let Some(run) = evidence.last_run else {
        return match evidence {
            Evidence { is_first_boot: true, proof: None, .. } => (Boot::Founding, "this is the first boot"),
            _ => (Boot::Lost, "the store is empty"),
        };
    };
    let Some(proof) = evidence.proof else { return (Boot::Unproven, "the machine has restarted") };
    let has_last_sync = proof.run == run.id && proof.counter <= evidence.disk_counter;
    if !has_last_sync && run.continues != Some(proof) {
        match evidence.has_outlived_proof {
            true => (Boot::Unproven, "the proof is older than the store"),
            false => (Boot::Lost, "the store is an old copy"),
        }
    } else if evidence.has_failed {
        (Boot::Unproven, "the disk has reported an error, or the node has run at another address")
    } else if has_last_sync {
        (Boot::Current, "the store has the last sync")
    } else {
        (Boot::Current, "the last run reported no sync")
    }
}

/// Keeps the proof's file: the run, the counter, a word that is not zero once the proof is void, and whose it is.
struct Prover {
    node: Hash,
    run: u64,
    file: Option<File>,
    /// The files that count for one start only.
    markers: Vec<PathBuf>,
    has_failed: bool,
}

const FAILURE_MARK_AT: u64 = 16;
const PROVER_AT: u64 = 24;

impl Prover {
    fn prove(&mut self, counter: u64) -> Result<(), Failure> {
        if let Some(file) = &self.file {
            let words = [self.run, counter, self.has_failed.into()];
            file.write_all_at(&[words.map(u64::to_le_bytes).as_flattened(), &self.node.0].concat(), 0)?;
        }
        // The core has not voted yet, so a crash before this point may boot as the first again.
        let removed = self.markers.drain(..).try_for_each(|marker| files::remove(&marker));
        removed.map_err(|error| Failure::Io(format!("{error:#}")))
    }

    fn mark_failure(&mut self) {
        self.has_failed = true;
        // A start that finds no proof distrusts the disk anyway.
        if let Some(file) = self.file.as_ref().filter(|file| read_proof(file).is_some())
            && let Err(error) = file.write_all_at(&[1], FAILURE_MARK_AT)
        {
            tracing::error!(
                "cannot void the proof, so reboot this machine before the node starts again: {error}"
            );
        }
    }
}

/// It voids the node's proofs under other addresses, which would pass a copy of the folder from that time as current.
fn open_proof(path: &Path, prover: Hash) -> anyhow::Result<File> {
    let folder = files::folder_of(path);
    ensure!(is_in_memory(folder).unwrap_or(false), "{} is not memory-backed", folder.display());
    let entries = std::fs::read_dir(folder)?.flatten();
    let proofs = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(PROOF_PREFIX));
    let others = proofs.map(|entry| entry.path()).filter(|other| other != path);
    for other in others.filter_map(|other| open_own_file(&other, false).ok()) {
        let mut theirs = Hash([0; 32]);
        if other.read_exact_at(&mut theirs.0, PROVER_AT).is_ok() && theirs == prover {
            other.write_all_at(&[1], FAILURE_MARK_AT)?;
        }
    }
    open_own_file(path, true)
}

fn open_own_file(path: &Path, may_create: bool) -> anyhow::Result<File> {
    // The folder is open to all users, so the file must be ours and no link.
    let no_link = rustix::fs::OFlags::NOFOLLOW.bits() as i32;
    let mut options = OpenOptions::new();
    let file =
        options.read(true).write(true).create(may_create).mode(0o600).custom_flags(no_link).open(path)?;
    ensure!(file.metadata()?.uid() == rustix::process::geteuid().as_raw(), "{} is not ours", path.display());
    Ok(file)
}

fn read_proof(file: &File) -> Option<Proof> {
    let mut words = [[0; 8]; 2];
    file.read_exact_at(words.as_flattened_mut(), 0).ok()?;
    let [run, counter] = words.map(u64::from_le_bytes);
    Some(Proof { run, counter })
}

fn has_failure_mark(file: &File) -> bool {
    let mut mark = [0];
    file.read_exact_at(&mut mark, FAILURE_MARK_AT).is_ok() && mark != [0]
}

fn is_in_memory(folder: &Path) -> io::Result<bool> {
    const TMPFS_MAGIC: u64 = 0x0102_1994;
    Ok(cfg!(target_os = "linux") && rustix::fs::statfs(folder)?.f_type as u64 == TMPFS_MAGIC)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROOF: Proof = Proof { run: 7, counter: 50 };

    fn run() -> Run {
        Run { id: 7, continues: None, owner: (PublicKey([0; 32]), 0) }
    }

    fn boot(is_first_boot: bool, proof: Option<Proof>, last_run: Option<&Run>, disk_counter: u64) -> Boot {
        decide(&Evidence {
            is_first_boot,
            proof,
            has_failed: false,
            last_run,
            disk_counter,
            has_outlived_proof: false,
        })
        .0
    }

    #[test]
    fn a_disk_that_failed_is_never_current_and_an_old_copy_of_it_is_still_noticed() {
        let after_failure = |last_run: &Run, disk_counter| {
            let (proof, last_run) = (Some(PROOF), Some(last_run));
            decide(&Evidence {
                is_first_boot: false,
                proof,
                has_failed: true,
                last_run,
                disk_counter,
                has_outlived_proof: false,
            })
            .0
        };
        assert_eq!(after_failure(&run(), 50), Boot::Unproven);
        assert_eq!(after_failure(&run(), 51), Boot::Unproven);
        assert_eq!(after_failure(&Run { id: 8, continues: Some(PROOF), ..run() }, 51), Boot::Unproven);
        assert_eq!(after_failure(&run(), 49), Boot::Lost);
    }

    #[test]
    fn an_empty_disk_is_lost_except_on_the_first_boot() {
        assert_eq!(boot(true, None, None, 0), Boot::Founding);
        assert_eq!(boot(false, None, None, 0), Boot::Lost);
        assert_eq!(boot(true, Some(PROOF), None, 0), Boot::Lost, "a restored marker starts nothing afresh");
    }

    #[test]
    fn the_proof_tells_a_current_disk_from_an_old_copy() {
        assert_eq!(boot(false, Some(PROOF), Some(&run()), 50), Boot::Current);
        assert_eq!(boot(false, Some(PROOF), Some(&run()), 49), Boot::Lost);
        assert_eq!(boot(false, Some(PROOF), Some(&Run { id: 6, ..run() }), 99), Boot::Lost);
        assert_eq!(boot(false, None, Some(&run()), 50), Boot::Unproven);
    }

    #[test]
    fn a_crash_before_the_first_proof_of_a_run_costs_nothing() {
        let next = Run { id: 8, continues: Some(PROOF), ..run() };
        assert_eq!(boot(false, Some(PROOF), Some(&next), 51), Boot::Current);
    }

    #[test]
    fn a_disk_has_outlived_only_the_proofs_of_its_own_syncs() {
        let mut store = tessellate_storage::MemoryStore::default();
        let mut start = |last: Option<u64>, counter, run, proven| {
            let (last_run, proof) =
                (last.map(|id| Run { id, ..self::run() }), Proof { run, counter: proven });
            list_run(&mut store, last_run.as_ref(), counter, Some(proof)).unwrap()
        };
        assert!(!start(None, 0, 7, 50));
        assert!(!start(Some(7), 50, 7, 50), "that is the last run");
        assert!(start(Some(8), 90, 7, 50));
        assert!(!start(Some(9), 99, 7, 51), "this copy was taken before that sync");
        assert!(!start(Some(10), 120, 3, 20), "that run was on another disk");
    }
}
