//! How an edit tells relays that it deletes content. It does so only while its group has an open link.
//!
//! An edit's body begins with a count. One that deletes has a needless last byte in that, which every release reads
//! as the same number and which the author's signature covers.

use crate::encode;
use crate::record::{Authored, Kind};

const GOES_ON: u8 = 0x80;

/// The start of an edit's body.
pub fn encode_count(count: u64, deletes: bool) -> Vec<u8> {
    let mut bytes = encode(&count);
    if deletes && let Some(last) = bytes.last_mut() {
        *last |= GOES_ON;
        bytes.push(0);
    }
    bytes
}

impl Authored<'_> {
    pub fn announces_deletion(&self) -> bool {
        let last = self.body.iter().position(|byte| byte & GOES_ON == 0);
        self.header.kind == Kind::Edit && last.is_some_and(|last| last > 0 && self.body[last] == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Header;
    use crate::{DeviceId, Signature, StreamId, codec, reader};

    #[test]
    fn both_decoders_read_the_same_count_either_way() {
        let (author, stream) = (DeviceId([1; 32]), StreamId([2; 8]));
        let header = Header { kind: Kind::Edit, epoch: 3, author, stream, sequence: 4 };
        for (count, deletes) in [1, 127, 128, 1 << 40].into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let body = &[encode_count(count, deletes), vec![0]].concat();
            assert_eq!(codec::decode_first(body), Ok((count, &[0][..])));
            assert_eq!(reader::take_from_bytes(body).ok(), Some((count, &[0][..])));
            let record = Authored { header, body, signature: Signature([0; 64]) };
            assert_eq!(record.announces_deletion(), deletes);
        }
    }
}
