//! Opening a device's home folder for a session, and closing it.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use futures_util::TryFutureExt;
use tessellate_sdk::{
    Client, DeviceStanding, Enrolment, Error, FederationFile, Options, RelayId, SqliteStorage, Store,
};
use tessellate_wire::ids::RELAYS;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Notices, POLL_INTERVAL, Session, count_waiting};
use crate::device::upgrade;
use crate::output;

const FEDERATION_FILE: &str = "federation.toml";
pub const REVOKED: &str =
    "this device has been revoked; `recover` or `device join` can set up another in a new home";
const STANDING_WAIT: Duration = Duration::from_secs(2);
/// A large snapshot takes several commands, since its upload and download resume.
const UPKEEP_WAIT: Duration = Duration::from_secs(3);

#[derive(Clone, clap::Args)]
pub struct SessionArguments {
    /// How long to wait for the relays before exiting with 3
    #[arg(long, global = true, value_name = "SECONDS", default_value = "20", value_parser = parse_seconds)]
    timeout: Duration,
    /// The relay to try first [default: the one that answers first]
    #[arg(long, global = true, value_name = "NAME")]
    relay: Option<String>,
}

impl Session {
    /// Runs `work` as the device in `home`.
    pub async fn resume(
        home: &Path,
        arguments: SessionArguments,
        work: impl AsyncFnOnce(&Session) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + arguments.timeout;
        let path = home.join(FEDERATION_FILE);
        if !path.exists() {
            bail!("{} holds no device; run `tessellate init` first", home.display());
        }
        let (options, notices) = options(FederationFile::load(&path)?, &arguments)?;
        let preferred = options.config.preferred_relay;
        let client = Client::open(open_storage(home, deadline).await?, options)?;
        // The device may have learned of operators that the file does not have.
        let relays = client.relay_names()?;
        if let relay = find_relay(&relays, &arguments)?
            && relay != preferred
        {
            client.prefer_relay(relay)?;
        }
        Session::start(client, relays, deadline, notices)?.run(home, work).await
    }

    /// Sets up a device in `home`, and runs `work` as that device. Calls `enrolment` only if the home is free.
    pub async fn enrol(
        home: &Path,
        arguments: SessionArguments,
        federation: FederationFile,
        enrolment: impl FnOnce() -> anyhow::Result<Enrolment>,
        work: impl AsyncFnOnce(&Session) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + arguments.timeout;
        let text = federation.to_toml();
        let (options, notices) = options(federation, &arguments)?;
        let relays = names_in_file(&options);
        find_relay(&relays, &arguments)?;
        let storage = open_storage(home, deadline).await?;
        if !storage.keys(&[])?.is_empty() {
            bail!("{} already holds a device", home.display());
        }
        write_private(OpenOptions::new().create(true).truncate(true), &home.join(FEDERATION_FILE), &text)?;
        let client = Client::create(storage, options, enrolment()?)?;
        let result = Session::start(client, relays, deadline, notices)?.run(home, work).await;
        if result.as_ref().is_err_and(|error| matches!(error.downcast_ref(), Some(Error::TurnedDown(_)))) {
            vacate(home, &arguments).await?;
        }
        result
    }

    fn start(
        client: Client,
        relay_names: [String; RELAYS],
        deadline: Instant,
        notices: watch::Receiver<Notices>,
    ) -> Result<Session, Error> {
        let waiting_at_start = count_waiting(&client)?;
        let (boards, postponing) = Default::default();
        Ok(Session { client, relay_names, deadline, waiting_at_start, notices, boards, postponing })
    }

