//! Copying what a node knows of its shards that their records, epochs and votes do not show.
//!
//! An heir takes all such *notes* from its keeper. A node that may have lost data takes the other relays' pledges,
//! which are the only notes that need no trust. Taking a note twice does no harm, so no place is stored.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_storage::{Read, Store, Values};
use tessellate_wire::epoch::{Certificate, EpochPeerMessage};
use tessellate_wire::log::Records;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::record::{Fence, Record};
use tessellate_wire::repair::{Holding, NotePlace, RepairMessage};
use tessellate_wire::{BlobId, BoardId, GroupId, NodeId, Shards, Time, Topic, decode, encode};

use crate::owner::fetching::rehearsals;
use crate::owner::replication::pledges::copying::{self, Pledged};
use crate::owner::replication::pledges::reads_of_review;
use crate::owner::retention::snapshot_list::Snapshots;
use crate::owner::serving::last_sent::LastSent;
use crate::owner::timers::REPAIR_TIMEOUT;
use crate::owner::topics::further_board;
use crate::owner::{Owner, Shared};
use crate::rows::{Table, parse};
use crate::scheduler::LOOKUP_BYTES;

/// A page ends after so many batches, topics or rows, or with the one that passes so many bytes.
const PAGE_READS: usize = 512;
const PAGE_BYTES: usize = 512 << 10;
/// A scan of topics reads past the end of a range of shards.
const READS_PER_RANGE: usize = 32;
const TABLES: [Table; 6] =
    [Table::Forks, Table::Intents, Table::Snapshots, Table::Released, Table::Uploads, Table::LastSent];

#[derive(Serialize, Deserialize)]
enum Note {
    Pledged(Pledged),
    /// What the keeper holds of a board, and so held before it knew of any later epoch.
    Board(Holding),
    Fork(Box<[Certificate; 2]>),
    Intent(GroupId, Bytes),
    /// The records of each confirmed snapshot.
    Snapshots(BoardId, Vec<Records>),
    Released(BoardId, BlobId),
    Upload(BoardId, BlobId),
    /// A row with its id.
    LastSent(Vec<u8>, LastSent),
}

#[derive(Clone)]
pub struct Question {
    pub id: u64,
    pub shards: Shards,
    pub place: NotePlace,
}

/// How far one node's notes have been copied.
pub enum Reading {
    At { place: NotePlace, question: Option<(u64, Time)> },
    Ended,
}

impl Default for Reading {
    fn default() -> Reading {
        Reading::At { place: NotePlace::FIRST, question: None }
    }
}

