//! What stands for a record in a batch that asks only for receipts: its header, if it has one, and its digest.

use crate::peer::Batch;
use crate::record::{AUTHORED, Header};
use crate::{Hash, encode};

pub fn of(record: &[u8], digest: &Hash) -> Vec<u8> {
    let mut outline = Header::of(record).map(|header| encode(&(AUTHORED, header))).unwrap_or_default();
    outline.extend(digest.0);
    outline
}

pub fn digest_in(outline: &[u8]) -> Option<Hash> {
    outline.last_chunk().copied().map(Hash)
}

impl Batch {
    /// `digests` are those of its records.
    #[must_use]
    pub fn into_outline(mut self, digests: &[Hash]) -> Batch {
        let mut digests = digests.iter();
        for entry in &mut self.entries {
            entry.run.records = entry
                .run
                .records
                .iter()
                .zip(&mut digests)
                .map(|(record, digest)| of(record, digest))
                .collect();
        }
        Batch { is_outline: true, ..self }
    }
}
