//! Checking the index's files, which fjall takes on trust.
//!
//! It does not compare a tree's list of tables with that list's checksum, so one wrong bit can drop a table unseen.
//! Other faults make it abort the process, or fail as if the disk had.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::Xxh3Default;

use crate::engine::backend::{Failure, Outcome};

/// fjall's own, and the index.
const TREES: [&str; 2] = ["keyspaces/0", "keyspaces/1"];

/// Moves what is not fjall's out of its way, and checks each tree's list of tables.
pub fn check_lists(index: &Path) -> Outcome<()> {
    index.join("version").metadata()?;
    move_strays(index, &index.join("keyspaces"), true)?;
    for tree in TREES.map(|tree| index.join(tree)) {
        current_list(&tree)?;
        move_strays(index, &tree.join("tables"), false)?;
    }
    Ok(())
}

/// Puts back the two files that hold nothing of the store's, since data enters the index only by ingestion.
///
/// Without a journal, fjall numbers its writes from 0 again, so that every old value beats a new one.
pub fn restore_empty_files(index: &Path) -> io::Result<()> {
    let entries = fs::read_dir(index)?.collect::<io::Result<Vec<_>>>()?;
    if !entries.iter().any(|entry| entry.path().extension().is_some_and(|kind| kind == "jnl")) {
        File::create(index.join("0.jnl"))?;
    }
    File::options().create(true).append(true).open(index.join("lock")).map(drop)
}

/// Reads every table, which is too slow for each start.
pub fn check_tables(index: &Path) -> Outcome<()> {
    for tree in TREES.map(|tree| index.join(tree)) {
        for (number, checksum) in listed_tables(&current_list(&tree)?)? {
            check_file(&tree.join("tables").join(number.to_string()), checksum)?;
        }
    }
    Ok(())
}

/// The file `current` has the list's number and checksum.
fn current_list(tree: &Path) -> Outcome<PathBuf> {
    let mut current = File::open(tree.join("current"))?;
    let list = tree.join(format!("v{}", u64::from_le_bytes(read(&mut current)?)));
    check_file(&list, u128::from_le_bytes(read(&mut current)?))?;
    Ok(list)
}

/// Each table's number and checksum, as lsm-tree 3 writes them: by level, and then by run.
fn listed_tables(list: &Path) -> Outcome<Vec<(u64, u128)>> {
    let archive = sfa::Reader::new(list).map_err(lsm_tree::Error::from)?;
    let section = archive.toc().section(b"tables").ok_or(lsm_tree::Error::Unrecoverable)?;
    let (section, mut tables) = (&mut section.buf_reader(list)?, Vec::new());
    for _level in 0..u8::from_le_bytes(read(section)?) {
        for _run in 0..u8::from_le_bytes(read(section)?) {
            for _table in 0..u32::from_le_bytes(read(section)?) {
                let (number, _checksum_kind) = (read(section)?, read::<1>(section)?);
                let (checksum, _sequence) = (read(section)?, read::<8>(section)?);
                tables.push((u64::from_le_bytes(number), u128::from_le_bytes(checksum)));
            }
        }
    }
    Ok(tables)
}

fn check_file(path: &Path, checksum: u128) -> Outcome<()> {
    let mut hasher = Xxh3Default::new();
    io::copy(&mut File::open(path)?, &mut hasher)?;
    let is_sound = hasher.digest128() == checksum;
    is_sound.then_some(()).ok_or_else(|| Failure::Damaged(format!("bad checksum of {}", path.display())))
}

/// fjall expects only numbered entries of one kind in `folder`. Others, such as `lost+found`, are no damage.
fn move_strays(index: &Path, folder: &Path, holds_folders: bool) -> io::Result<()> {
    for entry in fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()? {
        let is_numbered = entry.file_name().to_str().is_some_and(|name| name.parse::<u64>().is_ok());
        if !is_numbered || entry.file_type()?.is_dir() != holds_folders {
            let strays = index.with_file_name("strays");
            fs::create_dir_all(&strays)?;
            let place = strays.join(fs::read_dir(&strays)?.count().to_string());
            fs::create_dir_all(&place)?;
            tracing::warn!(stray = ?entry.path(), to = ?place, "moving a stray file out of the store's index");
            fs::rename(entry.path(), place.join(entry.file_name()))?;
        }
    }
    Ok(())
}

fn read<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes).map(|()| bytes)
}
