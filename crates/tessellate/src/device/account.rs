//! Making a user, and managing the user's devices.

use std::fs::OpenOptions;
use std::io::{BufRead, IsTerminal, Read, Write};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{bail, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use tessellate_sdk::{
    Asked, Code, DeviceStanding, Status, check_device_name, generate_recovery_key, next_recovery_key,
};
use tessellate_sdk::{DeviceId, DeviceInfo, DeviceState, Enrolment, FederationFile, RecoveryKey, Revoking};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use super::session::{
    NotConfirmed, REVOKED, Session, SessionArguments, as_unconfirmed, holds_device, print_own_copy,
    print_unless_failed, update_federation, vacate, write_private,
};
use super::vault;
use crate::output::{self, Format};

pub const MAX_SECRET_BYTES: u64 = 64 << 10;

#[derive(Args)]
pub struct Init {
    #[command(flatten)]
    service: Service,
    #[command(flatten)]
    key_output: KeyOutput,
}

#[derive(Args)]
pub struct Recover {
    #[command(flatten)]
    service: Service,
    /// The key that `init` showed [default: read from standard input]
    key: Option<String>,
    /// Take the key from what `recovery-key wrap` printed
    #[arg(long, value_name = "FILE", conflicts_with = "key")]
    vault: Option<PathBuf>,
    /// The vault's secret [default: read from standard input]
    #[arg(long, value_name = "FILE", requires = "vault", conflicts_with = "key")]
    secret_file: Option<PathBuf>,
}

#[derive(Subcommand)]
pub enum DeviceCommand {
    /// Print a secret code that makes one new device this user's. It works once, for an hour
    Link,
    /// Set up this home from a link code, and join the user's groups
    Join {
        #[command(flatten)]
        service: Service,
        /// What `device link` printed [default: read from standard input]
        code: Option<String>,
    },
    /// List the user's devices and unused link codes
    List {
        #[command(flatten)]
        format: Format,
        /// Also print dates and names, as is done on a terminal
        #[arg(long)]
        long: bool,
    },
    /// Name this device
    Rename {
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Remove a device and all that it linked from every group, for good, and list them
    Revoke {
        /// A device, or an unused link code
        device: DeviceId,
        /// A device that stays, as this one always does. With the recovery key, it gets back seats that it had lost
        #[arg(long, value_name = "DEVICE")]
        keep: Vec<DeviceId>,
        /// Read the recovery key from standard input, and undo the device's revocations of this one and of those kept
        #[arg(long)]
        with_recovery_key: bool,
    },
}

#[derive(Subcommand)]
pub enum RecoveryKeyCommand {
    /// Make a new recovery key, after which the current one is of no use
    Replace {
        /// The current key [default: read from standard input]
        key: Option<String>,
        #[command(flatten)]
        key_output: KeyOutput,
    },
    /// Print the recovery key wrapped under a secret, as a vault for `recover --vault`
    Wrap {
        /// The current key [default: read from standard input]
        key: Option<String>,
        /// 32 random bytes as 64 hex digits, and never a password [default: read from standard input, after the key]
        #[arg(long, value_name = "FILE")]
        secret_file: Option<PathBuf>,
    },
}

#[derive(Args)]
pub struct KeyOutput {
    /// Write the new recovery key to this new file instead of standard error
    #[arg(long, value_name = "FILE")]
    recovery_key_file: Option<PathBuf>,
}

#[derive(Args)]
pub struct Service {
    /// The file that names the five relays. The home keeps a copy
    #[arg(long, value_name = "FILE")]
    federation: PathBuf,
    /// The app maker's admission token, if the federation file has none
    #[arg(long)]
    token: Option<String>,
    /// What the user's list of devices calls this one. Relays see it too
    #[arg(long, value_parser = parse_name, default_value = "Command line")]
    name: String,
}

impl Init {
    pub async fn run(self, home: &Path, arguments: SessionArguments) -> anyhow::Result<()> {
        let new_user = || {
            // Before the user exists, since the key cannot be had afterwards.
            let key = generate_recovery_key();
            self.key_output.show(&key)?;
            Ok(Enrolment::NewUser(key))
        };
        self.service.enrol(home, arguments, new_user).await
    }
}

impl Recover {
    pub async fn run(self, home: &Path, arguments: SessionArguments) -> anyhow::Result<()> {
        let key: RecoveryKey = match &self.vault {
            Some(vault) => vault::open(vault, self.secret_file.as_deref())?,
            None => read_secret(self.key, "recovery key")?,
        };
        let recovered = async {
            if holds_device(home, &arguments).await?
                && self.service.resume_recovery(home, &arguments, &key).await?
            {
                return Ok(());
            }
            self.service.enrol(home, arguments, || Ok(Enrolment::Recover(key))).await
        };
        let recovered = recovered.await;
        if recovered.as_ref().is_err_and(|error| error.is::<NotConfirmed>()) {
            output::note("note: the recovery key is not stored; to go on with it, run this command again");
        }
        recovered
    }
}

impl DeviceCommand {
    pub async fn run(self, home: &Path, arguments: SessionArguments) -> anyhow::Result<()> {
        match self {
            DeviceCommand::Link => Session::resume(home, arguments, link).await,
            DeviceCommand::Join { service, code } => {
                let enrolment = Enrolment::Link(read_secret(code, "link code")?);
                service.enrol(home, arguments, || Ok(enrolment)).await
            }
            DeviceCommand::List { format, long } => {
                let is_long = long || std::io::stdout().is_terminal();
                Session::resume(home, arguments, async |session| list(session, format, is_long).await).await
            }
            DeviceCommand::Rename { name } => {
                let rename = async |session: &Session| {
                    let last_change = session.client.changes()?.last().map(|info| info.id);
                    session.client.rename_device(&name)?;
                    session.confirm(session.client.sync()).await.map_err(as_unconfirmed)?;
                    ensure!(
                        session.client.standing()? != DeviceStanding::Revoked,
                        "the name was not changed"
                    );
                    let mut changes = session.client.changes()?.into_iter();
                    ensure!(
                        !changes.any(|info| info.asked == Asked::RenameDevice && Some(info.id) > last_change),
                        "the relays have refused the name, so only this device shows it"
                    );
                    Ok(())
                };
                Session::resume(home, arguments, rename).await
            }
            DeviceCommand::Revoke { device, keep, with_recovery_key } => {
                let recovery_key =
                    with_recovery_key.then(|| read_secret(None, "recovery key")).transpose()?;
                let how = Revoking { keep, recovery_key };
                Session::resume(home, arguments, async |session| revoke(session, device, &how).await).await
            }
        }
    }
}

impl RecoveryKeyCommand {
    pub async fn run(self, home: &Path, arguments: SessionArguments) -> anyhow::Result<()> {
        let (key, key_output) = match self {
            RecoveryKeyCommand::Replace { key, key_output } => (key, key_output),
            RecoveryKeyCommand::Wrap { key, secret_file } => {
                return vault::wrap(home, arguments, key, secret_file.as_deref()).await;
            }
        };
        let current: RecoveryKey = read_secret(key, "recovery key")?;
        let replace = async |session: &Session| {
            // So that a key which another device has replaced is refused at once.
            session.prepare_account().await?;
            let new = next_recovery_key(&current)?;
            // Before it is asked for, since the key cannot be had afterwards.
            key_output.show(&new)?;
            let replaced = session.confirm(session.client.replace_recovery_key(&current, &new)?).await;
            if replaced.as_ref().is_err_and(|error| error.is::<NotConfirmed>()) {
                output::note("note: keep both keys until `changes --all` lists the replacement as committed");
            }
            // The command must not fail, or the user might discard the new key.
            for (_, reason) in replaced?.left_out {
                output::note(format!("note: the key is replaced, but in one group {reason}"));
            }
            Ok(())
        };
        Session::resume(home, arguments, replace).await
    }
}

impl KeyOutput {
    fn show(&self, key: &RecoveryKey) -> anyhow::Result<()> {
        match &self.recovery_key_file {
            Some(path) => write_private(OpenOptions::new().create_new(true), path, &format!("{key}\n"))?,
            None => {
                // Not a note, since the command must not go on without it.
                let warning = "Recovery key, shown only now. Keep it secret and away from this device:";
                writeln!(std::io::stderr(), "{warning}\n{key}")?
            }
        }
        Ok(())
    }
}

impl Service {
    async fn enrol(
        &self,
        home: &Path,
        arguments: SessionArguments,
        enrolment: impl FnOnce() -> anyhow::Result<Enrolment>,
    ) -> anyhow::Result<()> {
        let start = async |session: &Session| {
            session.client.rename_device(&self.name)?;
            announce(session).await
        };
        Session::enrol(home, arguments, self.load()?, enrolment, start).await
    }

    /// Returns `false` if the home is free again, since its device was turned down and held nothing.
    /// That says nothing of this key, as the device may have been started with another.
    async fn resume_recovery(
        &self,
        home: &Path,
        arguments: &SessionArguments,
        key: &RecoveryKey,
    ) -> anyhow::Result<bool> {
        update_federation(home, self.load()?)?;
        let mut is_of_use = true;
        let resume = async |session: &Session| {
            let client = &session.client;
            ensure!(client.user() == key.user(), "{} already holds a device", home.display());
            let synced = async {
                client.resume_recovery(key)?;
                session.sync_everything().await
            };
            let synced = synced.await;
            let standing = client.standing()?;
            ensure!(standing != DeviceStanding::Revoked, REVOKED);
            if !standing.is_turned_down() {
                client.check_key_took_over(key)?;
                print_unless_failed(synced, || output::line(client.user()))?;
                return check_seated(session);
            }
            is_of_use = false;
            let is_empty = client.groups()?.iter().all(|info| info.status == Status::Joining)
                && !client.has_unsaved_work()?;
            ensure!(
                is_empty,
                "the device in {} was set up with a key or code that is of no use; recover in a new home",
                home.display()
            );
            Ok(())
        };
        Session::resume(home, arguments.clone(), resume).await?;
        if !is_of_use {
            vacate(home, arguments).await?;
        }
        Ok(is_of_use)
    }

    fn load(&self) -> anyhow::Result<FederationFile> {
        let mut file = FederationFile::load(&self.federation)?;
        if let Some(token) = &self.token {
            file.token = Some(tessellate_trust::parse_token(token)?);
        }
        Ok(file)
    }
}

/// Arguments show in the process list, so a secret may come on standard input instead.
pub fn read_secret<T: FromStr<Err = tessellate_wire::Malformed>>(
    argument: Option<String>,
    what: &str,
) -> anyhow::Result<T> {
    let text = argument.map_or_else(read_input::<T>, Ok)?;
    text.parse().map_err(|error: T::Err| anyhow::anyhow!("this is not a valid {what}: {}", error.0))
}

/// A secret may have been wrapped, so this reads on until it is whole. Someone who types is told at once.
pub fn read_input<T: FromStr>() -> std::io::Result<String> {
    let (mut text, is_typed) = (String::new(), std::io::stdin().is_terminal());
    let mut input = std::io::stdin().lock().take(MAX_SECRET_BYTES);
    while text.parse::<T>().is_err() && (text.trim().is_empty() || !is_typed) {
        let mut line = Vec::new();
        if input.read_until(b'\n', &mut line)? == 0 {
            break;
        }
        // Windows PowerShell writes UTF-16.
        text += &String::from_utf8_lossy(&line);
    }
    Ok(text)
}

async fn announce(session: &Session) -> anyhow::Result<()> {
    let synced = session.sync_everything().await;
    print_unless_failed(synced, || output::line(session.client.user()))?;
    check_seated(session)
}

/// A sync passes over a group that has no room for the device.
fn check_seated(session: &Session) -> anyhow::Result<()> {
    for info in session.client.changes()? {
        if let (Asked::Join, Some(group), Some(Err(why))) = (info.asked, info.group, info.outcome)
            && why.code() == Code::TooLarge
            && session.client.group(group).info()?.is_none_or(|it| it.status == Status::Joining)
        {
            bail!("the device is set up, but group {group} has no room for another of this user's devices");
        }
    }
    Ok(())
}

async fn link(session: &Session) -> anyhow::Result<()> {
    // The new device gets a place in the groups that this one has joined.
    session.prepare_everything().await?;
    let last_change = session.client.changes()?.last().map(|info| info.id);
    let code = session.client.link_device()?;
    let synced = session.sync_everything().await;
    let mut changes = session.client.changes()?.into_iter();
    match changes
        .find(|info| info.asked == Asked::LinkDevice && Some(info.id) > last_change)
        .map(|info| info.group)
    {
        None => print_unless_failed(synced, || output::line(code)),
        Some(None) => bail!("the relays have refused the link code"),
        Some(Some(group)) => {
            output::line(code)?;
            bail!(
                "the code works, but group {group} has no room for another of this user's devices; revoke some first"
            )
        }
    }
}

async fn list(session: &Session, format: Format, is_long: bool) -> anyhow::Result<()> {
    print_own_copy(session.confirm(session.client.sync()).await, || {
        let columns = ["device", "state", "date", "name"];
        format.table(&columns[..if is_long { 4 } else { 2 }], session.client.devices()?.iter().map(describe))
    })
}

fn describe(info: &DeviceInfo) -> serde_json::Value {
    let state = match info.state {
        DeviceState::Active if info.is_this_device => "this",
        DeviceState::Active => "other",
        DeviceState::Revoked => "revoked",
        DeviceState::UnusedCode => "unused",
        DeviceState::ExpiredCode => "expired",
    };
    let moment = info
        .added_unix_s
        .or(info.expires_unix_s)
        .and_then(|at| OffsetDateTime::from_unix_timestamp(at.try_into().ok()?).ok());
    json!({
        "device": info.device,
        "state": state,
        "name": info.name,
        "date": moment.and_then(|moment| moment.format(&Rfc3339).ok()).unwrap_or_default(),
        "added_unix_s": info.added_unix_s,
        "expires_unix_s": info.expires_unix_s,
        "linked_by": info.linked_by,
    })
}

async fn revoke(session: &Session, device: DeviceId, how: &Revoking) -> anyhow::Result<()> {
    // The device can only be taken out of groups that this one has joined. Anyone can add the user to one whose
    // rules are too new, and relays bring the revocation there.
    let is_too_new = |error: &anyhow::Error| {
        error
            .downcast_ref::<tessellate_sdk::Error>()
            .is_some_and(|error| error.code() == tessellate_sdk::Code::NeedsUpgrade)
    };
    session
        .prepare_everything()
        .await
        .or_else(|error| if is_too_new(&error) { Ok(()) } else { Err(error) })?;
    let revoked = || session.client.devices().map(|all| all.into_iter().filter(|info| info.is_revoked));
    let earlier: Vec<_> = revoked()?.map(|info| info.device).filter(|earlier| *earlier != device).collect();
    let ended = session.confirm(session.client.revoke_device_with(device, how)?).await;
    if ended.is_ok() && how.recovery_key.is_some() {
        // This device asks for the seats that a thief has taken from it, while it still has the key.
        session.prepare_everything().await?;
    }
    print_unless_failed(ended.map(drop), || {
        let now = revoked()?.filter(|info| !earlier.contains(&info.device));
        Format { json: false }.table(&["device", "name"], now.map(|info| describe(&info)))
    })
}

fn parse_name(name: &str) -> Result<String, String> {
    check_device_name(name).map(|()| name.into()).map_err(|error| error.to_string())
}
