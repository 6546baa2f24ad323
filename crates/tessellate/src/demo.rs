//! `tessellate demo`: five relay processes and three devices, on this machine.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tessellate_node::cluster::{Cluster, ClusterNode};
use tessellate_sdk::yrs::{Map, ReadTxn, WriteTxn};
use tessellate_sdk::{Board, Client, Connectivity, EditId, Enrolment, Error, Options, RelayId, Role};
use tessellate_sdk::{SqliteStorage, generate_recovery_key};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::output;

const TIME_LIMIT: Duration = Duration::from_secs(120);
const EDITS_DURING_KILL: usize = 200;

pub async fn run() -> anyhow::Result<()> {
    let folder = tempfile::Builder::new().prefix("tessellate-demo-").tempdir()?;
    let mut relays = Command::new(std::env::current_exe()?)
        .args(["cluster", "up", "--stop-with-parent", "--dir"])
        .arg(folder.path().join("cluster"))
        .stdout(Stdio::piped())
        .stderr(std::fs::File::create(folder.path().join("cluster.log"))?)
        .spawn()?;
    let result = tokio::select! {
        played = tokio::time::timeout(TIME_LIMIT, play(folder.path(), &mut relays)) => {
            played.context("the demo took too long").flatten()
        }
        _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
    };
    if let Some(pid) = relays.id() {
        signal(pid, Signal::TERM)?;
    }
    relays.wait().await?;
    if let Ok(cluster) = Cluster::open(&folder.path().join("cluster")) {
        cluster.forget_proofs()?;
    }
    folder.close()?;
    result.and_then(|()| output::line("\nDone. The relays are stopped and their files are deleted."))
}

async fn play(folder: &Path, relays: &mut Child) -> anyhow::Result<()> {
    output::line("1. Five relays start, each a process with its own keys and disk.")?;
    let cluster = wait_until_ready(folder, relays).await?;
    let names: Vec<_> = cluster.nodes.iter().map(|node| node.name.as_str()).collect();
    output::line(format!("   {}", names.join(", ")))?;
    let new_user = async |name: &str, relay| {
        let mut options = Options::from(cluster.federation.clone());
        options.config.preferred_relay = Some(RelayId::ALL[relay]);
        let enrolment = Enrolment::NewUser(generate_recovery_key());
        let client = Client::create(SqliteStorage::open(folder.join(name))?, options, enrolment)?;
        client.sync().await.map(|()| client)
    };
    let (alice, bob, carol) =
        tokio::try_join!(new_user("alice", 0), new_user("bob", 1), new_user("carol", 2))?;

    output::line("\n2. Alice makes a board and adds Bob. They edit it through different relays.")?;
    let (group, _) = alice.create_group("Launch plan")?;
    timed("Bob's addition is committed", group.add(&[bob.user()], Role::Editor)?).await?;
    let (alices, bobs) = (group.open_board()?, bob.group(group.id()).open_board()?);
    bobs.group().joined().await?;
    let edits = (set(&alices, "goal", "ship in May")?, set(&bobs, "risk", "the printer")?);
    timed("both edits are saved", async { tokio::try_join!(alices.saved(edits.0), bobs.saved(edits.1)) })
        .await?;
    output::line(format!("   Alice and Bob see {:?}", agreed(&[&alices, &bobs]).await?))?;

    output::line("\n3. Alice adds Carol, who reads what was written before she joined.")?;
    timed("Carol's addition is committed", group.add(&[carol.user()], Role::Editor)?).await?;
    let carols = carol.group(group.id()).open_board()?;
    output::line(format!("   Carol sees {:?}", agreed(&[&alices, &carols]).await?))?;

    output::line("\n4. Alice removes Bob, which changes the keys, and writes again.")?;
    timed("the removal is committed", group.remove(bob.user())?).await?;
    alices.saved(set(&alices, "budget", "secret")?).await?;
    output::line(format!("   Carol sees {:?}", agreed(&[&alices, &carols]).await?))?;
    ensure!(bobs.sync().await == Err(Error::NotMember), "Bob was not told of his removal");
    ensure!(!contents(&bobs)?.contains_key("budget"), "Bob read an edit made after his removal");
    output::line(format!("   Bob still sees {:?}", contents(&bobs)?))?;

    survive_a_kill(&cluster, &alice, &alices, &carols).await?;

    output::line("\n6. Four relays are a majority, so keys can still change.")?;
    timed("Carol's new keys are committed", carols.group().rotate()?).await?;
    agreed(&[&alices, &carols]).await?;
    let (hers, theirs) = (group.sync().await?, carols.group().sync().await?);
    ensure!(hers.fingerprint == theirs.fingerprint, "Alice and Carol disagree on the epochs");
    output::line(format!(
        "   Alice and Carol are in epoch {}, with fingerprint {:?}",
        hers.epoch, hers.fingerprint
    ))?;
    tokio::try_join!(alice.close(), bob.close(), carol.close())?;
    Ok(())
}

