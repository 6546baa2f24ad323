//! Sending a removed device again what it was sent while it was a member.
//!
//! A device shows an edit before its disk has it. After a power cut it reads that again, unless it has been removed
//! meanwhile. So the owner notes how far it has served a live reader that leaves, and that far the reader may still fetch.
//! Its peers note the same, since the reader may return to any of them.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::device::ToDevice;
use tessellate_wire::limits::{EDIT_MARK, MAX_BULK_PAGE_BYTES, MAX_PAGE_BYTES};
use tessellate_wire::link::Pace;
use tessellate_wire::log::{Head, Heads, LogId, head_of};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::record::Header;
use tessellate_wire::{BlobId, BoardId, DeviceId, Refusal, Topic};

use super::backfill::{Page, read_chunks, read_page};
use crate::epochs::{Access, Caller};
use crate::owner::Shared;
use crate::owner::timers::{LAST_SENT_KEPT_FOR, ON_DEVICES_DISK_AFTER};
use crate::rows::{Table, parse};
use crate::scheduler::LOOKUP_BYTES;

/// These pages wait in no queue, so a device gets only so many: at the relay that it has left, and at each other.
const PAGES: u32 = 32;
const PAGES_AT_PEERS: u32 = 8;
const READ_PER_TICK: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct LastSent {
    /// The positions in each log. What lies before them is hidden from newcomers, and who was one is forgotten with the
    /// removal.
    sent: Vec<(LogId, Range<u64>)>,
    /// The last one in which the device is known to have been a member.
    epoch: u64,
    pages_left: u32,
    until_s: u64,
}

/// A pass over the rows, which begins once a day.
#[derive(Default)]
pub struct Expiry {
    day: u64,
    next_id: Option<Vec<u8>>,
}

impl Expiry {
    pub fn tick(&mut self, store: &mut impl Store, unix_s: u64) {
        let day = unix_s / (LAST_SENT_KEPT_FOR.as_secs() / 7);
        if self.next_id.is_none() && std::mem::replace(&mut self.day, day) != day {
            self.next_id = Some(Vec::new());
        }
        let Some(from) = &self.next_id else { return };
        let rows = Table::LastSent.scan_from(store, from, READ_PER_TICK);
        let expired = rows.iter().filter(|(_, row)| parse::<LastSent>(row).until_s <= unix_s);
        expired.for_each(|(key, _)| store.delete(key));
        self.next_id = rows.last().map(|(key, _)| [&key[1..], &[0]].concat());
    }
}

impl<S: Store> Shared<S> {
    /// Must follow whatever takes away a live seat, before another record is stored.
    pub(in crate::owner) fn note_last_sent(&mut self) {
        while let Some((board, device, served_at)) = self.audiences.left.pop() {
            if self.cx.now() < served_at + ON_DEVICES_DISK_AFTER {
                let heads = self.topic(&Topic::Board(board)).heads();
                let ends: Vec<_> = heads.iter().map(|(log, head)| (*log, head.position)).collect();
                if self.store_last_sent(board, device, &ends, PAGES) {
                    let message = PeerMessage::LastSent { board, device, ends };
                    for relay in self.cx.id.relay.others() {
                        let peer = self.cx.federation.owner(relay, board.shard());
                        if self.cx.peers.round_trip(peer).is_some() {
                            // It must not come after the epoch that removes the device.
                            self.cx.send(peer, Lane::Control, &message);
                        }
                    }
                }
            }
        }
    }

    /// A peer's word counts only for records that this node holds while the device is a member.
    pub(in crate::owner) fn handle_last_sent(
        &mut self,
        board: BoardId,
        device: DeviceId,
        mut ends: Vec<(LogId, u64)>,
    ) {
        let topic = Topic::Board(board);
        if !self.cx.owns(board.shard()) || self.access(board.group, device) < Access::Read {
            return;
        }
        self.shorten(&topic, &mut ends);
        let earlier = Table::LastSent.get::<LastSent>(&self.store, &id(board, device));
        let pages = earlier.as_ref().map_or(0, |row| row.pages_left).max(PAGES_AT_PEERS);
        ends.extend(earlier.into_iter().flat_map(|row| row.sent).map(|(log, sent)| (log, sent.end)));
        let held = |(log, head): &(LogId, Head)| {
            let named = ends.iter().filter(|(named, _)| named == log).map(|(_, end)| *end).max()?;
            Some((*log, named.min(head.position)))
        };
        let ends: Vec<_> = self.topic(&topic).heads().iter().filter_map(held).collect();
        self.store_last_sent(board, device, &ends, pages);
    }

