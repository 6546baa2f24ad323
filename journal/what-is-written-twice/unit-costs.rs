//! Nanoseconds for a record's three hashes, by hand and by `sha2`. Copy it to crates/wire/examples.

use std::hint::black_box;
use std::time::Instant;

use tessellate_wire::log::Head;
use tessellate_wire::merkle::Tree;
use tessellate_wire::record::Record;
use tessellate_wire::{GroupId, Hash, Topic};

/// The median of short samples in turn, which passes over those that were preempted.
fn compare<A, B>(name: &str, count: usize, by_hand: impl Fn() -> A, plain: impl Fn() -> B) {
    let time = |work: &dyn Fn()| {
        let start = Instant::now();
        (0..256 / count).for_each(|_| work());
        start.elapsed().as_nanos() / 256
    };
    let samples = (0..2000).map(|_| (time(&|| drop(black_box(by_hand()))), time(&|| drop(black_box(plain())))));
    let (mut by_hand, mut plain): (Vec<_>, Vec<_>) = samples.unzip();
    by_hand.sort();
    plain.sort();
    print!("{name} {} / {}; ", by_hand[1000], plain[1000]);
}

fn main() {
    let topic = Topic::Board(GroupId([1; 32]).first_board());
    for count in [2, 8, 256] {
        let (records, digests) = (black_box(vec![[7u8; 350]; count]), black_box(vec![Hash::ZERO; count]));
        let each = || records.iter().map(|record| (&topic, &record[..]));
        let chains = || digests.chunks(1).map(|digest| (Head::START, digest));
        let join = |pair: &[Hash]| Hash::of_parts(&[b"n", &pair[0].0, &pair[1].0]);
        compare("digest", count, || Record::digests(each()), || Vec::from_iter(each().map(|(t, r)| Record::digest(t, r))));
        compare("chain", count, || Head::ends_of(chains()), || Vec::from_iter(chains().map(|(h, d)| h.followed_by(d))));
        compare("tree", count, || Tree::new(digests.clone()), || Vec::from_iter(digests.windows(2).map(join)));
        println!("{count} at a time");
    }
}
