//! What an operator can ask of its nodes from afar, and how a node carries that out.

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Context, ensure};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, to_value};
use tessellate_relay::Heaviest;
use tessellate_trust::FederationFile;
use tessellate_wire::federation::NodeInfo;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{Charter, Federation, Hash, RelayId, RelaySigned};

use crate::blocklist::{Blocklist, Keeper};
use crate::endorsements::{Backing, Endorsements, Stance};
use crate::mailbox::{Input, Mailbox};
use crate::trunk::{CallId, Caller, LONGEST_CALL};
use crate::{NodeFile, Report, process};

const MAX_QUESTION_BYTES: usize = 1024;

/// It travels as JSON, as does its answer, since the two ends may be of different releases. Each is safe to repeat.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    Report,
    SendFederation,
    TakeUpFederation(String),
    TakeUpFederationAt {
        map_version: u64,
        federation: String,
    },
    Restart {
        run: u32,
    },
    SendHeaviest,
    SendBlocklist {
        unless_digest: Hash,
    },
    MergeBlocklist(Blocklist),
    /// Any relay's operator may send this one and the next.
    NoteBacking(RelaySigned<Backing>),
    SendStance {
        keys_hash: Hash,
    },
}

impl Caller {
    pub fn report(&self, node: &NodeInfo) -> anyhow::Result<Report> {
        Report::read(self.give(node, &Order::Report)?)
    }

    /// The newest that the node knows. Its history is not verified.
    pub fn fetch_charter(&self, node: &NodeInfo) -> anyhow::Result<Charter> {
        Ok(FederationFile::parse_signed(&self.give::<String>(node, &Order::SendFederation)?)?.charter)
    }

    /// The node's reports show when it has taken it up.
    pub fn offer_charter(&self, node: &NodeInfo) -> anyhow::Result<()> {
        self.give(node, &Order::TakeUpFederation(text_of(&self.charter)))
    }

    /// Returns whether the node has taken it up, which it does only while its relay's map has this version.
    pub fn offer_charter_at(&self, node: &NodeInfo, map_version: u64) -> anyhow::Result<bool> {
        self.give(node, &Order::TakeUpFederationAt { map_version, federation: text_of(&self.charter) })
    }

    /// Has the node start the installed program in its own place, unless that [`Report::run`] is over.
    pub fn restart(&self, node: &NodeInfo, run: u32) -> anyhow::Result<()> {
        self.give(node, &Order::Restart { run })
    }

    pub fn heaviest(&self, node: &NodeInfo) -> anyhow::Result<Heaviest> {
        self.give(node, &Order::SendHeaviest)
    }

    /// `None` if the node's is the same as `known`.
    pub fn fetch_blocklist(&self, node: &NodeInfo, known: &Blocklist) -> anyhow::Result<Option<Blocklist>> {
        self.give(node, &Order::SendBlocklist { unless_digest: known.digest() })
    }

    /// Returns once the node has merged it with its own, stored that and acted on it.
    pub fn offer_blocklist(&self, node: &NodeInfo, list: &Blocklist) -> anyhow::Result<()> {
        self.give(node, &Order::MergeBlocklist(list.clone()))
    }

    pub fn note_backing(&self, relay: RelayId, node: &NodeInfo, backing: &Backing) -> anyhow::Result<()> {
        self.give_at(relay, node, &Order::NoteBacking(self.signer.sign(backing.clone())))
    }

    pub fn stance(&self, relay: RelayId, node: &NodeInfo, keys_hash: Hash) -> anyhow::Result<Stance> {
        self.give_at(relay, node, &Order::SendStance { keys_hash })
    }

    fn give<T: DeserializeOwned>(&self, node: &NodeInfo, order: &Order) -> anyhow::Result<T> {
        self.give_at(self.signer.relay, node, order)
    }

    fn give_at<T: DeserializeOwned>(
        &self,
        relay: RelayId,
        node: &NodeInfo,
        order: &Order,
    ) -> anyhow::Result<T> {
        let answer = self.call(relay, node, serde_json::to_vec(order)?.into())?;
        Ok(serde_json::from_slice::<Result<T, String>>(&answer)?.map_err(OrderRefused)?)
    }
}

/// The node's own answer. After any other error it is not known whether the order was carried out.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OrderRefused(String);

/// A node's end of its operator's calls.
pub struct Orders {
    config: PathBuf,
    mailbox: Mailbox,
    blocklist: Arc<Keeper>,
    endorsements: Arc<Endorsements>,
    /// For each relay, whether a thread is storing its operator's backing.
    is_noting: [AtomicBool; RELAYS],
    wants_restart: AtomicBool,
}

impl Orders {
    pub fn new(
        config: &Path,
        mailbox: Mailbox,
        blocklist: Arc<Keeper>,
        endorsements: Arc<Endorsements>,
    ) -> Arc<Orders> {
        Arc::new(Orders {
            config: config.to_owned(),
            mailbox,
            blocklist,
            endorsements,
            is_noting: Default::default(),
            wants_restart: AtomicBool::new(false),
        })
    }

    pub fn take(self: &Arc<Self>, call: CallId, order: Bytes) {
        self.reply_later(call, move |orders| orders.carry_out(&order));
    }

