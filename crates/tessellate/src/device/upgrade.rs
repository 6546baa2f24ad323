//! Converting the home of release 0.5 or earlier, which kept its postponed edits in a file beside the store.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::Context;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tessellate_sdk::{BoardId, Client, Condition, DeviceId, Postponed};
use tessellate_wire::Hash;

use super::keys::key_edit;

const FILE: &str = "postponed.json";

#[derive(Deserialize)]
struct Entry {
    group: BoardId,
    edit: Edit,
    #[serde(default)]
    ids: Vec<String>,
    /// The edit has been made.
    contest: Option<IgnoredAny>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Edit {
    Set { key: String, value: String },
    Unset { key: String },
}

/// Call it before anything else edits, so that it can be repeated after a crash.
pub async fn convert(home: &Path, client: &Client) -> anyhow::Result<()> {
    let edits = unconverted_edits(home, Some(client.device()))?;
    if !home.join(FILE).exists() {
        return Ok(());
    }
    edits.into_iter().try_for_each(|(id, edit)| client.postpone(id, edit))?;
    client.stored().await?;
    tessellate_node::files::remove(&home.join(FILE))
}

/// `device` is `None` if the store does not open.
pub fn unconverted_edits(home: &Path, device: Option<DeviceId>) -> anyhow::Result<Vec<(BoardId, Postponed)>> {
    let path = home.join(FILE);
    let entries = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
    };
    let entries: Vec<Entry> = entries.with_context(|| format!("cannot read {}", path.display()))?;
    let converted = entries.into_iter().filter(|entry| entry.contest.is_none()).map(
        |Entry { group, edit, mut ids, .. }| {
            // Release 0.4 gave no ids, and every copy of the home must come to the same one.
            if ids.is_empty() {
                ids.push(Hash::of("tessellate postponed edit", &(device, &edit)).to_string());
            }
            let edit = match edit {
                Edit::Set { key, value } => key_edit(key, Some(value)),
                Edit::Unset { key } => key_edit(key, None),
            };
            (group, Postponed { edit, ids, condition: Condition::Always })
        },
    );
    Ok(converted.collect())
}
