//! The changes of keys that this relay's operator stands behind. Other operators ask before they endorse one.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, RwLock};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tessellate_trust::toml_file;
use tessellate_wire::Hash;
use tessellate_wire::charter::Amendment;

use crate::files;

const NO_PANIC: &str = "nothing panics under this lock";

/// A node's answer about one version of the federation's keys.
#[derive(Serialize, Deserialize)]
pub struct Stance {
    /// The newest that it knows.
    pub generation: u32,
    pub endorsed: Option<Amendment>,
}

pub struct Endorsements {
    path: PathBuf,
    stored: RwLock<Stored>,
    /// The main thread reads, and must not wait for the disk.
    writing: Mutex<()>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Stored {
    endorsed: Vec<Amendment>,
}

impl Endorsements {
    pub fn load(dir: &Path) -> anyhow::Result<Endorsements> {
        let path = dir.join(files::ENDORSED);
        let stored = path.exists().then(|| toml_file::read(&path, toml_file::parse)).transpose()?;
        Ok(Endorsements { path, stored: RwLock::new(stored.unwrap_or_default()), writing: Mutex::default() })
    }

    pub fn following(&self, keys_hash: Hash) -> Option<Amendment> {
        self.stored.read().expect(NO_PANIC).endorsed.iter().find(|it| it.follows == keys_hash).cloned()
    }

    pub fn note(&self, amendment: Amendment) -> anyhow::Result<()> {
        let _turn = self.writing.lock().expect(NO_PANIC);
        if let Some(earlier) = self.following(amendment.follows) {
            ensure!(earlier == amendment, "you have endorsed another change to these keys");
            return Ok(());
        }
        let mut stored = self.stored.read().expect(NO_PANIC).clone();
        stored.endorsed.push(amendment);
        files::replace(&self.path, toml::to_string(&stored)?.as_bytes())?;
        *self.stored.write().expect(NO_PANIC) = stored;
        Ok(())
    }
}