impl Reading {
    pub fn has_ended(&self) -> bool {
        matches!(self, Reading::Ended)
    }
}

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn ask_for_notes(&mut self) {
        if self.follower.unread_notes().next().is_none() {
            return self.pledges.end_copying();
        }
        if !self.has_room_for_notes() || !self.pledges.is_ready_to_copy(&self.shared) {
            return;
        }
        let cx = &mut self.shared.cx;
        for (node, shards, reading) in self.follower.unread_notes() {
            if let Reading::At { place, question } = reading
                && question.is_none_or(|(_, asked_at)| cx.now() - asked_at >= REPAIR_TIMEOUT)
                && cx.peers.round_trip(node).is_some()
            {
                // A late answer is as good as any.
                let id = question.map_or_else(|| cx.random(), |(id, _)| id);
                *question = Some((id, cx.now()));
                let ask = RepairMessage::AskNotes { id, shards: shards.clone(), from: place.clone() };
                cx.send(node, Lane::Bulk, &PeerMessage::Repair(ask));
            }
        }
    }

    pub(in crate::owner) fn handle_notes(
        &mut self,
        from: NodeId,
        id: u64,
        notes: &Records,
        next: Option<NotePlace>,
    ) {
        let is_keeper = from.relay == self.shared.cx.id.relay;
        let is_awaited = |reading: &Reading| matches!(reading, Reading::At { question: Some((asked, _)), .. } if *asked == id);
        let mut unread = self.follower.unread_notes();
        let Some((.., reading)) = unread.find(|(node, _, reading)| *node == from && is_awaited(reading))
        else {
            return;
        };
        let next = next.filter(|next| is_keeper || matches!(next, NotePlace::Pledges { .. }));
        *reading = next.map_or(Reading::Ended, |place| Reading::At { place, question: None });
        drop(unread);

        let mut bytes = 0;
        for note in notes.iter().take(PAGE_READS) {
            match decode(note) {
                Ok(Note::Pledged(pledged)) => {
                    let pledges = self.pledges.copy(&mut self.shared, pledged);
                    self.publish_pledges(pledges);
                }
                Ok(note) if is_keeper => self.inherit(from, note),
                _ => {}
            }
            bytes += note.len();
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        self.follower.follow_feeds(&mut self.shared, &self.pulls);
        self.ask_for_notes();
    }

    fn inherit(&mut self, keeper: NodeId, note: Note) {
        match note {
            Note::Pledged(_) => {}
            // This node's own fence lacks whatever it pulled after it had learned of the removal.
            Note::Board(Holding { topic, epoch, heads }) => {
                let epoch = epoch.map_or(1, |epoch| epoch + 1);
                if let Topic::Board(board) = topic
                    && self.shared.peek(&topic, |it, _| it.group.last_revocation() >= epoch && !it.is_gone())
                {
                    self.append_fence(Fence { board, epoch, heads });
                }
            }
            Note::Fork(evidence) => self.run_epochs(|epochs, host| {
                epochs.handle_peer(host, keeper, EpochPeerMessage::Fork(evidence))
            }),
            Note::Intent(group, record) => {
                if let Ok(Record::Authored(record)) = Record::parse(&record) {
                    self.run_epochs(|epochs, host| epochs.handle_intent(host, group, &record))
                }
            }
            Note::Snapshots(board, snapshots) => {
                if !self.shared.peek(&Topic::Board(board), |state, _| state.is_gone()) {
                    for records in &snapshots {
                        records
                            .iter()
                            .for_each(|record| self.note_voucher(board, keeper.relay, record, records));
                    }
                }
            }
            Note::Released(board, blob) => self.shared.release_blob(board, blob),
            Note::Upload(board, blob) => self.shared.inherit_upload(board, blob),
            Note::LastSent(id, row) => self.shared.inherit_last_sent(&id, &row),
        }
    }
}

#[derive(Default)]
struct Page {
    notes: Vec<u8>,
    reads: usize,
    bytes: usize,
}

impl Page {
    fn is_full(&self) -> bool {
        self.reads >= PAGE_READS || self.bytes >= PAGE_BYTES
    }

    fn add(&mut self, bytes_read: usize, note: Option<Note>) {
        let before = self.notes.len();
        note.iter().for_each(|note| Records::push(&mut self.notes, &encode(note)));
        (self.reads, self.bytes) = (self.reads + 1, self.bytes + bytes_read.max(self.notes.len() - before));
    }
}

/// Sends one page, and returns what that has cost.
pub fn answer(
    shared: &mut Shared<impl Store>,
    to: NodeId,
    Question { id, shards, place }: Question,
) -> usize {
    let is_heir = to.relay == shared.cx.id.relay;
    let (mut page, mut next) = (Page::default(), Some(place));
    while let Some(place) = next.take_if(|_| !page.is_full()) {
        next = match place {
            NotePlace::Pledges { mut numbers, mut row } => {
                match copying::read_next(shared, &shards, &mut numbers, &mut row) {
                    Some((bytes, pledged)) => {
                        page.add(bytes, pledged.map(Note::Pledged));
                        Some(NotePlace::Pledges { numbers, row })
                    }
                    None => {
                        // The next page's reads are fetched by themselves.
                        page.reads += if shared.store.is_cold(Values::Large) { PAGE_READS } else { 0 };
                        is_heir.then(|| NotePlace::Boards(first_key(&shards)))
                    }
                }
            }
            _ if !is_heir => None,
            NotePlace::Boards(key) => Some(read_boards(shared, &shards, &key, &mut page)),
            NotePlace::Rows(key) => read_row(&shared.store, &shards, &key, &mut page).map(NotePlace::Rows),
        };
    }
    let cost = page.bytes + page.reads * LOOKUP_BYTES / 8;
    let answer = RepairMessage::Notes { id, notes: Records(page.notes.into()), next };
    shared.cx.send(to, Lane::Bulk, &PeerMessage::Repair(answer));
    cost
}

