//! Wrapping the recovery key under a secret, and getting it back.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::Context;
use tessellate_sdk::{RecoveryKey, Vault, VaultSecret};

use super::account::{MAX_SECRET_BYTES, read_secret};
use super::session::{Session, SessionArguments, print_own_copy};
use crate::output;

pub async fn wrap(
    home: &Path,
    arguments: SessionArguments,
    key: Option<String>,
    secret_file: Option<&Path>,
) -> anyhow::Result<()> {
    let key: RecoveryKey = read_secret(key, "recovery key")?;
    let secret = read_vault_secret(secret_file)?;
    let wrap = async |session: &Session| {
        // A vault of a key that another device has replaced would start nothing.
        let synced = session.confirm(session.client.sync()).await;
        let vault = session.client.wrap_recovery_key(&key, &secret)?;
        session.client.check_key_took_over(&key)?;
        print_own_copy(synced, || output::line(vault))
    };
    Session::resume(home, arguments, wrap).await
}

pub fn open(vault: &Path, secret_file: Option<&Path>) -> anyhow::Result<RecoveryKey> {
    let vault: Vault = read_secret(Some(read_file(vault)?), "vault")?;
    Ok(vault.open(&read_vault_secret(secret_file)?)?)
}

fn read_vault_secret(file: Option<&Path>) -> anyhow::Result<VaultSecret> {
    read_secret(file.map(read_file).transpose()?, "secret")
}

fn read_file(path: &Path) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    let read = File::open(path).and_then(|file| file.take(MAX_SECRET_BYTES).read_to_end(&mut bytes));
    read.with_context(|| format!("cannot read {}", path.display()))?;
    Ok(String::from_utf8_lossy(&bytes).into())
}
