use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use tessellate_wire::{Hash, RelayId};

use super::*;
use crate::timers::NAMES_LAST;

const PEER: NodeId = NodeId { relay: RelayId::ALL[0], number: 0 };

/// Like a batch, with a hash that never comes again behind each id.
fn frame(ids: impl IntoIterator<Item = u32>, salt: usize) -> Bytes {
    let entries = ids.into_iter().map(|id| (Hash::of("id", &id), id, Hash::of("head", &(id, salt))));
    codec::encode(&PeerMessage::Unknown(codec::encode(&(99u8, Vec::from_iter(entries))).into())).into()
}

/// Returns the frame's size on its way, and what arrives.
fn pass(from: &mut Abridging, to: &mut Abridging, frame: &Bytes, now: Instant) -> (usize, Bytes) {
    let sent = from.abridge(PEER, Features::BRIEF, frame.clone(), now);
    (sent.len(), Bytes::copy_from_slice(to.expand(PEER, &sent)))
}

/// Returns how many bytes the third such frame is spared.
fn teach(near: &mut Abridging, far: &mut Abridging, ids: std::ops::Range<u32>, now: Instant) -> isize {
    let spared = (0..3).map(|salt| {
        let frame = frame(ids.clone(), salt);
        let (bytes, arrived) = pass(near, far, &frame, now);
        assert_eq!(arrived, frame);
        pass(far, near, &Bytes::new(), now);
        frame.len() as isize - bytes as isize
    });
    Vec::from_iter(spared)[2]
}

#[test]
fn an_id_takes_four_bytes_from_its_third_time_on() {
    let (mut near, mut far) = Default::default();
    assert!(teach(&mut near, &mut far, 0..100, Instant::now()) > 95 * 29);
}

#[test]
fn a_peer_without_the_feature_gets_plain_frames_and_its_own_pass() {
    let (mut near, plain) = (Abridging::default(), frame(0..3, 0));
    assert_eq!(near.abridge(PEER, Features::BRIDGING, plain.clone(), Instant::now()), plain);
    assert_eq!(near.expand(PEER, &plain), plain);
}

#[test]
fn a_restarted_reader_loses_frames_only_until_it_has_said_so() {
    let ((mut near, mut far), now) = (Default::default(), Instant::now());
    teach(&mut near, &mut far, 0..10, now);
    far = Abridging::default();
    assert!(pass(&mut near, &mut far, &frame(0..10, 9), now).1.is_empty());
    let (_, complaint) = far.poll_complaint().unwrap();
    assert!(near.expand(PEER, &complaint).is_empty() && near.poll_complaint().is_none());
    assert!(teach(&mut near, &mut far, 0..10, now) > 200);
}

#[test]
fn a_full_edition_gives_way_and_its_late_frames_are_still_read() {
    let ((mut near, mut far), now) = (Default::default(), Instant::now());
    for first in (0..2 * NAMES as u32).step_by(200) {
        teach(&mut near, &mut far, first..first + 200, now);
    }
    assert!(teach(&mut near, &mut far, 100_000..100_100, now) < 0, "there is no room");
    let late = near.abridge(PEER, Features::BRIEF, frame(0..100, 9), now);
    assert!(teach(&mut near, &mut far, 100_000..100_100, now + NAMES_LAST) > 2_500);
    assert!(late.len() + 2_500 < frame(0..100, 9).len());
    assert_eq!(far.expand(PEER, &late), frame(0..100, 9));
}

proptest! {
    /// Frames go either way, wait in any order, and are lost or repeated. Ends restart.
    #[test]
    fn a_frame_arrives_as_it_was_sent_or_not_at_all(
        steps in vec((0..2usize, vec(0..12u32, 0..6), vec(prop_oneof![Just(32), 0..3u8], 0..90), any::<usize>(), 0..60u8), 1..300),
    ) {
        let (mut ends, mut now): ([Abridging; 2], _) = (Default::default(), Instant::now());
        let (mut on_the_way, mut has_restarted) = (Vec::new(), false);
        for (salt, (from, ids, noise, pick, luck)) in steps.into_iter().enumerate() {
            now += Duration::from_secs(1);
            let plain = Bytes::from([&frame(ids, salt)[..], &noise].concat());
            on_the_way.push((1 - from, ends[from].abridge(PEER, Features::BRIEF, plain.clone(), now), plain));
            on_the_way.extend(ends[from].poll_complaint().map(|(_, frame)| (1 - from, frame, Bytes::new())));
            let (to, sent, plain) = on_the_way.remove(pick % on_the_way.len());
            match luck {
                0 => (ends[to], has_restarted) = (Abridging::default(), true),
                1..5 => continue,
                5..15 => on_the_way.push((to, sent.clone(), plain.clone())),
                _ => {}
            }
            let arrived = ends[to].expand(PEER, &sent);
            prop_assert!(arrived == plain || has_restarted && arrived.is_empty());
        }
    }

    #[test]
    fn a_damaged_frame_stays_small(damage in vec((any::<usize>(), any::<u8>()), 1..4)) {
        let ((mut near, mut far), now) = (Default::default(), Instant::now());
        teach(&mut near, &mut far, 0..20, now);
        let mut sent = near.abridge(PEER, Features::BRIEF, frame(10..30, 9), now).to_vec();
        let length = sent.len();
        damage.into_iter().for_each(|(at, byte)| sent[at % length] = byte);
        prop_assert!(far.expand(PEER, &sent).len() <= 2 * MAX_FRAME_BYTES);
    }
}
