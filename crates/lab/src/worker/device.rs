//! One SDK client, behind its emulated link.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use tessellate_sdk::{Board, Client, Dialer, Enrolment, MemoryStorage, Options, RecoveryKey, Socket};
use tessellate_wire::{BoardId, Map};

use super::recorder::{Recorder, cursor_state};
use super::{Run, background, edits, lock};
use crate::network::access::Access;
use crate::network::carrier;
use crate::time::Micros;

/// Longer than any step of set-up takes on an overloaded machine.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Device {
    pub client: Client,
    pub recorder: Arc<Recorder>,
    pub recovery_key: Option<RecoveryKey>,
    boards: Mutex<Map<BoardId, Arc<Board>>>,
}

/// How a device has a board open.
#[derive(Debug, Clone, Copy)]
pub struct Opening {
    pub is_full: bool,
    pub is_timed: bool,
    pub is_writer: bool,
    pub is_viewer: bool,
}

/// What a device runs on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Processors {
    /// Its turns come at once.
    Ample,
    /// It queues behind the heavy work of its team.
    Contended,
    Background,
}

impl Device {
    /// Ends once others can add the device's user.
    pub async fn enrol(
        run: &Run,
        access: Access,
        enrolment: Enrolment,
        processors: Processors,
    ) -> Result<Arc<Device>> {
        let region = access.region;
        let recovery_key = if let Enrolment::NewUser(key) = &enrolment { Some(key.clone()) } else { None };
        let recorder = Arc::new(Recorder::new(access, processors != Processors::Contended));
        lock(&run.recorders).push(recorder.clone());
        let (observer, access) = (recorder.clone(), recorder.access.clone());
        let dialer: Dialer = Arc::new(move |node, address| {
            let access = access.clone();
            Box::pin(async move {
                Ok(match processors {
                    Processors::Contended => Box::new(carrier::dial(access, node.relay, address).await?),
                    _ => Box::new(access.dial(node.relay, &address).await?) as Box<dyn Socket>,
                })
            })
        });
        let mut options = Options::new(run.config.federation.clone());
        options.config = run.config.clone();
        // Relays that stand side by side are equally near, and nothing else would spread the devices over them.
        options.config.preferred_relay = (!run.network.links.regions).then_some(region);
        let options = options.dialer(dialer).on_event(move |event| observer.observe(event));
        let client = {
            let _runtime = (processors == Processors::Background).then(background::enter);
            Client::create(MemoryStorage::default(), options, enrolment)?
        };
        recorder.record().client = Some(client.clone());
        let device = Arc::new(Device { client, recorder, recovery_key, boards: Mutex::default() });
        step("publishing key packages", device.client.sync()).await?;
        Ok(device)
    }

    /// It stays open, even while the device is out of the group.
    pub fn open(&self, id: BoardId, opening: Opening) -> Result<Arc<Board>> {
        if let Some(board) = self.board(id) {
            return Ok(board);
        }
        self.note_opening(id, &opening);
        let Opening { is_full, is_viewer, .. } = opening;
        let handle = self.client.group(id.group);
        let board = Arc::new(if is_full {
            handle.board(id.key)
        } else {
            handle.open_light_board(id.key, is_viewer)
        }?);
        self.recorder.note_held(id, &board.merged_edits()?);
        lock(&self.boards).insert(id, board.clone());
        self.recorder.boards.fetch_add(1, Relaxed);
        self.recorder.full_boards.fetch_add(is_full.into(), Relaxed);
        Ok(board)
    }

    /// Records a catch-up from `due`. That comes first, since an open board may sync at once on another thread.
    pub fn open_timed(&self, id: BoardId, opening: Opening, due: Micros) -> Result<Arc<Board>> {
        self.note_opening(id, &opening);
        self.recorder.with_seat(id, |seat| seat.start_catching_up(due));
        self.open(id, opening)
    }

    fn note_opening(&self, id: BoardId, &Opening { is_full, is_timed, is_writer, is_viewer }: &Opening) {
        self.recorder.with_seat(id, |seat| {
            // The SDK has no way to keep a document without following it.
            (seat.is_full, seat.is_writer, seat.is_viewer) = (is_full, is_writer, is_viewer || is_full);
            seat.is_timed = is_timed;
            seat.arrivals = seat.arrivals.take().or(is_full.then(Vec::new));
        });
    }

    /// Nothing more is expected of the board, until it is opened again.
    pub fn close(&self, id: BoardId) {
        let Some(_board) = lock(&self.boards).remove(&id) else { return };
        let now = self.recorder.access.clock.now();
        let was_full = self.recorder.with_seat(id, |seat| {
            seat.is_viewer = false;
            seat.stop_watching(now);
            seat.is_full
        });
        self.recorder.boards.fetch_sub(1, Relaxed);
        self.recorder.full_boards.fetch_sub(was_full.into(), Relaxed);
    }

    /// On an open board that is complete, since nobody points at one that is loading. `index` is the device's in its team.
    pub fn move_cursor(&self, index: usize, due: Micros) {
        let open = lock(&self.boards).iter().next().map(|(id, board)| (*id, board.clone()));
        let Some((id, board)) = open else { return };
        let is_watching = self.recorder.with_seat(id, |seat| {
            seat.cursor_moves.extend((seat.is_full && seat.is_watching()).then_some(due));
            seat.is_watching()
        });
        if is_watching && board.set_presence(cursor_state(index, due)).is_ok() {
            self.recorder.cursor_moves.fetch_add(1, Relaxed);
        }
    }

    pub fn board(&self, id: BoardId) -> Option<Arc<Board>> {
        lock(&self.boards).get(&id).cloned()
    }

    pub fn record_board(&self, id: BoardId) {
        if let Some(board) = self.board(id).filter(|_| self.recorder.with_seat(id, |seat| seat.is_full)) {
            let digest = board.read(edits::digest).ok();
            self.recorder.with_seat(id, |seat| seat.board = digest);
        }
    }

    pub fn leave(&self) {
        self.mark_away();
        // It fails only for a client that has stopped, which the checker then finds behind.
        let _ = self.client.set_online(false);
    }

    pub fn come_back(&self, due: Micros) {
        self.recorder.record().seats.values_mut().for_each(|seat| seat.come_back(due));
        let _ = self.client.set_online(true);
    }

    /// Silences the device for good, without a word to its relay.
    pub fn cut_off(&self) {
        self.recorder.access.is_cut.store(true, Relaxed);
        let now = self.recorder.access.clock.now();
        self.recorder.record().seats.values_mut().for_each(|seat| seat.silenced = Some(now));
        self.mark_away();
    }

    pub fn is_away(&self, id: BoardId) -> bool {
        self.recorder.with_seat(id, |seat| seat.is_away)
    }

    pub fn is_cut_off(&self) -> bool {
        self.recorder.access.is_cut.load(Relaxed)
    }

    pub fn mark_away(&self) {
        let now = self.recorder.access.clock.now();
        self.recorder.record().seats.values_mut().for_each(|seat| seat.leave(now));
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        self.recorder.is_connected.store(false, Relaxed);
        let client = self.recorder.record().client.take();
        drop(client);
    }
}

/// Bounds a wait that the run cannot go on without.
pub async fn step<T>(what: &'static str, wait: impl Future<Output = tessellate_sdk::Result<T>>) -> Result<T> {
    tokio::time::timeout(STEP_TIMEOUT, wait).await.context(what)?.context(what)
}
