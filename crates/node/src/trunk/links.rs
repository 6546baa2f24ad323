//! A node's links, and which of them need work. A turn visits only those, however many links there are.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use quinn_proto::ConnectionEvent;

use super::link::Link;

#[derive(Default)]
pub struct Links {
    all: BTreeMap<usize, Entry>,
    with_input: Vec<usize>,
    /// Links that were lent out since their last flush, and so may have something to send.
    touched: Vec<usize>,
    deadlines: BTreeSet<(Instant, usize)>,
    /// Links that were backed up or full at their last flush.
    strained: BTreeSet<usize>,
}

struct Entry {
    link: Link,
    has_input: bool,
    is_touched: bool,
    deadline: Option<Instant>,
}

impl Links {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn insert(&mut self, handle: usize, link: Link) {
        let old = self.all.insert(handle, Entry { link, has_input: true, is_touched: false, deadline: None });
        assert!(old.is_none(), "a handle is used again only after its link has drained");
        self.with_input.push(handle);
        self.get_mut(handle);
    }

    pub fn get(&self, handle: usize) -> Option<&Link> {
        self.all.get(&handle).map(|entry| &entry.link)
    }

    pub fn get_mut(&mut self, handle: usize) -> Option<&mut Link> {
        let entry = self.all.get_mut(&handle)?;
        if !std::mem::replace(&mut entry.is_touched, true) {
            self.touched.push(handle);
        }
        Some(&mut entry.link)
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &Link)> {
        self.all.iter().map(|(handle, entry)| (*handle, &entry.link))
    }

    pub fn handles(&self) -> Vec<usize> {
        self.all.keys().copied().collect()
    }

    pub fn strained(&self) -> impl Iterator<Item = &Link> {
        self.strained.iter().filter_map(|handle| self.get(*handle))
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub fn handle_event(&mut self, handle: usize, event: ConnectionEvent) {
        if let Some(entry) = self.all.get_mut(&handle) {
            entry.link.handle_event(event);
            if !std::mem::replace(&mut entry.has_input, true) {
                self.with_input.push(handle);
            }
        }
    }

    /// The links that have had a packet, or whose deadline has come.
    pub fn take_due(&mut self, now: Instant) -> Vec<usize> {
        let mut due = std::mem::take(&mut self.with_input);
        while let Some((_, handle)) = self.deadlines.first().copied().filter(|(deadline, _)| *deadline <= now)
        {
            self.deadlines.pop_first();
            let entry = self.all.get_mut(&handle).expect("a deadline goes with its link");
            entry.deadline = None;
            due.extend(Some(handle).filter(|_| !entry.has_input));
        }
        due.retain(|handle| self.all.get_mut(handle).map(|entry| entry.has_input = false).is_some());
        due
    }

    /// Calls `flush` for each link that was touched, and notes when each needs work again.
    pub fn flush(&mut self, mut flush: impl FnMut(usize, &mut Link)) {
        for handle in self.touched.drain(..) {
            let Some(entry) = self.all.get_mut(&handle).filter(|entry| entry.is_touched) else { continue };
            entry.is_touched = false;
            flush(handle, &mut entry.link);
            let old = std::mem::replace(&mut entry.deadline, entry.link.deadline());
            if old != entry.deadline {
                old.map(|deadline| self.deadlines.remove(&(deadline, handle)));
                self.deadlines.extend(entry.deadline.map(|deadline| (deadline, handle)));
            }
            match entry.link.is_full || entry.link.is_backed_up() {
                true => self.strained.insert(handle),
                false => self.strained.remove(&handle),
            };
        }
    }

    pub fn remove(&mut self, handle: usize) {
        if let Some(deadline) = self.all.remove(&handle).and_then(|entry| entry.deadline) {
            self.deadlines.remove(&(deadline, handle));
        }
        self.strained.remove(&handle);
    }
}
