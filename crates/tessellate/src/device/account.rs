//! Making a user, and managing the user's devices.

use std::fs::OpenOptions;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use clap::{Args, Subcommand};
use serde_json::json;
use tessellate_sdk::{DeviceId, Enrolment, FederationFile, generate_recovery_key};

use super::output::{self, Format};
use super::session::{Session, SessionArguments, print_unless_failed, write_private};

#[derive(Args)]
pub struct Init {
    #[command(flatten)]
    service: Service,
    /// Write the recovery key to this new file instead of standard error
    #[arg(long, value_name = "FILE")]
    recovery_key_file: Option<PathBuf>,
}

#[derive(Args)]
pub struct Recover {
    #[command(flatten)]
    service: Service,
    /// The key that `init` showed [default: read from standard input]
    key: Option<String>,
}

#[derive(Subcommand)]
pub enum DeviceCommand {
    /// Print a secret code that makes one new device this user's
    Link,
    /// Set up this home from a link code, and join the user's groups
    Join {
        #[command(flatten)]
        service: Service,
        /// What `device link` printed [default: read from standard input]
        code: Option<String>,
    },
    /// List the user's devices
    List(Format),
    /// Remove a device from every group, for good
    Revoke { device: DeviceId },
}

#[derive(Args)]
pub struct Service {
    /// The file that names the five relays. The home keeps a copy
    #[arg(long, value_name = "FILE")]
    federation: PathBuf,
    /// The app maker's admission token, if the federation file has none
    #[arg(long)]
    token: Option<String>,
}

impl Init {
    pub async fn run(self, home: &Path, arguments: SessionArguments) -> anyhow::Result<()> {
        let new_user = || {
            // Before the user exists, since the key cannot be had afterwards.
            let key = generate_recovery_key();
            match &self.recovery_key_file {
                Some(path) => write_private(OpenOptions::new().create_new(true), path, &format!("{key}\n"))?,
                None => eprintln!(
                    "Recovery key, shown only now. Keep it secret and away from this device:\n{key}"
                ),
            }
            Ok(Enrolment::NewUser(key))
        };
        Session::enrol(home, arguments, self.service.load()?, new_user, announce).await
    }
}

impl Recover {
    pub async fn run(self, home: &Path, arguments: SessionArguments) -> anyhow::Result<()> {
        let enrolment = Enrolment::Recover(read_secret(self.key, "recovery key")?);
        Session::enrol(home, arguments, self.service.load()?, || Ok(enrolment), announce).await
    }
}

impl DeviceCommand {
    pub async fn run(self, home: &Path, arguments: SessionArguments) -> anyhow::Result<()> {
        match self {
            DeviceCommand::Link => Session::resume(home, arguments, link).await,
            DeviceCommand::Join { service, code } => {
                let enrolment = Enrolment::Link(read_secret(code, "link code")?);
                Session::enrol(home, arguments, service.load()?, || Ok(enrolment), announce).await
            }
            DeviceCommand::List(format) => {
                Session::resume(home, arguments, async |session| list(session, format).await).await
            }
            DeviceCommand::Revoke { device } => {
                Session::resume(home, arguments, async |session| revoke(session, device).await).await
            }
        }
    }
}

impl Service {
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
    let text = argument.map(Ok).or_else(|| std::io::stdin().lines().next()).transpose()?.unwrap_or_default();
    text.parse().map_err(|error: T::Err| anyhow::anyhow!("this is not a valid {what}: {}", error.0))
}

async fn announce(session: &Session) -> anyhow::Result<()> {
    print_unless_failed(session.sync_everything().await, || output::line(session.client.user()))
}

async fn link(session: &Session) -> anyhow::Result<()> {
    // The new device gets a place in the groups that this one has joined.
    session.prepare_everything().await?;
    let code = session.client.link_device()?;
    print_unless_failed(session.sync_everything().await, || output::line(code))
}

async fn list(session: &Session, format: Format) -> anyhow::Result<()> {
    print_unless_failed(session.confirm(session.client.sync()).await, || {
        let rows = session.client.devices()?.into_iter().map(|info| {
            let state = match (info.is_revoked, info.is_this_device) {
                (true, _) => "revoked",
                (false, true) => "this",
                (false, false) => "other",
            };
            json!({ "device": info.device, "state": state })
        });
        format.table(&["device", "state"], rows)
    })
}

async fn revoke(session: &Session, device: DeviceId) -> anyhow::Result<()> {
    // The device can only be taken out of groups that this one has joined.
    session.prepare_everything().await?;
    session.confirm(session.client.revoke_device(device)?).await.map(drop)
}
