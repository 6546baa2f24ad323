//! Sending a removed device again what it was sent while it was a member.
//!
//! A device shows an edit before its disk has it. After a power cut it reads that again, unless it has been removed
//! meanwhile. So the owner notes how far it has served a live reader that leaves, and that far the reader may still fetch.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::device::ToDevice;
use tessellate_wire::limits::max_page_bytes;
use tessellate_wire::link::Pace;
use tessellate_wire::log::{Head, Heads, LogId, head_of};
use tessellate_wire::{BoardId, DeviceId, Refusal, Topic};

use super::backfill::read_page;
use crate::epochs::Caller;
use crate::owner::Shared;
use crate::owner::timers::{LAST_SENT_KEPT_FOR, ON_DEVICES_DISK_AFTER};
use crate::rows::{Table, parse};
use crate::scheduler::LOOKUP_BYTES;

/// These pages wait in no queue, so a device gets only so many.
const PAGES: u32 = 64;
const READ_PER_TICK: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct LastSent {
    /// The positions in each log. What lies before them is hidden from newcomers, and who was one is forgotten with the
    /// removal.
    sent: Vec<(LogId, Range<u64>)>,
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
                let (starts, heads) =
                    (self.trimmed_since(u64::MAX, board), self.topic(&Topic::Board(board)).heads());
                let sent =
                    heads.iter().map(|&(log, head)| (log, head_of(&starts, log).position..head.position));
                let row = LastSent {
                    sent: sent.filter(|(_, positions)| !positions.is_empty()).collect(),
                    pages_left: PAGES,
                    until_s: self.cx.clock.unix_s + LAST_SENT_KEPT_FOR.as_secs(),
                };
                if !row.sent.is_empty() {
                    Table::LastSent.put(&mut self.store, &id(board, device), &row);
                }
            }
        }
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
        let (topic, id) = (Topic::Board(board), &id(board, caller.device));
        let is_open = |row: &LastSent| row.pages_left > 0 && self.cx.clock.unix_s < row.until_s;
        let mut row = Table::LastSent.get(&self.store, id).filter(is_open).ok_or(refusal)?;
        self.audiences.links.check_room(caller.session)?;
        row.pages_left -= 1;
        Table::LastSent.put(&mut self.store, id, &row);

        let (mut starts, mut ends) = (Heads::new(), Heads::new());
        for (log, Range { start, end }) in row.sent {
            starts.push((log, Head { position: start.max(head_of(&cursor, log).position), ..Head::START }));
            ends.push((log, Head { position: end, ..Head::START }));
        }
        let mut page = self.peek(&topic, |state, store| {
            let sent = |span: &LogSpan| LogSpan { head: head_of(&ends, span.log), ..*span };
            let logs: Vec<LogSpan> = state.logs.iter().map(sent).collect();
            read_page(store, &topic, &logs, &starts, max_bytes.min(max_page_bytes(topic)) as usize)
        });
        for run in &mut page.runs {
            let sent = head_of(&ends, run.log).position.saturating_sub(run.after.position);
            run.records = run.records.split_at(sent as usize).0;
        }
        self.cx.scheduler.charge_unqueued(LOOKUP_BYTES + page.bytes);
        let page = ToDevice::Page { topic, runs: page.runs, more: page.more };
        self.audiences.links.reply(caller.session, Pace::Bulk, &page);
        Ok(())
    }
}

fn id(board: BoardId, device: DeviceId) -> Vec<u8> {
    [&Topic::Board(board).key()[..], &device.0].concat()
}