    /// Another relay's operator gets one thread at most.
    pub fn answer(self: &Arc<Self>, call: CallId, question: &[u8], federation: &Federation) {
        let question = (question.len() <= MAX_QUESTION_BYTES).then(|| serde_json::from_slice(question));
        match question {
            Some(Ok(Order::SendStance { keys_hash })) => self.reply(call, self.stance(keys_hash, federation)),
            Some(Ok(Order::NoteBacking(backing))) => {
                let seat = backing.relay.index();
                if !backing.statement.is_about(federation) || !backing.is_current(federation) {
                    return self.reply(call, Err(anyhow::anyhow!("the node knows other keys")));
                }
                if self.is_noting[seat].swap(true, Ordering::SeqCst) {
                    return self.reply(call, Err(anyhow::anyhow!("the node is busy")));
                }
                self.reply_later(call, move |orders| {
                    let noted = orders.endorsements.note(backing);
                    orders.is_noting[seat].store(false, Ordering::SeqCst);
                    noted.map(|()| Value::Null)
                });
            }
            _ => self.reply(call, Err(anyhow::anyhow!("you may give no order"))),
        }
    }

    /// The work may wait for the disk, so it gets a thread. Its answer comes through the mailbox.
    fn reply_later(
        self: &Arc<Self>,
        call: CallId,
        work: impl FnOnce(&Orders) -> anyhow::Result<Value> + Send + 'static,
    ) {
        let orders = self.clone();
        let answer = move || orders.reply(call, work(&orders));
        if let Err(error) = std::thread::Builder::new().name("order".into()).spawn(answer) {
            tracing::warn!(%error, "cannot take an operator's order");
        }
    }

    fn stance(&self, keys_hash: Hash, federation: &Federation) -> anyhow::Result<Value> {
        Ok(to_value(self.endorsements.stance(keys_hash, federation.generation))?)
    }

    fn reply(&self, call: CallId, outcome: anyhow::Result<Value>) {
        let outcome = outcome.map_err(|error| format!("{error:#}"));
        let answer = serde_json::to_vec(&outcome).expect("a value can be written");
        self.mailbox.post(Input::Answer(call, answer.into()));
    }

    /// Whether the node has been stopped in order to start again.
    pub fn wants_restart(&self) -> bool {
        self.wants_restart.load(Ordering::SeqCst)
    }

    fn carry_out(&self, order: &[u8]) -> anyhow::Result<Value> {
        let order = serde_json::from_slice(order).context("the node's release does not know this order")?;
        match order {
            Order::Report => return Ok(to_value(self.mailbox.ask(Input::Report)?)?),
            Order::SendFederation => return Ok(text_of(&self.mailbox.ask(Input::Home)?.charter).into()),
            Order::TakeUpFederation(text) => {
                self.mailbox.post(Input::Charter(Box::new(FederationFile::parse_signed(&text)?.charter)));
            }
            Order::TakeUpFederationAt { map_version, federation } => {
                let charter = Box::new(FederationFile::parse_signed(&federation)?.charter);
                return Ok(self.mailbox.ask(|reply| Input::CharterAt(map_version, charter, reply))?.into());
            }
            Order::Restart { run } => self.restart(run)?,
            Order::SendHeaviest => return Ok(to_value(self.mailbox.ask(Input::Heaviest)?)?),
            Order::SendBlocklist { unless_digest } => {
                return Ok(to_value(
                    Some(self.blocklist.list()).filter(|list| list.digest() != unless_digest),
                )?);
            }
            Order::MergeBlocklist(list) => self.blocklist.merge(&list)?,
            Order::NoteBacking(backing) => self.endorsements.note(backing)?,
            Order::SendStance { keys_hash } => {
                return self.stance(keys_hash, &self.mailbox.ask(Input::Home)?.charter.federation);
            }
        }
        Ok(Value::Null)
    }

    fn restart(&self, run: u32) -> anyhow::Result<()> {
        if self.mailbox.ask(Input::Report)?.run != run {
            return Ok(());
        }
        let began = Instant::now();
        // The installed program may know settings that this one does not, and has the last word on them.
        if let Ok(next) = NodeFile::load(&self.config) {
            try_listeners(&next, &self.mailbox.ask(Input::Home)?.config)?;
        }
        let mut check = process::installed_program();
        let check = check.args(["node", "--check", "--config"]).arg(&self.config).output();
        let check = check.context("cannot run the installed program")?;
        let cause = String::from_utf8_lossy(&check.stderr);
        ensure!(check.status.success(), "the installed program would not start: {}", cause.trim());
        ensure!(began.elapsed() < LONGEST_CALL, "the check took so long that the caller has given up");
        if !self.wants_restart.swap(true, Ordering::SeqCst) {
            tracing::info!("restarting at the operator's order");
            self.mailbox.post(Input::Stop);
        }
        Ok(())
    }
}

/// A port that the node has now will be free, so only the address is tried then.
fn try_listeners(next: &NodeFile, present: &NodeFile) -> anyhow::Result<()> {
    let of_tcp = |NodeFile { listen, browsers, .. }: &NodeFile| {
        [listen.devices, Some(listen.admin), listen.metrics, browsers.as_ref().map(|it| it.listen)]
            .into_iter()
            .flatten()
    };
    let unless_own =
        |address: SocketAddr, is_own| SocketAddr::new(address.ip(), if is_own { 0 } else { address.port() });
    for address in of_tcp(next).filter(|address| of_tcp(present).all(|own| own != *address)) {
        TcpListener::bind(unless_own(address, of_tcp(present).any(|own| own.port() == address.port())))
            .with_context(|| format!("cannot listen on {address}"))?;
    }
    let address = next.listen.trunks;
    if address == present.listen.trunks {
        return Ok(());
    }
    UdpSocket::bind(unless_own(address, address.port() == present.listen.trunks.port()))
        .map(drop)
        .with_context(|| format!("cannot listen on UDP {address}"))
}

fn text_of(charter: &Charter) -> String {
    FederationFile { charter: charter.clone(), token: None }.to_toml()
}
