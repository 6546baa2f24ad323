//! Adding and reading attachments in pieces, as an app's streams do.

use std::ops::Range;

use tessellate_device::Error;
use tessellate_wire::{BlobId, BoardId};

use crate::{Dev, World, ms};

impl World {
    pub fn attach_in_pieces(
        &mut self,
        device: Dev,
        board: BoardId,
        content: &[u8],
        piece_bytes: usize,
    ) -> Result<BlobId, Error> {
        let draft = self.act(device, |core| core.begin_attachment(board))?;
        for piece in content.chunks(piece_bytes) {
            self.act(device, |core| core.extend_attachment(board, draft, piece))?;
        }
        self.act(device, |core| core.finish_attachment(board, draft))
    }

    #[track_caller]
    pub fn read_range(
        &mut self,
        device: Dev,
        board: BoardId,
        blob: BlobId,
        range: Range<u64>,
    ) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::new();
        for _ in 0..60_000 {
            let rest = range.start + bytes.len() as u64..range.end;
            let Some(piece) = self.act(device, |core| core.read_attachment(board, blob, 0, rest))? else {
                self.run_for(ms(1));
                continue;
            };
            bytes.extend(piece.bytes);
            if piece.is_last {
                self.act(device, |core| core.stop_reading(board, blob, 0));
                return Ok(bytes);
            }
        }
        panic!("no progress: {device:?} cannot read {range:?} of the attachment {blob:?}")
    }
}
