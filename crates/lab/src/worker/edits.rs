//! A writer: typing, dragging and pasting, on a schedule that takes no notice of the relays.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tessellate_sdk::yrs::{
    Doc, GetString, Map as _, ReadTxn, Text, Transact, Transaction, TransactionMut, WriteTxn,
};
use tessellate_sdk::{Board, EditId, Status};
use tessellate_wire::{Hash, Map};
use tokio::sync::broadcast::error::RecvError;

use super::team::Team;
use crate::plan::{Arrivals, derive_seed};
use crate::time::{Micros, NEVER};
use crate::workload::EditMix;

const NOTES: &str = "notes";
const SHAPES: &str = "shapes";
/// The sizes of the real updates, for groups in which nobody decodes them.
const KEYSTROKE_BYTES: usize = 20;
const MOVE_BYTES: usize = 57;
/// Edits that a closed loop makes before it lets other tasks run.
const EDITS_PER_TURN: i64 = 64;

pub struct Writer {
    team: Arc<Team>,
    device: usize,
    rng: SmallRng,
    /// A light device's side of a board that full devices read.
    drafts: Map<usize, Doc>,
    /// How late the timer rang for the next edit.
    woken_late: Micros,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum EditKind {
    Type,
    Drag,
    Paste(usize),
}

pub async fn write(team: Arc<Team>, device: usize) {
    let (run, class) = (&team.run, team.class());
    let seed = derive_seed(team.plan.seed, "edits", device);
    let mut writer = Writer::new(team.clone(), device, !seed);
    if let Some(window) = class.window {
        return writer.saturate(window as i64).await;
    }
    let (per_s, ready) = (team.edits_per_writer_s(), run.clock.now());
    for due in Arrivals::new(&run.timeline, class, per_s, seed).skip_while(|due| *due < ready) {
        writer.wait_until(due).await;
        writer.edit(due);
    }
}

/// A newcomer that edits as soon as it is a member. Its add was asked for at `asked`.
pub async fn write_on_joining(team: Arc<Team>, device: usize, asked: Micros) -> Option<()> {
    let (clock, newcomer, board) = (&team.run.clock, &team.devices[device], team.groups[0].id);
    let note = |saved| newcomer.recorder.with_seat(board, |seat| seat.first_edit = Some(asked..saved));
    note(NEVER);
    // Waiting with `joined` would make it press the relay, as the other newcomers do not.
    let mut events = newcomer.client.events();
    while newcomer.client.group(board.group).info().ok()?.is_none_or(|info| info.status != Status::Member) {
        if let Err(RecvError::Closed) = events.recv().await {
            return None;
        }
    }
    let mut writer = Writer::new(team.clone(), device, derive_seed(team.plan.seed, "first edit", device));
    let edit = writer.edit_alone(0, clock.now())?;
    newcomer.board(board)?.saved(edit).await.ok()?;
    note(clock.now());
    Some(())
}

/// Of the logical state, since equal documents need not encode alike.
pub fn digest(transaction: &Transaction) -> Hash {
    let notes = transaction.get_text(NOTES).map(|notes| notes.get_string(transaction)).unwrap_or_default();
    let shapes = transaction.get_map(SHAPES);
    let shapes = shapes.iter().flat_map(|shapes| shapes.iter(transaction));
    let shapes: BTreeMap<_, _> = shapes.map(|(name, place)| (name, place.to_string(transaction))).collect();
    Hash::of("board", &(notes, shapes))
}

impl Writer {
    pub fn new(team: Arc<Team>, device: usize, seed: u64) -> Writer {
        Writer { team, device, rng: SmallRng::seed_from_u64(seed), drafts: Map::default(), woken_late: 0 }
    }

    pub async fn wait_until(&mut self, due: Micros) {
        self.woken_late = self.team.run.clock.wake_at(due).await;
    }

