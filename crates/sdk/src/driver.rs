//! The client's one task. It feeds the core from the sockets, the disk and the clock, and does what it asks.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tessellate_device::{ConnectionId, Output, StoreError, membership};
use tessellate_wire::admission::AdmissionToken;
use tessellate_wire::{Time, UserId};
use tokio::time::Sleep;
use tokio_tungstenite::tungstenite::Error as SocketError;

use crate::event::Event;
use crate::link::{Link, Received, retry_after};
use crate::options::Observer;
use crate::shared::{Shared, State, clock, instant};
use crate::tokens::Tokens;
use crate::{Dialer, Error, Options, Result};

/// Bounds how long a turn keeps the app's calls waiting for the lock.
const MAX_INPUT_BYTES_PER_TURN: usize = 64 * 1024;

pub(crate) struct Driver {
    shared: Arc<Shared>,
    dialer: Option<Dialer>,
    observer: Option<Observer>,
    tokens: Option<Tokens>,
    /// Whom to ask a token for, once the lock is free.
    token_wanted: Option<UserId>,
    links: Vec<(ConnectionId, Link)>,
    syncing: Option<BoxFuture<'static, Result<(), StoreError>>>,
    timer: Pin<Box<Sleep>>,
    /// When the timer fires, if it is set.
    alarm: Option<Time>,
    inputs: Vec<Input>,
    events: Vec<Event>,
    closing: Option<Closing>,
}

enum Input {
    Step(ConnectionId),
    Frame(ConnectionId, Bytes),
    Closed(ConnectionId),
    TurnedAway(ConnectionId, Duration),
    Synced,
    Token(Option<Box<AdmissionToken>>),
    Alarm,
}

/// The last turn is over, and its writes are being synced.
type Closing = BoxFuture<'static, Result<(), StoreError>>;

impl Driver {
    pub fn spawn(shared: Arc<Shared>, Options { dialer, observer, tokens, .. }: Options) {
        let mut driver = Driver {
            shared,
            dialer,
            observer,
            tokens,
            token_wanted: None,
            links: Vec::new(),
            syncing: None,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
            alarm: None,
            inputs: Vec::new(),
            events: Vec::new(),
            closing: None,
        };
        tokio::spawn(async move {
            let ended = std::future::poll_fn(|cx| driver.poll(cx)).await;
            driver.shared.stop(ended.err().unwrap_or(Error::Closed));
        });
    }

    fn poll(&mut self, cx: &mut Context) -> Poll<Result<()>> {
        if self.closing.is_none() {
            self.shared.task.register(cx.waker());
            self.gather_inputs(cx)?;
            let took_turn = self.shared.clone().read(|state| self.take_turn(state, cx))?;
            self.send(cx);
            if took_turn {
                self.tell_observer()?;
                self.shared.turn_ended.notify_waiters();
            }
            if let (Some(tokens), Some(user)) = (&mut self.tokens, self.token_wanted.take()) {
                tokens.ask(user);
            }
            if self.gather_local_inputs(cx)? {
                cx.waker().wake_by_ref();
            }
        }
        match &mut self.closing {
            Some(closing) => closing.poll_unpin(cx).map_err(Error::from),
            None => Poll::Pending,
        }
    }

    fn gather_inputs(&mut self, cx: &mut Context) -> Result<()> {
        let inputs = &mut self.inputs;
        self.links.retain_mut(|(connection, link)| {
            let mut bytes = 0;
            while bytes < MAX_INPUT_BYTES_PER_TURN {
                match link.poll_receive(cx) {
                    Poll::Pending => return true,
                    Poll::Ready(Ok(Received::Step)) => inputs.push(Input::Step(*connection)),
                    Poll::Ready(Ok(Received::Frame(frame))) => {
                        bytes += frame.len().max(1);
                        inputs.push(Input::Frame(*connection, frame));
                    }
                    Poll::Ready(Err(error)) => return report_closed(inputs, *connection, &error),
                }
            }
            cx.waker().wake_by_ref();
            true
        });
        self.gather_local_inputs(cx).map(drop)
    }

    /// Polls the disk, the app's token and the timer. Returns whether any input is waiting.
    fn gather_local_inputs(&mut self, cx: &mut Context) -> Result<bool> {
        if let Some(Poll::Ready(synced)) = self.syncing.as_mut().map(|syncing| syncing.poll_unpin(cx)) {
            self.syncing = None;
            synced?;
            self.inputs.push(Input::Synced);
        }
        if let Some(Poll::Ready(token)) = self.tokens.as_mut().map(|tokens| tokens.poll_answer(cx)) {
            self.inputs.push(Input::Token(token.map(Box::new)));
        }
        if self.alarm.is_some() && self.timer.poll_unpin(cx).is_ready() {
            self.alarm = None;
            self.inputs.push(Input::Alarm);
        }
        Ok(!self.inputs.is_empty())
    }

