//! A busy origin needs only its two nearest peers' signatures. Relays 3 and 4 are far from relay 0.

use std::collections::BTreeSet;

use tessellate_wire::Hash;
use tessellate_wire::crypto::usage::signatures_of_this_thread;
use tessellate_wire::device::{Interest, Request};

use crate::rig::{Rig, keys, node};

fn busy_origin() -> (Rig, usize) {
    let mut rig = crate::rig([1; 5]);
    rig.far = vec![node(3, 0), node(4, 0)];
    let writer = rig.connect(node(0, 0), 1);
    rig.run_ms(10_000);
    submit(&mut rig, writer, 1);
    rig.run_ms(1_000);
    (rig, writer)
}

fn submit(rig: &mut Rig, writer: usize, records: usize) -> BTreeSet<Hash> {
    (0..records).map(|_| rig.submit(writer, keys(1), 50, false)).collect()
}

#[test]
fn the_far_peers_store_a_large_batch_without_checking_or_making_a_signature() {
    let (mut rig, writer) = busy_origin();
    let [small, large] = [2, 20].map(|records| {
        let written = submit(&mut rig, writer, records);
        let before = signatures_of_this_thread();
        rig.run_ms(2_000);
        let after = signatures_of_this_thread();
        assert!(rig.saved(writer, 3).is_superset(&written) && rig.stored(4, keys(1)).is_superset(&written));
        (after.0 - before.0, after.1 - before.1)
    });
    assert_eq!((small, large), ((6, 5), (4, 3)));
}

#[test]
fn they_sign_after_all_when_the_near_ones_die_unnoticed() {
    for dead in [&[1][..], &[1, 2]] {
        let (mut rig, writer) = busy_origin();
        dead.iter().for_each(|relay| drop(rig.kill(node(*relay, 0))));
        let written = submit(&mut rig, writer, 20);
        rig.run_ms(750);
        // A third receipt waits for company.
        rig.request(writer, Request::Subscribe { topic: keys(1), interest: Interest::Live, opening: None });
        rig.run_ms(50);
        assert!(rig.saved(writer, 3).is_superset(&written), "without {dead:?}");
    }
}
