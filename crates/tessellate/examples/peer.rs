//! Native devices for the browser's differential test, driven by one JSON request a line on standard input.
//!
//! Requests run at once and side by side. Each answer is a line with the request's id, and a `value` or an `error`.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Value, json};
use tessellate_sdk::yrs::types::Attrs;
use tessellate_sdk::yrs::{Any, Array, GetString, Map, ReadTxn, Text, TransactionMut, WriteTxn};
use tessellate_sdk::{Board, Client, Enrolment, Event, MemoryStorage, Options, generate_recovery_key};
use tokio::io::{AsyncBufReadExt, BufReader};

#[derive(Deserialize)]
struct Request {
    id: u64,
    device: String,
    call: Call,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Call {
    Start { federation: String },
    Open { board: String },
    SetOnline(bool),
    Edit { edit: Edit, value: String },
    Flush,
    Sync,
    Show,
    Close,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Edit {
    Set(String),
    Unset(String),
    Prepend,
    Append,
    AppendBold,
    Push,
    Shift,
}

#[derive(Clone)]
struct Device {
    client: Client,
    board: Option<Arc<Board>>,
    reading: Arc<Mutex<Reading>>,
}

/// How the board reached a device.
#[derive(Default)]
struct Reading {
    snapshots: u64,
    edits: u64,
}

#[derive(Default)]
struct Devices(Mutex<HashMap<String, Device>>);

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let (devices, mut lines) = (Arc::new(Devices::default()), BufReader::new(tokio::io::stdin()).lines());
    while let Some(line) = lines.next_line().await? {
        let (Request { id, device, call }, devices) = (serde_json::from_str(&line)?, devices.clone());
        tokio::spawn(async move {
            match devices.answer(device, call).await {
                Ok(value) => println!("{}", json!({ "id": id, "value": value })),
                Err(error) => println!("{}", json!({ "id": id, "error": format!("{error:#}") })),
            }
        });
    }
    Ok(())
}

impl Devices {
    async fn answer(&self, name: String, call: Call) -> Result<Value> {
        let known = self.0.lock().unwrap().get(&name).cloned();
        let device = || known.as_ref().context("no such device");
        let board = || device()?.board.as_ref().context("no board is open");
        match call {
            Call::Start { federation } => {
                let device = Device::start(&federation).await?;
                let user = device.client.user().to_string();
                self.0.lock().unwrap().insert(name, device);
                return Ok(user.into());
            }
            Call::Open { board } => {
                let group = device()?.client.group(board.parse()?);
                group.joined().await?;
                let board = Some(Arc::new(group.open_board()?));
                self.0.lock().unwrap().insert(name, Device { board, ..device()?.clone() });
            }
            Call::SetOnline(is_online) => device()?.client.set_online(is_online)?,
            Call::Edit { edit, value } => {
                let mut update = Vec::new();
                board()?.edit(|transaction| {
                    edit.make(transaction, &value);
                    update = transaction.encode_update_v1();
                })?;
                return Ok(hex::encode(update).into());
            }
            Call::Flush => board()?.group().flush().await?,
            Call::Sync => board()?.sync().await?,
            Call::Show => {
                let (view, update) =
                    (board()?.read(|transaction| view(transaction))?, hex::encode(board()?.export()?));
                let Reading { snapshots, edits } = *device()?.reading.lock().unwrap();
                return Ok(json!({ "view": view, "update": update, "snapshots": snapshots, "edits": edits }));
            }
            Call::Close => {
                self.0.lock().unwrap().remove(&name);
                device()?.client.clone().close().await?;
            }
        }
        Ok(Value::Null)
    }
}

impl Device {
    async fn start(federation: &str) -> Result<Device> {
        let reading = Arc::new(Mutex::new(Reading::default()));
        let counts = reading.clone();
        let options = Options::from_file(federation)?.on_event(move |event| match event {
            Event::SnapshotMerged { .. } => counts.lock().unwrap().snapshots += 1,
            Event::Merged { edits, .. } => counts.lock().unwrap().edits += edits.ids().count() as u64,
            _ => {}
        });
        let client =
            Client::create(MemoryStorage::default(), options, Enrolment::NewUser(generate_recovery_key()))?;
        client.sync().await?;
        Ok(Device { client, board: None, reading })
    }
}

impl Edit {
    fn make(self, transaction: &mut TransactionMut, value: &str) {
        let (map, array) = (transaction.get_or_insert_map("map"), transaction.get_or_insert_array("array"));
        let text = transaction.get_or_insert_text("text");
        match self {
            Edit::Set(key) => _ = map.insert(transaction, key, value),
            Edit::Unset(key) => _ = map.remove(transaction, &key),
            Edit::Prepend => text.insert(transaction, 0, value),
            Edit::Append => text.push(transaction, value),
            Edit::AppendBold => {
                let (end, bold) = (text.len(transaction), Attrs::from([("bold".into(), Any::Bool(true))]));
                text.insert_with_attributes(transaction, end, value, bold);
            }
            Edit::Push => _ = array.push_back(transaction, value),
            Edit::Shift if array.len(transaction) > 0 => array.remove(transaction, 0),
            Edit::Shift => {}
        }
    }
}

/// What an app would see through `yrs`, as far as that can represent every board.
fn view(transaction: &impl ReadTxn) -> Value {
    let map = transaction.get_map("map");
    let mut keys: Vec<_> = map.iter().flat_map(|map| map.keys(transaction)).map(str::to_owned).collect();
    keys.sort();
    json!({
        "text": transaction.get_text("text").map(|text| text.get_string(transaction)).unwrap_or_default(),
        "keys": keys,
        "length": transaction.get_array("array").map_or(0, |array| array.len(transaction)),
    })
}
