//! The changes of keys that operators stand behind. Other operators ask before they endorse one.
//!
//! Every relay notes each operator's word, so that it outlives that operator's machines.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tessellate_trust::toml_file;
use tessellate_wire::charter::Amendment;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{Federation, Hash, RelayId, RelaySet, RelaySigned, Signable};

use crate::mailbox::{Input, Mailbox};
use crate::timers::ASK_FOR_ENDORSEMENTS_EVERY;
use crate::{Home, files};

const NO_PANIC: &str = "nothing panics under this lock";

/// "I will endorse this change of these keys, or none." Unlike an endorsement, it cannot make the change pass.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backing {
    pub amendment: Amendment,
}

impl Backing {
    pub fn is_about(&self, federation: &Federation) -> bool {
        self.amendment.follows == federation.keys_hash()
    }
}

impl Signable for Backing {
    const PURPOSE: &'static str = "tessellate backing";
}

/// A node's answer about one version of the federation's keys.
#[derive(Serialize, Deserialize)]
pub struct Stance {
    /// The newest that it knows.
    pub generation: u32,
    pub backings: Vec<RelaySigned<Backing>>,
    /// A new node's lack of a note means nothing until it has heard three other relays.
    pub is_informed: bool,
}

pub struct Endorsements {
    path: PathBuf,
    stored: RwLock<Stored>,
    /// The main thread reads, and must not wait for the disk.
    writing: Mutex<()>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Stored {
    /// The other relays whose notes this folder has copied.
    heard: Vec<RelayId>,
    backings: Vec<RelaySigned<Backing>>,
}

impl Endorsements {
    pub fn load(dir: &Path) -> anyhow::Result<Arc<Endorsements>> {
        let path = dir.join(files::ENDORSED);
        let stored = path.exists().then(|| toml_file::read(&path, toml_file::parse)).transpose()?;
        let stored = RwLock::new(stored.unwrap_or_default());
        Ok(Arc::new(Endorsements { path, stored, writing: Mutex::default() }))
    }

    pub fn stance(&self, keys_hash: Hash, generation: u32) -> Stance {
        let stored = self.stored.read().expect(NO_PANIC);
        let backings = stored.backings.iter().filter(|it| it.statement.amendment.follows == keys_hash);
        Stance { generation, backings: backings.cloned().collect(), is_informed: stored.is_informed() }
    }

    /// The caller has checked its signature.
    pub fn note(&self, backing: RelaySigned<Backing>) -> anyhow::Result<()> {
        let mut is_noted = false;
        self.change(|stored| is_noted = stored.note(backing))?;
        ensure!(is_noted, "you have endorsed another change to these keys");
        Ok(())
    }

    /// Copies the other relays' notes, once in the folder's life.
    pub fn get_informed(self: &Arc<Self>, own: RelayId, mailbox: &Mailbox) -> std::io::Result<()> {
        for relay in own.others() {
            let (this, mailbox) = (self.clone(), mailbox.clone());
            let ask = move || {
                while this.awaits(relay)
                    && let Ok(home) = mailbox.ask(Input::Home)
                    && this.copy_notes(&home, relay).is_err()
                {
                    std::thread::sleep(ASK_FOR_ENDORSEMENTS_EVERY);
                }
            };
            std::thread::Builder::new().name("endorsements".into()).spawn(ask)?;
        }
        Ok(())
    }

    fn awaits(&self, relay: RelayId) -> bool {
        let stored = self.stored.read().expect(NO_PANIC);
        !stored.is_informed() && !stored.heard.contains(&relay)
    }

    fn copy_notes(&self, home: &Home, relay: RelayId) -> anyhow::Result<()> {
        let (caller, federation) = (home.caller(), &home.charter.federation);
        let (nodes, keys_hash) = (&federation.operator(relay).nodes, federation.keys_hash());
        let answers = nodes.iter().flat_map(|node| caller.stance(relay, node, keys_hash));
        let stances = Vec::from_iter(answers.filter(|stance| stance.generation == federation.generation));
        ensure!(2 * stances.len() >= nodes.len(), "too few of its nodes answer");
        let backings =
            stances.into_iter().flat_map(|stance| stance.backings.into_iter().take(RelayId::ALL.len()));
        let is_sound =
            |it: &RelaySigned<Backing>| it.statement.is_about(federation) && it.is_current(federation);
        self.change(|stored| {
            backings.filter(is_sound).for_each(|backing| _ = stored.note(backing));
            stored.heard.push(relay);
        })
    }

    fn change(&self, edit: impl FnOnce(&mut Stored)) -> anyhow::Result<()> {
        let _turn = self.writing.lock().expect(NO_PANIC);
        let before = self.stored.read().expect(NO_PANIC).clone();
        let mut stored = before.clone();
        edit(&mut stored);
        if stored != before {
            files::replace(&self.path, toml::to_string(&stored)?.as_bytes())?;
            *self.stored.write().expect(NO_PANIC) = stored;
        }
        Ok(())
    }
}

impl Stored {
    fn is_informed(&self) -> bool {
        RelaySet::from_iter(self.heard.iter().copied()).len() >= MAJORITY
    }

    /// A relay's first word on a version of the keys stays. Returns whether this is it.
    fn note(&mut self, backing: RelaySigned<Backing>) -> bool {
        let subject = |it: &RelaySigned<Backing>| (it.relay, it.statement.amendment.follows);
        let earlier = self.backings.iter().find(|earlier| subject(earlier) == subject(&backing));
        earlier.map(|earlier| earlier.statement == backing.statement).unwrap_or_else(|| {
            self.backings.push(backing);
            true
        })
    }
}
