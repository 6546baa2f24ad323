//! The operators' commands.

use std::path::Path;

use serde_json::Value;

use super::{Outcome, PATIENCE, Relays, tessellate};

/// Runs `tessellate operator` in a folder. `line` is split at spaces.
pub fn operator(folder: &Path, line: &str) -> Outcome {
    Outcome::of(tessellate().current_dir(folder).arg("operator").args(line.split(' ')))
}

#[track_caller]
pub fn status_once_safe(relays: &Relays, node: usize) -> Value {
    let line = format!("status --config node.toml --json --wait {}", PATIENCE.as_secs());
    serde_json::from_str(&operator(&relays.node(node).dir, &line).expect(0)).unwrap()
}
