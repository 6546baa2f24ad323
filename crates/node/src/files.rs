//! Small files that must survive a crash: keys, markers and configuration.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tessellate_trust::{FileError, toml_file};
use tessellate_wire::crypto::Seed;
use tessellate_wire::{Federation, RelaySigner, SecretKey};

pub const FEDERATION: &str = "federation.toml";
pub const NODE_CONFIG: &str = "node.toml";
pub const OPERATOR_KEYS: &str = "operator.keys";
/// Beside `node.toml`: the newest federation that the node has heard of.
pub const LEARNED_FEDERATION: &str = "federation.learned.toml";
/// Beside `node.toml`: the users that the operator has blocked.
pub const BLOCKLIST: &str = "blocklist.toml";
/// Beside `node.toml`: the changes of keys that the operator has endorsed.
pub const ENDORSED: &str = "endorsed.toml";
pub const PID: &str = "pid";
/// Present beside `node.toml` until the node's first start, and never again.
pub const FIRST_BOOT: &str = "first-boot";
/// Present beside `node.toml` until the node first starts with a map that lists it.
pub const SPARE: &str = "spare";
/// In the data folder until the next start: the shards for which the operator has vouched. It lies inside the store, and
/// so goes with one that is lost, replaced or set aside.
pub const VOUCHED: &str = "store/vouched.toml";
/// Beside `node.toml` for as long. A backup that holds a vouch does not bring this back.
pub const VOUCH_UNUSED: &str = "vouch-unused";

const KEYS_VERSION: u32 = 1;

/// The secret keys of one operator or app maker, oldest first.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyFile {
    version: u32,
    pub secrets: Vec<SecretKey>,
}

impl KeyFile {
    pub fn new(secret: SecretKey) -> KeyFile {
        KeyFile { version: KEYS_VERSION, secrets: vec![secret] }
    }

    pub fn load(path: &Path) -> Result<KeyFile, FileError> {
        toml_file::read(path, |text| {
            let file: KeyFile = toml_file::parse_versioned(text, KEYS_VERSION)?;
            if file.secrets.is_empty() { Err(FileError::at(text, 0, "there is no key")) } else { Ok(file) }
        })
    }

    /// Only the owner can read the file.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        replace_private(path, toml::to_string(self)?.as_bytes())
    }

    /// The key here that is some relay's current one.
    pub fn signer(&self, federation: &Federation) -> Option<RelaySigner> {
        let mut signers =
            self.secrets.iter().filter_map(|secret| RelaySigner::find(federation, secret.clone()));
        signers.find(|signer| federation.operator(signer.relay).current_key() == signer.secret.public())
    }

    pub fn newest(&self) -> &SecretKey {
        self.secrets.last().expect("a key file has a key")
    }
}

pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system has randomness");
    bytes
}

pub fn new_secret() -> SecretKey {
    Seed(random()).into()
}

/// Writes a file durably. A reader, or a crash, finds the old contents or the new. A file that is there keeps its
/// owner and its mode, and a symbolic link is followed.
pub fn replace(path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    replace_from(path, contents)
}

/// The same for contents that need not fit in memory.
pub fn replace_from(path: &Path, contents: impl Read) -> anyhow::Result<()> {
    replace_with_mode(path, contents, 0o644)
}

/// Like [`replace`], but only its owner may read a new file.
pub fn replace_private(path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    replace_with_mode(path, contents, 0o600)
}

/// Removes a file durably, if it is there.
pub fn remove(path: &Path) -> anyhow::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| File::open(folder_of(path))?.sync_all()),
    }
    .with_context(|| format!("cannot remove {}", path.display()))
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn replace_with_mode(path: &Path, mut contents: impl Read, mode: u32) -> anyhow::Result<()> {
    let mut write = || {
        let path = &fs::canonicalize(path).unwrap_or_else(|_| path.to_owned());
        fs::create_dir_all(folder_of(path))?;
        let draft = path.with_added_extension(format!("{:08x}.new", u32::from_le_bytes(random())));
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        // Root may rewrite a file that a node's own user has to read. Nobody else can give one away.
        let kept = fs::metadata(path).map_or(Ok(()), |old| {
            let _ = fchown(&file, Some(old.uid()), Some(old.gid()));
            file.set_permissions(Permissions::from_mode(old.mode() & 0o777))
        });
        let written =
            kept.and_then(|()| std::io::copy(&mut contents, &mut file)).and_then(|_| file.sync_all());
        written.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| drop(fs::remove_file(&draft)))?;
        File::open(folder_of(path))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