    async fn run(
        self,
        home: &Path,
        work: impl AsyncFnOnce(&Session) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut result =
            upgrade::convert(home, &self.client).and_then(|()| self.sending_postponed(work(&self))).await;
        let is_outside = result.as_ref().is_err_and(|error| error.downcast_ref() == Some(&Error::NotMember));
        if is_outside {
            // News of a revocation can come after that of the removal.
            _ = timeout_at(self.deadline.min(Instant::now() + STANDING_WAIT), self.client.sync()).await;
        }
        if result.is_ok() || is_outside {
            _ = timeout_at(self.deadline.min(Instant::now() + UPKEEP_WAIT), self.client.finish_upkeep())
                .await;
        }
        match self.client.standing() {
            _ if result.as_ref().is_err_and(|error| error.downcast_ref() == Some(&Error::AccountDeleted)) => {
            }
            _ if self.client.is_account_deleted() == Ok(true) => {
                output::note(format!("note: {}", Error::AccountDeleted))
            }
            Ok(DeviceStanding::Revoked) if is_outside => result = Err(anyhow!(REVOKED)),
            Ok(DeviceStanding::Revoked)
                if result.as_ref().is_err_and(|error| error.to_string() == REVOKED) => {}
            Ok(DeviceStanding::Revoked) => output::note(format!("note: {REVOKED}")),
            Ok(standing) if is_outside && standing.is_turned_down() => result = Err(standing.into()),
            _ => {}
        }
        for id in self.client.boards_with_refused_work().unwrap_or_default() {
            output::note(format!(
                "note: some of this device's edits, attachments or versions were refused; `board export {id}` still \
                 shows the edits, and `board discard` erases them"
            ));
            if self.client.board_status(id).is_ok_and(|status| status.may_be_saved > 0) {
                output::note(
                    "note: this device cannot tell whether relays had saved some of those edits before",
                );
            }
        }
        // "Kept on the device" is only true once this has succeeded.
        self.client.close().await?;
        self.notices.borrow().report_earlier_refusals(result.as_ref().err());
        result
    }
}

/// Erases a device that relays have turned down, so that the home is free for a code or key that works.
pub async fn vacate(home: &Path, arguments: &SessionArguments) -> anyhow::Result<()> {
    let mut storage = open_storage_for(home, arguments).await?;
    storage.write(storage.keys(&[])?.into_iter().map(|key| (key, None)).collect())?;
    Ok(std::fs::remove_file(home.join(FEDERATION_FILE))?)
}

pub async fn holds_device(home: &Path, arguments: &SessionArguments) -> anyhow::Result<bool> {
    Ok(home.join(FEDERATION_FILE).exists() && !open_storage_for(home, arguments).await?.keys(&[])?.is_empty())
}

pub async fn open_storage_for(home: &Path, arguments: &SessionArguments) -> Result<SqliteStorage, Error> {
    open_storage(home, Instant::now() + arguments.timeout).await
}

/// Gives the home's device the token of a file that the user has named again, and whatever else is newer in it.
pub fn update_federation(home: &Path, named: FederationFile) -> anyhow::Result<()> {
    let path = home.join(FEDERATION_FILE);
    let mut file = FederationFile::load(&path)?;
    let merged = file.charter.merge(&named.charter).with_context(|| {
        format!("the federation file does not follow from the one in {}; use a new home", home.display())
    })?;
    file.charter = merged.unwrap_or(file.charter);
    file.token = named.token.or(file.token);
    tessellate_node::files::replace_private(&path, file.to_toml().as_bytes())
}

/// Commands on one home take turns.
async fn open_storage(home: &Path, deadline: Instant) -> Result<SqliteStorage, Error> {
    loop {
        match SqliteStorage::open(home) {
            Err(Error::InUse(_)) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            opened => return opened,
        }
    }
}

fn find_relay(names: &[String; RELAYS], arguments: &SessionArguments) -> anyhow::Result<Option<RelayId>> {
    let Some(wanted) = &arguments.relay else { return Ok(None) };
    let relay = RelayId::ALL.into_iter().find(|relay| names[relay.index()] == *wanted);
    relay.map(Some).with_context(|| format!("no relay is called {wanted}; try {}", names.join(", ")))
}

fn names_in_file(options: &Options) -> [String; RELAYS] {
    options.config.federation.relays.each_ref().map(|operator| operator.name.clone())
}

fn options(
    file: FederationFile,
    arguments: &SessionArguments,
) -> anyhow::Result<(Options, watch::Receiver<Notices>)> {
    let mut options = Options::from(file);
    options.config.watch_closed_boards = false;
    options.config.preferred_relay = find_relay(&names_in_file(&options), arguments).unwrap_or_default();
    let (sender, notices) = watch::channel(Notices::default());
    Ok((options.on_event(move |event| _ = sender.send_if_modified(|notices| notices.note(event))), notices))
}

/// Writes and syncs a file that only its owner can read.
pub fn write_private(options: &mut OpenOptions, path: &Path, text: &str) -> anyhow::Result<()> {
    let file = options.write(true).mode(0o600).open(path);
    let written = file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()));
    written.with_context(|| format!("cannot write {}", path.display()))
}

pub fn parse_seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=f64::from(u32::MAX)).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected a number of seconds")
}