pub fn reads_of_answer(question: Question) -> Read {
    if let NotePlace::Pledges { numbers, .. } = question.place {
        return reads_of_review(numbers);
    }
    Read::rehearsed(move |store| {
        let (shards, mut page) = (&question.shards, Page::default());
        let mut next = match &question.place {
            NotePlace::Boards(key) => {
                let topics =
                    shards.scan_from(key).map(|(from, end)| store.topics_before(&from, end, PAGE_READS + 1));
                topics.iter().flatten().for_each(|topic| rehearsals::topic(store, *topic));
                page.reads = topics.map_or(0, |topics| topics.len());
                Some(TABLES[0].key(&first_key(shards)))
            }
            NotePlace::Rows(key) => Some(key.clone()),
            NotePlace::Pledges { .. } => None,
        };
        while let Some(key) = next.take_if(|_| !page.is_full()) {
            next = read_row(store, shards, &key, &mut page);
        }
    })
}

fn first_key(shards: &Shards) -> Vec<u8> {
    shards.first_key_from(0).unwrap_or_default()
}

fn read_boards(shared: &mut Shared<impl Store>, shards: &Shards, from: &[u8], page: &mut Page) -> NotePlace {
    let rows = NotePlace::Rows(TABLES[0].key(&first_key(shards)));
    let Some((from, end_shard)) = shards.scan_from(from) else { return rows };
    for topic in shared.store.topics_before(&from, end_shard, PAGE_READS + 1) {
        if page.is_full() {
            return NotePlace::Boards(topic.key().to_vec());
        }
        let mut holding =
            matches!(topic, Topic::Board(_)).then(|| shared.peek(&topic, |state, _| state.holding(topic)));
        if let (Some(holding), Some(board)) = (&mut holding, further_board(&topic))
            && let Some(owed) = shared.owed_fences(board).first()
        {
            holding.epoch = Some(owed - 1);
        }
        page.add(0, holding.filter(|holding| !holding.heads.is_empty()).map(Note::Board));
    }
    page.reads += READS_PER_RANGE;
    shards.first_key_from(end_shard).map_or(rows, NotePlace::Boards)
}

/// Returns the key to go on from.
fn read_row(store: &impl Store, shards: &Shards, from: &[u8], page: &mut Page) -> Option<Vec<u8>> {
    let (letter, id) = from.split_first()?;
    let mut tables = TABLES.into_iter().skip_while(|table| *table as u8 != *letter);
    let table = tables.next()?;
    let next_table = tables.next().map(|next| next.key(&first_key(shards)));
    let Some((id, end_shard)) = shards.scan_from(id) else { return next_table };
    let Some((key, row)) = table.scan_shards(store, &id, end_shard, 1).pop() else {
        page.add(0, None);
        return shards.first_key_from(end_shard).map(|id| table.key(&id)).or(next_table);
    };
    page.add(row.len(), note_of(table, &key[1..], &row));
    Some([&key[..], &[0]].concat())
}

fn note_of(table: Table, id: &[u8], row: &[u8]) -> Option<Note> {
    let group = GroupId(*id.first_chunk()?);
    let of_blob = |note: fn(BoardId, BlobId) -> Note| match Topic::from_key(id)? {
        Topic::Blob(board, blob) => Some(note(board, blob)),
        _ => None,
    };
    Some(match table {
        Table::Forks => Note::Fork(parse(row)),
        Table::Intents => Note::Intent(group, parse::<(u64, Bytes)>(row).1),
        Table::Snapshots => {
            let confirmed = parse::<Snapshots>(row).0.into_iter().filter(|snapshot| snapshot.is_confirmed);
            Note::Snapshots(
                BoardId::from_bytes(id)?,
                confirmed.map(|snapshot| snapshot.records.iter().collect()).collect(),
            )
        }
        Table::Released => of_blob(Note::Released).filter(|_| row.is_empty())?,
        Table::Uploads => of_blob(Note::Upload)?,
        Table::LastSent => Note::LastSent(id.to_vec(), parse(row)),
        _ => unreachable!("each of the tables has its note"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::InAMove;

    #[test]
    fn a_keeper_hands_over_every_table_that_an_heir_cannot_rebuild() {
        for table in Table::by_shard() {
            assert_eq!(TABLES.contains(&table), table.in_a_move() == InAMove::Noted, "{table:?}");
        }
    }
}