    /// Returns whether there was anything to do.
    fn take_turn(&mut self, state: &mut State, cx: &mut Context) -> Result<bool> {
        if !std::mem::take(&mut state.is_turn_due) && self.inputs.is_empty() {
            return Ok(false);
        }
        if std::mem::take(&mut state.was_offline) {
            self.inputs.extend(self.links.drain(..).map(|(connection, _)| Input::Closed(connection)));
        }
        let clock = clock();
        state.device.set_clock(clock);
        for input in self.inputs.drain(..) {
            match input {
                Input::Step(connection) => state.device.handle_progress(connection),
                Input::Frame(connection, frame) => state.device.handle_frame(connection, &frame),
                Input::Closed(connection) => state.device.handle_closed(connection),
                Input::TurnedAway(connection, retry) => state.device.handle_turned_away(connection, retry),
                Input::Synced => state.device.handle_synced(),
                Input::Token(token) => state.device.offer_token(token.map(|token| *token)),
                Input::Alarm => {}
            }
        }
        self.token_wanted = state.device.take_token_request().then(|| state.device.user());
        state.device.end_turn();
        while let Some(output) = state.device.poll_output() {
            self.carry_out(output, state, cx);
        }
        while let Some(event) = state.device.poll_event() {
            state.waits.handle_event(&event);
            let Some(event) = Event::of(event) else { continue };
            tell_listeners(state, &event);
            self.events.push(event);
        }
        state.end_dropped_uploads();
        state.waits.end_turn(state.device.attended(), clock.now);
        self.set_alarm(state.device.deadline().into_iter().chain(state.waits.sweep_at).min());
        if state.is_closing {
            self.closing = Some(state.device.store().0.sync());
        }
        Ok(true)
    }

    fn carry_out(&mut self, output: Output, state: &State, cx: &mut Context) {
        match output {
            Output::Connect { connection, .. } if !state.is_online => {
                self.inputs.push(Input::Closed(connection))
            }
            Output::Connect { connection, node, need } => {
                self.links.push((
                    connection,
                    Link::dial(state.device.federation(), node, need, self.dialer.clone()),
                ));
                cx.waker().wake_by_ref();
            }
            Output::Send { connection, frame } => {
                if let Some((_, link)) = self.links.iter_mut().find(|(id, _)| *id == connection) {
                    link.queue(frame);
                }
            }
            Output::Close { connection } => self.links.retain(|(id, _)| *id != connection),
            Output::Sync => self.syncing = Some(state.device.store().0.sync()),
        }
    }

    /// Only ever brings the timer forward. Deadlines move with every message, and a spare turn costs less.
    fn set_alarm(&mut self, deadline: Option<Time>) {
        if let Some(deadline) = deadline.filter(|deadline| self.alarm.is_none_or(|alarm| *deadline < alarm)) {
            self.alarm = Some(deadline);
            self.timer.as_mut().reset(instant(deadline).into());
        }
    }

    fn send(&mut self, cx: &mut Context) {
        self.links.retain_mut(|(connection, link)| match link.poll_send(cx) {
            Poll::Ready(Err(error)) => report_closed(&mut self.inputs, *connection, &error),
            _ => true,
        });
    }

    /// Runs outside the lock, so that the observer may call the client.
    fn tell_observer(&mut self) -> Result<()> {
        // A page of backfill makes a thousand events, and an idle device need not keep room for them.
        self.events.shrink_to(4 * self.events.len().max(2));
        for event in self.events.drain(..) {
            if let Some(observer) = &mut self.observer {
                observer(&event);
            }
            if let Event::Failed(error) = event {
                return Err(error.into());
            }
        }
        Ok(())
    }
}

/// Ends the app's waits even if the task panics or its runtime shuts down.
impl Drop for Driver {
    fn drop(&mut self) {
        self.shared.stop(if std::thread::panicking() { Error::Panicked } else { Error::Closed });
    }
}

fn tell_listeners(state: &mut State, event: &Event) {
    // A send fails if the app has stopped listening, which it may.
    if let Some(subscribers) = &state.events {
        let _ = subscribers.send(event.clone());
    }
    match event.inner() {
        Event::Membership(membership::Event::Outcome { change, result, .. }) => {
            if let Some(waiter) = state.outcomes.remove(change) {
                let _ = waiter.send(result.clone().map_err(|refused| Error::Refused(refused.0)));
            }
        }
        Event::AttachmentSaved { blob, .. } => state.end_upload(*blob, Ok(())),
        Event::AttachmentRefused { blob, .. } => state.end_upload(*blob, Err(Error::AttachmentRefused)),
        _ => {}
    }
}

/// Returns `false`, for "do not keep the link".
fn report_closed(inputs: &mut Vec<Input>, connection: ConnectionId, error: &SocketError) -> bool {
    tracing::debug!(connection = connection.0, %error, "connection ended");
    inputs.push(
        retry_after(error).map_or(Input::Closed(connection), |retry| Input::TurnedAway(connection, retry)),
    );
    false
}