    /// Returns whether there was anything to note.
    fn store_last_sent(
        &mut self,
        board: BoardId,
        device: DeviceId,
        ends: &[(LogId, u64)],
        pages_left: u32,
    ) -> bool {
        let is_member = self.access(board.group, device) >= Access::Read;
        let starts = match is_member {
            true => self.trimmed_for(device, Topic::Board(board)),
            false => self.trimmed_since(u64::MAX, board),
        };
        let sent = ends.iter().map(|&(log, end)| (log, head_of(&starts, log).position..end));
        let row = LastSent {
            sent: sent.filter(|(_, positions)| !positions.is_empty()).collect(),
            epoch: self.group(board.group).epoch().unwrap_or(0).saturating_sub((!is_member).into()),
            pages_left,
            until_s: self.cx.clock.unix_s + LAST_SENT_KEPT_FOR.as_secs(),
        };
        if !row.sent.is_empty() {
            Table::LastSent.put(&mut self.store, &id(board, device), &row);
        }
        !row.sent.is_empty()
    }

    /// Takes over a keeper's row, unless the device has been here since.
    pub(in crate::owner) fn inherit_last_sent(&mut self, id: &[u8], row: &LastSent) {
        if Table::LastSent.get::<LastSent>(&self.store, id).is_none() {
            Table::LastSent.put(&mut self.store, id, row);
        }
    }

    /// Answers the fetch of a device that may not read the board, or else returns the refusal.
    pub(super) fn send_again(
        &mut self,
        caller: Caller,
        board: BoardId,
        cursor: Heads,
        max_bytes: u32,
        refusal: Refusal,
    ) -> Result<(), Refusal> {
        let (topic, row) = (Topic::Board(board), self.spend_page(caller, board, refusal)?);
        let (mut starts, mut ends) = (Heads::new(), Heads::new());
        for (log, Range { start, end }) in row.sent {
            starts.push((log, Head { position: start.max(head_of(&cursor, log).position), ..Head::START }));
            ends.push((log, Head { position: end, ..Head::START }));
        }
        let mut page = self.peek(&topic, |state, store| {
            let sent = |span: &LogSpan| LogSpan { head: head_of(&ends, span.log), ..*span };
            let logs: Vec<LogSpan> = state.logs.iter().map(sent).collect();
            read_page(store, &topic, &logs, &starts, max_bytes.min(MAX_PAGE_BYTES) as usize)
        });
        for run in &mut page.runs {
            let sent = head_of(&ends, run.log).position.saturating_sub(run.after.position);
            run.records = run.records.split_at(sent as usize).0;
        }
        self.send_page(caller, topic, page);
        Ok(())
    }

    /// The same for a large edit's content. Its id is a salted hash that only the edit's sealed record tells, so a device
    /// that names it has been sent that record and has its key.
    pub(super) fn send_blob_again(
        &mut self,
        caller: Caller,
        (board, blob): (BoardId, BlobId),
        mut cursor: Heads,
        refusal: Refusal,
    ) -> Result<(), Refusal> {
        let (topic, row) = (Topic::Blob(board, blob), self.spend_page(caller, board, refusal.clone())?);
        self.shorten(&topic, &mut cursor);
        let max_bytes = MAX_BULK_PAGE_BYTES as usize;
        let page =
            self.peek(&topic, |state, store| read_chunks(store, &topic, &state.logs, &cursor, max_bytes));
        let is_due = |header: Header| header.stream.0.starts_with(EDIT_MARK) && header.epoch <= row.epoch;
        let mut chunks = page.runs.iter().flat_map(|run| run.records.iter());
        if page.runs.is_empty() || !chunks.all(|chunk| Header::of(chunk).is_some_and(is_due)) {
            return Err(refusal);
        }
        drop(chunks);
        self.send_page(caller, topic, page);
        Ok(())
    }

    fn spend_page(&mut self, caller: Caller, board: BoardId, refusal: Refusal) -> Result<LastSent, Refusal> {
        let id = &id(board, caller.device);
        let is_open = |row: &LastSent| row.pages_left > 0 && self.cx.clock.unix_s < row.until_s;
        let mut row = Table::LastSent.get(&self.store, id).filter(is_open).ok_or(refusal)?;
        self.audiences.links.check_room(caller.session)?;
        row.pages_left -= 1;
        Table::LastSent.put(&mut self.store, id, &row);
        Ok(row)
    }

    fn send_page(&mut self, caller: Caller, topic: Topic, page: Page) {
        self.cx.scheduler.charge_unqueued(LOOKUP_BYTES + page.bytes);
        let page = ToDevice::Page { topic, runs: page.runs, more: page.more };
        self.audiences.links.reply(caller.session, Pace::Bulk, &page);
    }
}

pub fn id(board: BoardId, device: DeviceId) -> Vec<u8> {
    [&Topic::Board(board).key()[..], &device.0].concat()
}
