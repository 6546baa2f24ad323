//! The size of each message on a keystroke's path, and the time to write and to read it.
//!
//! `cargo bench -p tessellate-wire --bench codec`

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_wire::codec::{encode_into, messages};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::link::{Down, LinkFrame, Pace, Up};
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::peer::{Batch, BatchEntry, PeerMessage, RemovalMark};
use tessellate_wire::receipt::{SavedProof, Stored, Taken};
use tessellate_wire::shorthand::Short;
use tessellate_wire::{
    DeviceId, GroupId, Hash, RelayId, RelaySet, RelaySigned, Signature, Topic, UserId, encode, merkle,
};

/// Edits in a batch, or in a frame between a gateway and an owner.
const TOGETHER: usize = 50;
const RECORD: [u8; 166] = [7; 166];

fn main() {
    let (topic, log) = (Topic::of_group(GroupId([1; 32])), LogId { relay: RelayId::ALL[0], run: 1 });
    let request = Request::Submit { topic, records: Records::one(&RECORD), resend: false, frees: None };
    let (session, device, user) = (1 << 20, DeviceId([2; 32]), UserId([3; 32]));
    let up = Up::Request { session, device, user, request: request.clone() };
    let next = ToDevice::Short(Short::Next { name: [1; 8], thread: 0, rest: Bytes::from(&RECORD[45..]) });
    let own = ToDevice::Short(Short::Own { name: [1; 8], thread: 0, digest: Hash::ZERO });
    let (message, for_author) = (encode(&next).into(), Some(encode(&own).into()));
    let down = Down::FanOut { topic, pace: Pace::Soon, author: Some(session), message, for_author };
    let run = Run { log, after: Head { position: 1000, hash: Hash::ZERO }, records: Records::one(&RECORD) };
    let entry =
        BatchEntry { topic, run, builds_on: [(log, 9)].into_iter().collect(), revoked: RemovalMark::NONE };
    let taken = signed(Taken { root: Hash::ZERO, except: Vec::new() });
    let batch = Batch {
        is_outline: false,
        entries: vec![entry; TOGETHER],
        taken,
        hurried: RelaySet::default(),
        excused: RelaySet::default(),
    };
    let receipt = signed(Stored { root: Hash::ZERO, except: Vec::new(), stale: Vec::new() });
    let records = merkle::Tree::new(vec![Hash::ZERO; TOGETHER]).prove(&[0]);
    let saved = ToDevice::Saved(SavedProof { records, receipts: vec![receipt.clone(); 2] });

    println!("{:16} {:>8} {:>10} {:>10}", "for each edit", "bytes", "write, ns", "read, ns");
    measure("Submit", &ToRelay::Request(request), 1);
    measure("Up", &PeerMessage::Up(link_frame(up)), TOGETHER);
    measure("Batch", &PeerMessage::Batch(batch.into()), TOGETHER);
    measure("Receipt", &PeerMessage::Receipt(receipt), TOGETHER);
    measure("Down", &PeerMessage::Down(link_frame(down)), TOGETHER);
    measure("Short::Next", &next, 1);
    measure("Short::Own", &own, 1);
    measure("Saved", &saved, 1);
}

fn link_frame<T: Clone>(message: T) -> LinkFrame<T> {
    LinkFrame { link: u64::MAX, sequence: 1000, messages: vec![message; TOGETHER] }
}

fn signed<T>(statement: T) -> RelaySigned<T> {
    RelaySigned { statement, relay: RelayId::ALL[0], key: 0, signature: Signature([4; 64]) }
}

fn measure<T: Serialize + DeserializeOwned>(name: &str, message: &T, edits: usize) {
    let (frame, mut buffer) = (encode(message), Vec::new());
    let write = least_ns(|| {
        buffer.clear();
        encode_into(black_box(message), black_box(&mut buffer));
    });
    let read = least_ns(|| messages::<T>(black_box(&frame)).for_each(|one| drop(black_box(one.unwrap()))));
    let [bytes, write, read] = [frame.len() as f64, write, read].map(|total| total / edits as f64);
    println!("{name:16} {bytes:8.2} {write:10.1} {read:10.1}");
}

/// The best of many short rounds, which other programs disturb least.
fn least_ns(mut work: impl FnMut()) -> f64 {
    const CALLS: u32 = 200;
    let round = |_| {
        let start = Instant::now();
        (0..CALLS).for_each(|_| work());
        start.elapsed().as_nanos() as f64 / f64::from(CALLS)
    };
    (0..500).map(round).fold(f64::MAX, f64::min)
}