    async fn saturate(&mut self, window: i64) {
        let team = self.team.clone();
        let (clock, recorder) = (&team.run.clock, &team.devices[self.device].recorder);
        clock.sleep_until(1).await;
        let refill = async {
            loop {
                match (window - recorder.unsaved.load(Relaxed)).min(EDITS_PER_TURN) {
                    ..=0 => recorder.some_saved.notified().await,
                    room => (0..room).for_each(|_| self.edit(clock.now())),
                }
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            () = refill => {}
            () = clock.sleep_until(team.run.timeline.end) => {}
        }
    }

    fn edit(&mut self, due: Micros) {
        let index = self.team.weights.pick(&mut self.rng);
        self.edit_alone(index, due);
    }

    fn edit_alone(&mut self, index: usize, due: Micros) -> Option<EditId> {
        let kind = EditKind::pick(&self.team.class().mix, &mut self.rng);
        self.edit_in(index, due, kind, false)
    }

    /// A guest that is out of the group skips its turn.
    pub fn edit_in(
        &mut self,
        index: usize,
        due: Micros,
        kind: EditKind,
        continues_drag: bool,
    ) -> Option<EditId> {
        let team = self.team.clone();
        let (device, group) = (&team.devices[self.device], team.groups[index].id);
        let board = device.board(group).filter(|_| !device.is_cut_off())?;
        let made = team.run.clock.now();
        let Ok((Some(edit @ EditId { stream, sequence, .. }), bytes)) = self.make(&board, index, kind) else {
            device.recorder.with_seat(group, |seat| seat.edits_turned_down.push(made));
            return None;
        };
        device.recorder.with_sent(group, stream, sequence as u32..sequence as u32 + 1, |sent| {
            (sent.due, sent.made, sent.bytes, sent.continues_drag) =
                (due, made, bytes as u32, continues_drag);
            sent.added += self.woken_late;
        });
        Some(edit)
    }

    /// Also returns the size of the update, which for a real document is only typical.
    fn make(
        &mut self,
        board: &Board,
        group: usize,
        kind: EditKind,
    ) -> tessellate_sdk::Result<(Option<EditId>, usize)> {
        let (plan, rng) = (&self.team.plan, &mut self.rng);
        if plan.is_full(group, self.device) {
            return Ok((board.edit(|transaction| kind.apply(transaction, rng, None))?, kind.bytes()));
        }
        // Only real updates can be merged.
        if !plan.groups[group].is_full && !self.team.run.workload.devices.merge_edits {
            return Ok((Some(board.apply_update(vec![0; kind.bytes()])?), kind.bytes()));
        }
        // A draft must hold nothing that was not sent, or later updates would build on a gap.
        let draft = self.drafts.remove(&group).unwrap_or_default();
        let mut transaction = draft.transact_mut();
        kind.apply(&mut transaction, rng, Some(self.device));
        let edit = board.apply_update(transaction.encode_update_v1())?;
        drop(transaction);
        self.drafts.insert(group, draft);
        Ok((Some(edit), kind.bytes()))
    }
}

impl EditKind {
    pub fn pick(mix: &EditMix, rng: &mut SmallRng) -> EditKind {
        match rng.random::<f64>() * mix.total() {
            draw if draw < mix.typing => EditKind::Type,
            draw if draw < mix.typing + mix.dragging => EditKind::Drag,
            _ => EditKind::Paste(mix.paste_bytes.max(1)),
        }
    }

    pub fn bytes(self) -> usize {
        match self {
            EditKind::Type => KEYSTROKE_BYTES,
            EditKind::Drag => MOVE_BYTES,
            EditKind::Paste(bytes) => bytes,
        }
    }

    /// Everyone types in the same few places and drags the same few shapes, so edits conflict.
    /// A `drafter` never sees the others' edits. Its own would conflict with the board's whole history, and not
    /// with the last moments', so it keeps to the end of its own text and to its own shapes.
    fn apply(self, transaction: &mut TransactionMut, rng: &mut SmallRng, drafter: Option<usize>) {
        let letters = match self {
            EditKind::Type => 1,
            EditKind::Paste(bytes) => bytes,
            EditKind::Drag => {
                let (shape, place) = (rng.random_range(0..16), rng.random::<u128>());
                transaction.get_or_insert_map(SHAPES).insert(
                    transaction,
                    format!("s{}", drafter.map_or(shape, |device| 16 + device)),
                    format!("{place:032x}"),
                );
                return;
            }
        };
        let notes = transaction.get_or_insert_text(NOTES);
        let length = notes.len(transaction);
        let at = if drafter.is_some() { length } else { rng.random_range(0..=length.min(8)) };
        notes.insert(transaction, at, &rng.random_range('a'..='z').to_string().repeat(letters));
    }
}
