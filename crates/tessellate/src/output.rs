//! Results on standard output, and notes on standard error.

use std::fmt::Display;
use std::fs::OpenOptions;
use std::io::{BufWriter, ErrorKind, Read, Write};
use std::path::Path;

use anyhow::Context;
use serde_json::Value;

use crate::pipes::Stdout;

#[derive(clap::Args, Clone, Copy)]
pub struct Format {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

impl Format {
    /// Prints an array of objects, or else one line of tab-separated `columns` for each.
    pub fn table(self, columns: &[&str], rows: impl IntoIterator<Item = Value>) -> anyhow::Result<()> {
        lines(self.table_lines(columns, rows))
    }

    pub fn table_lines(self, columns: &[&str], rows: impl IntoIterator<Item = Value>) -> Vec<String> {
        if self.json {
            return vec![Value::from_iter(rows).to_string()];
        }
        let cells = |row: Value| columns.iter().map(|column| cell(&row[column])).collect::<Vec<_>>();
        rows.into_iter().map(|row| cells(row).join("\t")).collect()
    }
}

/// Unlike `println!`, it survives a closed pipe.
pub fn line(text: impl Display) -> anyhow::Result<()> {
    lines([text])
}

pub fn lines(texts: impl IntoIterator<Item = impl Display>) -> anyhow::Result<()> {
    let mut output = BufWriter::new(Stdout);
    texts.into_iter().try_for_each(|text| writeln!(output, "{text}"))?;
    Ok(output.flush()?)
}

/// A step of a long job, which goes on even if nobody reads of it.
pub fn progress(text: impl Display) {
    _ = line(text);
}

/// A note that cannot be written is dropped, so that it changes neither what a command does nor its exit code.
pub fn note(text: impl Display) {
    _ = writeln!(std::io::stderr(), "{text}");
}

/// To a file, or else to standard output.
pub fn bytes(content: &[u8], file: Option<&Path>) -> anyhow::Result<()> {
    copy(content, file)
}

pub fn copy(mut content: impl Read, file: Option<&Path>) -> anyhow::Result<()> {
    match file {
        Some(path) => write_file(path, content).with_context(|| format!("cannot write {}", path.display())),
        None => Ok(std::io::copy(&mut content, &mut Stdout).and_then(|_| Stdout.flush())?),
    }
}

/// Replaces a file in one step where that is possible, so that a failure leaves the earlier one whole.
fn write_file(path: &Path, mut content: impl Read) -> anyhow::Result<()> {
    // These name a file that the caller has open, and would go on reading.
    let is_handle =
        ["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc"].iter().any(|name| path.starts_with(name));
    if path.is_file() && !is_handle {
        OpenOptions::new().write(true).open(path)?;
        let allows_no_draft = |error: &anyhow::Error| {
            let kind = error.downcast_ref().map(std::io::Error::kind);
            matches!(
                kind,
                Some(ErrorKind::PermissionDenied | ErrorKind::InvalidFilename | ErrorKind::ResourceBusy)
            )
        };
        match tessellate_node::files::replace_from(path, &mut content) {
            Err(error) if allows_no_draft(&error) => {}
            replaced => return replaced,
        }
    }
    Ok(std::io::copy(&mut content, &mut std::fs::File::create(path)?).map(drop)?)
}

pub fn cell(value: &Value) -> String {
    match value {
        Value::String(text) => printable(text),
        other => printable(&other.to_string()),
    }
}

/// Other users' text must not drive the terminal.
pub fn printable(text: &str) -> String {
    let mut printable = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() {
            printable.extend(character.escape_default());
        } else {
            printable.push(character);
        }
    }
    printable
}

/// The name of a role or a status.
pub fn name(variant: impl std::fmt::Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

/// Whether writing there would lose something. A script may name an empty file that it has just made.
pub fn has_content(file: &Path) -> bool {
    file.metadata().is_ok_and(|file| file.is_file() && file.len() > 0)
}
