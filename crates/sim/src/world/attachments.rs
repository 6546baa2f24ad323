//! Adding and reading attachments in pieces, as an app's streams do.

use std::ops::Range;
use std::time::Duration;

use tessellate_device::Error;
use tessellate_device::membership::{Asked, Change, Role};
use tessellate_wire::{BlobId, BoardId};

use super::PATIENCE;
use super::sockets::Direction;
use crate::{Dev, World, ms};

/// Packets' headers take 6% of a line. The rest is for round trips between pages, and the device's other traffic.
const TRANSFER_OVERHEAD: f64 = 1.25;
/// For a move to another relay, which takes an unfinished chunk with it.
const PATIENCE_BESIDE_TRANSFER: Duration = Duration::from_secs(15);

pub(super) struct Attached {
    device: Dev,
    board: BoardId,
    blob: BlobId,
    bytes: usize,
}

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
        let blob = self.act(device, |core| core.finish_attachment(board, draft))?;
        self.attached.push(Attached { device, board, blob, bytes: content.len() });
        Ok(blob)
    }

    /// What has yet to cross of each attachment whose author has asked to give up writing, which waits for it.
    pub(super) fn awaited_uploads(&self) -> impl Iterator<Item = (Dev, BoardId, BlobId, usize)> {
        let running = self.attached.iter().filter(|attached| self.is_running(attached.device));
        running.filter_map(|&Attached { device, board, blob, bytes }| {
            let ends_writing = |asked: &Asked| match asked {
                Asked::Change(Change::Leave) => true,
                Asked::Change(Change::Remove { user } | Change::SetRole { user, role: Role::Viewer }) => {
                    *user == self.user(device)
                }
                _ => false,
            };
            let core = self.device(device);
            core.membership().changes().find(|it| {
                it.group == Some(board.group) && it.outcome.is_none() && ends_writing(&it.asked)
            })?;
            Some((
                device,
                board,
                blob,
                (bytes as f64 * TRANSFER_OVERHEAD * (1.0 - core.saved_share(board, blob)?)) as usize,
            ))
        })
    }

    #[track_caller]
    pub fn read_range(
        &mut self,
        device: Dev,
        board: BoardId,
        blob: BlobId,
        range: Range<u64>,
    ) -> Result<Vec<u8>, Error> {
        self.read_range_within(PATIENCE, device, board, blob, range)
    }

    #[track_caller]
    pub(crate) fn read_range_within(
        &mut self,
        limit: Duration,
        device: Dev,
        board: BoardId,
        blob: BlobId,
        range: Range<u64>,
    ) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::new();
        for _ in 0..limit.as_millis() {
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

    pub(crate) fn patience_for_upload(&self, device: Dev, bytes: usize) -> Duration {
        self.patience_for_transfer(device, Direction::Up, bytes)
    }

    pub(crate) fn patience_for_download(&self, device: Dev, bytes: usize) -> Duration {
        self.patience_for_transfer(device, Direction::Down, bytes)
    }

    /// The usual minute, unless the device's line cannot carry the bytes in that.
    fn patience_for_transfer(&self, device: Dev, direction: Direction, bytes: usize) -> Duration {
        let needed = self.handsets[device.0].line.time_for(direction, bytes).mul_f64(TRANSFER_OVERHEAD);
        PATIENCE.max(needed + PATIENCE_BESIDE_TRANSFER)
    }
}
