//! The calls that wait for one board, blob or edit. An app may have thousands, and a turn then wakes only those that it
//! has concerned.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tessellate_device::Event;
use tessellate_wire::{Time, Topic};
use tokio::sync::Notify;

use crate::EditId;

/// So many subjects are simply all woken after each turn.
const FEW: usize = 32;
/// More are all woken this often while turns go on, since some ends have no event.
const SWEEP_EVERY: Duration = Duration::from_secs(1);
const SWEEP_PAUSE_PER_SUBJECT: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Subject {
    Topic(Topic),
    Edit(EditId),
}

/// A subject is forgotten as it is woken, so a call that is dropped leaves nothing for long.
#[derive(Default)]
pub(crate) struct Waits {
    by_subject: HashMap<Subject, Arc<Notify>>,
    pub sweep_at: Option<Time>,
}

impl Waits {
    pub fn bell(&mut self, subject: Subject) -> Arc<Notify> {
        self.by_subject.entry(subject).or_default().clone()
    }

    pub fn handle_event(&mut self, event: &Event) {
        match event {
            _ if self.by_subject.is_empty() => {}
            Event::Edits { edits, .. } => edits.ids().for_each(|edit| self.wake(Subject::Edit(edit))),
            Event::Connectivity(_) => self.wake_all(),
            _ => {}
        }
    }

    pub fn end_turn(&mut self, attended: &[Topic], now: Time) {
        let count = self.by_subject.len();
        if count <= FEW || self.sweep_at.is_some_and(|at| at <= now) {
            return self.wake_all();
        }
        attended.iter().for_each(|topic| self.wake(Subject::Topic(*topic)));
        self.sweep_at.get_or_insert(now + SWEEP_EVERY.max(SWEEP_PAUSE_PER_SUBJECT * count as u32));
    }

    pub fn wake_all(&mut self) {
        self.sweep_at = None;
        std::mem::take(&mut self.by_subject).into_values().for_each(|bell| bell.notify_waiters());
    }

    fn wake(&mut self, subject: Subject) {
        self.by_subject.remove(&subject).into_iter().for_each(|bell| bell.notify_waiters());
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::GroupId;

    use super::*;

    #[test]
    fn a_turn_wakes_only_its_own_subjects_among_many_and_a_sweep_wakes_the_rest() {
        let topics = Vec::from_iter((0..100).map(|byte| Topic::of_group(GroupId([byte; 32]))));
        let mut waits = Waits::default();
        topics.iter().for_each(|topic| _ = waits.bell(Subject::Topic(*topic)));
        waits.end_turn(&topics[..3], Time(0));
        assert_eq!(waits.by_subject.len(), 97);
        waits.end_turn(&[], waits.sweep_at.unwrap());
        assert!(waits.by_subject.is_empty() && waits.sweep_at.is_none());
    }
}
