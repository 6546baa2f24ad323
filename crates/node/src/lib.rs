//! Runs the relay core on real sockets and disks.

pub mod cluster;
pub mod config;
pub mod files;
pub mod report;

pub use config::NodeFile;
pub use report::Report;

/// Runs a node until it is told to stop.
pub fn run(config: &std::path::Path) -> anyhow::Result<()> {
    NodeFile::load(config)?;
    anyhow::bail!("the event loop is not written yet")
}
