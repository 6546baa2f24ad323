//! A downloaded large edit's chunks as their sender signed them, which is the only form that a viewer may hand in.
//!
//! The data is stored anyway, so only what lay around it is kept.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_group::SealStamp;
use tessellate_wire::limits::EDIT_MARK;
use tessellate_wire::record::{Authored, Header, Record};
use tessellate_wire::{Signature, Topic, encode};

use crate::context::{Context, Core};
use crate::rows::{Rows, Table};
use crate::sealing::{body_again, parse_authored, stamp_of};
use crate::{Store, blob};

#[derive(Serialize, Deserialize)]
struct Envelope {
    header: Header,
    /// The plaintext before the data.
    path: Bytes,
    stamp: SealStamp,
    signature: Signature,
}

pub(crate) fn keep<S: Store>(rows: &mut Rows<S>, topic: Topic, record: &[u8], path: &[u8]) {
    if let Some((Authored { header, signature, .. }, stamp)) = parse_authored(record).zip(stamp_of(record))
        && header.stream.0.starts_with(EDIT_MARK)
    {
        let envelope = Envelope { header, path: Bytes::copy_from_slice(path), stamp, signature };
        rows.put(Table::Kept.numbered(topic, header.sequence), &envelope);
    }
}

/// If not, the blob's board is attended to once they are.
pub(crate) fn are_at_hand<S: Store>(context: &mut Context<S>, topic: Topic) -> bool {
    let is_ready =
        [Table::Chunk, Table::Kept].map(|table| context.rows.is_at_hand(&table.of_topic(topic))) == [true; 2];
    context.awaiting_rows.extend(topic.board().filter(|_| !is_ready).map(Topic::Board));
    is_ready
}

/// All the records of a stored blob, whose chunks must be at hand.
pub(crate) fn restore<S: Store>(core: &mut Core<S>, topic: Topic) -> Option<Vec<Bytes>> {
    let (count, _) = blob::name_of(&core.context.rows, topic)?;
    let restore = |index| {
        let Envelope { header, path, stamp, signature } =
            core.context.rows.get(&Table::Kept.numbered(topic, index))?;
        let data = core.context.rows.get_bytes(&Table::Chunk.numbered(topic, index))?;
        let key = core.content_key(topic.group()?, header.epoch)?;
        let body = &body_again(&topic, header, count, &[path, data].concat(), &key, stamp)?;
        Some(encode(&Record::Authored(Authored { header, body, signature })).into())
    };
    (0..count).map(restore).collect()
}
