//! The cluster whose disks the fixtures hold.

use std::path::Path;

use tessellate_node::cluster::{Cluster, Layout};

/// Gives the relays the same keys in every run, on whichever ports are free.
const SEED: [u8; 32] = *b"keys of the stored test clusters";

pub fn lay_out_stored_cluster(dir: &Path) -> Cluster {
    let mut layout = Layout { seed: SEED, ..Layout::local(1).unwrap() };
    (layout.limits.snapshot_after_records, layout.limits.trim_grace_s) = (20, 0);
    layout.limits.keep_trimmed_s = 0;
    layout.create(dir).unwrap()
}
