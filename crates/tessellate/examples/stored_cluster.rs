//! Lays out the fixtures' cluster in a folder, for the npm package's tests.

#[path = "../tests/end_to_end/harness/stored_cluster.rs"]
mod stored_cluster;

fn main() {
    let dir = std::env::args().nth(1).expect("the first argument is a folder");
    stored_cluster::lay_out_stored_cluster(dir.as_ref());
}
