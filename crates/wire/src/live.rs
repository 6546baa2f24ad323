//! Reading edits and cursors, which are nearly all that a node is sent, into [pooled](Pool) buffers.
//!
//! The result is always that of [`decode_first`], which reads every other message.

use crate::Malformed;
use crate::buffers::Pool;
use crate::codec::{Fields, decode_first};
use crate::device::{Request, ToRelay};
use crate::log::Records;
use crate::peer::{PeerMessage, PresenceMessage};

/// The places of a message's variant and of the one inside it.
type Variants = (u32, u32);

const SUBMIT: Variants = (3, 0);
const PRESENCE: Variants = (3, 5);
const PEERS_PRESENCE: Variants = (10, 0);

/// The frame's first message, and the rest.
#[inline]
pub fn from_device<'a>(frame: &'a [u8], pool: &mut Pool) -> Result<(ToRelay, &'a [u8]), Malformed> {
    let mut read = || {
        let (variants, mut fields, rest) = open(frame)?;
        let request = match variants {
            SUBMIT => {
                let (topic, records, resend, frees) = fields.value()?;
                Request::Submit { topic, records: Records(pool.copy(records)), resend, frees }
            }
            PRESENCE => {
                let (board, record, waited_ms) = fields.value()?;
                Request::Presence { board, record: pool.copy(record), waited_ms }
            }
            _ => return None,
        };
        Some((ToRelay::Request(request), rest))
    };
    read().map_or_else(|| decode_first(frame), Ok)
}

#[inline]
pub fn from_peer<'a>(frame: &'a [u8], pool: &mut Pool) -> Result<(PeerMessage, &'a [u8]), Malformed> {
    let mut read = || {
        let (PEERS_PRESENCE, mut fields, rest) = open(frame)? else { return None };
        let (board, record, waited_ms, revoked, expects_viewers, viewers_elsewhere) = fields.value()?;
        let record = pool.copy(record);
        let state =
            PresenceMessage::State { board, record, waited_ms, revoked, expects_viewers, viewers_elsewhere };
        Some((PeerMessage::Presence(state), rest))
    };
    read().map_or_else(|| decode_first(frame), Ok)
}

#[inline]
fn open(frame: &[u8]) -> Option<(Variants, Fields<'_>, &[u8])> {
    let mut frame = Fields(frame);
    let mut body = Fields(frame.bytes()?);
    Some((body.value()?, body, frame.0))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::device::Freeing;
    use crate::peer::RemovalMark;
    use crate::{GroupId, Topic, encode};

    fn frames(record: Vec<u8>) -> [Vec<u8>; 3] {
        let (board, record) = (GroupId([7; 32]).first_board(), bytes::Bytes::from(record));
        let frees = Some(Freeing { backlog_bytes: 300, is_urgent: true });
        let submit = Request::Submit {
            topic: Topic::Board(board),
            records: Records(record.clone()),
            resend: true,
            frees,
        };
        let presence = Request::Presence { board, record: record.clone(), waited_ms: 9 };
        let state = PresenceMessage::State {
            board,
            record,
            waited_ms: 9,
            revoked: RemovalMark(4),
            expects_viewers: true,
            viewers_elsewhere: 3,
        };
        [
            encode(&ToRelay::Request(submit)),
            encode(&ToRelay::Request(presence)),
            encode(&PeerMessage::Presence(state)),
        ]
    }

    #[test]
    fn edits_and_cursors_are_known_by_their_variants() {
        assert_eq!(frames(vec![1]).map(|frame| open(&frame).unwrap().0), [SUBMIT, PRESENCE, PEERS_PRESENCE]);
    }

    proptest! {
        #[test]
        fn messages_are_read_as_the_codec_reads_them(
            record in vec(any::<u8>(), 0..150),
            damage in vec((any::<usize>(), prop_oneof![0..12u8, any::<u8>()]), 0..3),
        ) {
            let pool = &mut Pool::default();
            for frame in frames(record) {
                let mut frame = frame.repeat(2);
                let length = frame.len() / 2;
                damage.iter().for_each(|(at, byte)| frame[at % length] = *byte);
                prop_assert_eq!(from_device(&frame, pool), decode_first(&frame));
                prop_assert_eq!(from_peer(&frame, pool), decode_first(&frame));
            }
        }
    }
}
