//! One device: its connection, groups and boards.
#![allow(unused_variables)]

use std::sync::Arc;

use tessellate_wire::{BlobId, Clock, DeviceId, Federation, GroupId, RelayId, Time, UserId};

use crate::membership::{Enrolment, Membership};
use crate::{BoardStatus, Config, ConnectionId, Connectivity, Document, EditId, EditState, Error, Event};
use crate::{Output, Store};

pub struct Device<S, D> {
    parts: std::marker::PhantomData<(S, D)>,
}

impl<S: Store, D: Document> Device<S, D> {
    /// Sets up a new device in an empty store. `credential` certifies `key`.
    pub fn create(config: Config, store: S, enrolment: Enrolment, clock: Clock) -> Result<Self, Error> {
        todo!()
    }
    /// Resumes the device that the store holds.
    pub fn open(config: Config, store: S, clock: Clock) -> Result<Self, Error> {
        todo!()
    }
    pub fn id(&self) -> DeviceId {
        todo!()
    }
    pub fn user(&self) -> UserId {
        todo!()
    }
    /// Where to look up the nodes named by [`Output::Connect`].
    pub fn federation(&self) -> &Arc<Federation> {
        todo!()
    }
    pub fn store(&self) -> &S {
        todo!()
    }
    pub fn store_mut(&mut self) -> &mut S {
        todo!()
    }
    pub fn membership(&self) -> &Membership {
        todo!()
    }
    /// For the calls on [`Membership`] that need a host.
    pub fn with_membership<T>(&mut self, call: impl FnOnce(&mut Membership, &mut Context<S>) -> T) -> T {
        todo!()
    }
    pub fn connectivity(&self) -> Connectivity {
        todo!()
    }
    /// Moves to this relay now, and tries it first from now on.
    pub fn prefer_relay(&mut self, relay: Option<RelayId>) {
        todo!()
    }

    pub fn set_clock(&mut self, clock: Clock) {
        todo!()
    }
    pub fn handle_frame(&mut self, connection: ConnectionId, frame: &[u8]) {
        todo!()
    }
    /// The connection or attempt failed or ended.
    pub fn handle_closed(&mut self, connection: ConnectionId) {
        todo!()
    }
    /// Answers [`Output::Sync`].
    pub fn handle_synced(&mut self) {
        todo!()
    }
    /// Runs what is due, writes one batch to the store and queues the outputs.
    pub fn end_turn(&mut self) {
        todo!()
    }
    pub fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    /// When to take a turn even if nothing arrives.
    pub fn deadline(&self) -> Option<Time> {
        todo!()
    }
    /// Stores what open boards have read since they were last stored. Call it before the last turn.
    pub fn checkpoint(&mut self) {
        todo!()
    }

    /// Loads what the device has of the board into an empty `document`, and follows it live.
    /// A board may be opened before the device has joined its group.
    pub fn open_board(&mut self, group: GroupId, document: D) -> Result<(), Error> {
        todo!()
    }
    /// Makes the board light: the same on the wire, but nothing that arrives is checked, decrypted,
    /// merged or stored. `Merged` events have empty updates. Unless `is_live`, it is only written to.
    #[cfg(feature = "light")]
    pub fn open_light_board(&mut self, group: GroupId, is_live: bool) {
        todo!()
    }
    /// Edits in the outbox still go out.
    pub fn close_board(&mut self, group: GroupId) {
        todo!()
    }
    pub fn document(&self, group: GroupId) -> Option<&D> {
        todo!()
    }
    /// Asks the relays afresh what they hold of an open board. [`Event::Synced`] follows.
    pub fn sync_board(&mut self, group: GroupId) {
        todo!()
    }
    pub fn board_status(&self, group: GroupId) -> BoardStatus {
        todo!()
    }
    /// Call it before changing the document.
    pub fn check_writable(&self, group: GroupId) -> Result<(), Error> {
        todo!()
    }
    /// Takes an update that is already in the board's document, if the board is open. It leaves this turn.
    pub fn submit_edit(&mut self, group: GroupId, update: Vec<u8>) -> Result<EditId, Error> {
        todo!()
    }
    /// The state of an edit that this device made.
    pub fn edit_state(&self, group: GroupId, edit: EditId) -> Result<EditState, Error> {
        todo!()
    }
    /// The updates of own edits that were refused, for export.
    pub fn refused_edits(&self, group: GroupId) -> Result<Vec<(EditId, Vec<u8>)>, Error> {
        todo!()
    }
    /// Tells the board's viewers this device's cursor or selection. Only the newest state is sent.
    pub fn set_presence(&mut self, group: GroupId, state: Vec<u8>) -> Result<(), Error> {
        todo!()
    }
    /// Stores and uploads an attachment. The app puts the id in the document.
    pub fn add_attachment(&mut self, group: GroupId, content: &[u8]) -> Result<BlobId, Error> {
        todo!()
    }
    /// The attachment, if the device has it. If not, it is fetched and [`Event::AttachmentReady`] follows.
    pub fn attachment(&mut self, group: GroupId, blob: BlobId) -> Result<Option<Vec<u8>>, Error> {
        todo!()
    }
}

pub struct Context<S>(S);
use bytes::Bytes;
use tessellate_wire::{Hash, Rng, StreamId, Topic, device::Request};
impl<S: Store> crate::membership::Host for Context<S> {
    fn clock(&self) -> Clock {
        todo!()
    }
    fn rng(&mut self) -> &mut Rng {
        todo!()
    }
    fn federation(&self) -> &Arc<Federation> {
        todo!()
    }
    fn stream(&self) -> StreamId {
        todo!()
    }
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        todo!()
    }
    fn scan(&self, prefix: &[u8]) -> Vec<(Bytes, Bytes)> {
        todo!()
    }
    fn put(&mut self, key: &[u8], value: Bytes) {
        todo!()
    }
    fn delete(&mut self, key: &[u8]) {
        todo!()
    }
    fn relay(&self) -> Option<RelayId> {
        todo!()
    }
    fn change_relay(&mut self) {
        todo!()
    }
    fn send(&mut self, request: Request) {
        todo!()
    }
    fn send_when_durable(&mut self, request: Request) {
        todo!()
    }
    fn post(&mut self, topic: Topic, record: Bytes) {
        todo!()
    }
    fn withdraw(&mut self, topic: Topic, digest: Hash) {
        todo!()
    }
    fn follow(&mut self, topic: Topic) {
        todo!()
    }
    fn watch(&mut self, group: GroupId) {
        todo!()
    }
    fn unwatch(&mut self, group: GroupId) {
        todo!()
    }
}