async fn survive_a_kill(
    cluster: &Cluster,
    alice: &Client,
    alices: &Board,
    carols: &Board,
) -> anyhow::Result<()> {
    let doomed = relay_of(cluster, alice)?;
    output::line(format!(
        "\n5. Alice makes {EDITS_DURING_KILL} edits. Halfway, her relay {} is killed.",
        doomed.name
    ))?;
    for number in 0..EDITS_DURING_KILL {
        set(alices, &format!("note {number}"), "written")?;
        if number == EDITS_DURING_KILL / 2 {
            signal(std::fs::read_to_string(doomed.dir.join("pid"))?.trim().parse()?, Signal::KILL)?;
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    timed("the last of them is saved", alices.group().flush()).await?;
    let notes = agreed(&[alices, carols]).await?.keys().filter(|key| key.starts_with("note ")).count();
    ensure!(notes == EDITS_DURING_KILL, "Carol has only {notes} of the edits");
    output::line(format!(
        "   Alice moved to {}, and Carol has all {notes} edits",
        relay_of(cluster, alice)?.name
    ))?;
    Ok(())
}

async fn wait_until_ready(folder: &Path, relays: &mut Child) -> anyhow::Result<Cluster> {
    let mut lines = BufReader::new(relays.stdout.as_mut().expect("piped")).lines();
    while let Some(line) = lines.next_line().await? {
        if line == "ready" {
            return Cluster::open(&folder.join("cluster"));
        }
    }
    bail!("the relays did not start:\n{}", std::fs::read_to_string(folder.join("cluster.log"))?)
}

fn relay_of<'a>(cluster: &'a Cluster, client: &Client) -> anyhow::Result<&'a ClusterNode> {
    let Connectivity::Online { node: id, .. } = client.connectivity()? else {
        bail!("the device is not online")
    };
    cluster.nodes.iter().find(|node| node.id == id).context("the device is on an unknown node")
}

fn signal(pid: u32, signal: Signal) -> anyhow::Result<()> {
    Ok(kill_process(Pid::from_raw(pid.try_into()?).context("no such process")?, signal)?)
}

async fn timed<T>(what: &str, work: impl Future<Output = Result<T, Error>>) -> anyhow::Result<T> {
    let start = Instant::now();
    let value = work.await?;
    output::line(format!("   {what} after {:.1?}", start.elapsed()))?;
    Ok(value)
}

fn set(board: &Board, key: &str, value: &str) -> anyhow::Result<EditId> {
    board
        .edit(|edit| _ = edit.get_or_insert_map("board").insert(edit, key, value))?
        .context("nothing changed")
}

fn contents(board: &Board) -> Result<BTreeMap<String, String>, Error> {
    board.read(|document| {
        let Some(map) = document.get_map("board") else { return BTreeMap::new() };
        map.iter(document).map(|(key, value)| (key.into(), value.to_string(document))).collect()
    })
}

/// Syncs the boards, and returns what they all hold.
async fn agreed(boards: &[&Board]) -> anyhow::Result<BTreeMap<String, String>> {
    futures_util::future::try_join_all(boards.iter().map(|board| board.sync())).await?;
    let first = contents(boards[0])?;
    for board in boards {
        ensure!(contents(board)? == first, "two devices hold different boards");
    }
    Ok(first)
}
