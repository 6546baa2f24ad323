use std::panic::{AssertUnwindSafe, catch_unwind};

use tessellate_wire::{GroupId, Hash, RelayId};

use super::*;

const TOPIC: Topic = Topic::of_group(GroupId([1; 32]));

fn log(run: u64) -> LogId {
    LogId { relay: RelayId::ALL[0], run }
}

fn head(position: u64, hash: u8) -> Head {
    Head { position, hash: Hash([hash; 32]) }
}

fn append(run: u64, after: Head, head: Head) -> Change<'static> {
    Change::Append { topic: TOPIC, log: log(run), after, head, records: b"\x01x" }
}

fn flushed_heads(tail: &Tail) -> Vec<Head> {
    let mut heads = Vec::new();
    let flushed = tail.try_for_each_topic(|_, changes| {
        heads.extend(changes.logs.iter().map(|log| log.head));
        Ok::<(), ()>(())
    });
    flushed.map(|()| heads).unwrap()
}

#[test]
fn an_append_that_does_not_continue_its_log_is_in_no_commit() {
    let mut tail = Tail::default();
    tail.record(append(1, Head::START, head(1, 1)));
    tail.commit();
    for wrong in [append(1, Head::START, head(1, 2)), append(2, head(u64::MAX, 1), head(u64::MAX, 2))] {
        assert!(catch_unwind(AssertUnwindSafe(|| tail.record(wrong))).is_err(), "it was taken");
    }
    assert_eq!(tail.commit(), None);
}

#[test]
fn a_log_that_holds_such_appends_replays_without_them() {
    let changes = [
        append(1, Head::START, head(1, 1)),
        append(2, head(u64::MAX, 7), head(u64::MAX, 8)),
        append(2, head(u64::MAX, 7), head(u64::MAX, 9)),
        append(1, Head::START, head(1, 2)),
        Change::Put(b"key", b"row"),
        append(1, head(1, 1), head(2, 3)),
    ];
    let mut tail = Tail::default();
    tail.replay(changes.iter().flat_map(codec::encode).collect()).unwrap();
    assert_eq!((flushed_heads(&tail), tail.rows.len()), (vec![head(2, 3)], 1));
}

#[test]
fn a_frame_of_over_4_gib_replays() {
    const RECORD_BYTES: usize = 3 << 30;
    // Its zeros are never touched, and so take no memory.
    let (mut frame, mut end) = (vec![0; 2 * RECORD_BYTES + 1024], 0);
    for (position, bytes) in [(0, RECORD_BYTES), (1, RECORD_BYTES), (2, 0)] {
        let (after, head) = (head(position, 0), head(position + 1, 0));
        let mut start =
            codec::encode(&Change::Append { topic: TOPIC, log: log(1), after, head, records: b"" });
        start.pop();
        codec::encode_into(&bytes, &mut start);
        frame[end..][..start.len()].copy_from_slice(&start);
        end += start.len() + bytes;
    }
    let mut tail = Tail::default();
    tail.replay(Bytes::from(frame).slice(..end)).unwrap();
    assert_eq!(flushed_heads(&tail), [head(3, 0)]);
}
