//! Serving past epochs to devices and peers, within the node's budgets for backfill and repair.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tessellate_wire::budget::Budget;
use tessellate_wire::epoch::{Epoch, EpochPeerMessage, EpochReply};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{GroupId, Hash, NodeId, Time};

use super::busy::Group;
use super::learning::tell_holds;
use super::rows::{self, Welcomes};
use super::timers::{LONGEST_PAUSE, PAGES_BURST, POLL};
use super::{Host, chapters, welcomes};

/// A page this small is charged but holds nothing up, so routine changes never wait for a budget.
pub const SMALL_PAGE_BYTES: u64 = 16 << 10;
/// One reading of a large page serves up to so many sessions, and crosses to each of their gateways once.
pub const SHARERS: usize = 16;
/// A group's large pages cross a trunk at this rate at most, since other groups' edits wait behind them.
const GROUP_BYTES_PER_S: u64 = 16 << 20;
/// About what a certificate adds to a value.
const CERTIFICATE_BYTES: usize = 400;

/// Apart from the budgets for records, which a storm of backfill keeps empty.
#[derive(Default)]
pub struct PageBudgets {
    devices: Budget,
    /// One for each relay, so that a liar uses up only its own.
    peers: [Budget; RELAYS],
}

/// The pages that a group owes: at most one to each session, served in rotation.
#[derive(Default)]
pub struct Pages {
    owed: BTreeMap<u64, Page>,
    /// Large ones that wait for room on the trunk to their session's gateway, which would close if it overflowed.
    held: BTreeMap<u64, Page>,
    next_session: u64,
    resume_at: Time,
}

#[derive(Clone, PartialEq)]
enum Page {
    Epochs(Range<u64>),
    Chapters { newest: Hash },
}

impl Pages {
    pub fn owe_chapters(&mut self, session: u64, newest: Hash) {
        self.replace(session, Page::Chapters { newest });
    }

    pub fn owe(&mut self, session: u64, epochs: Range<u64>) {
        self.replace(session, Page::Epochs(epochs));
    }

    fn replace(&mut self, session: u64, page: Page) {
        self.held.remove(&session);
        self.owed.insert(session, page);
    }

    fn take_next(&mut self) -> Option<(u64, Page)> {
        let session = *self.owed.range(self.next_session..).chain(&self.owed).next()?.0;
        self.next_session = session.wrapping_add(1);
        self.owed.remove_entry(&session)
    }
}

impl PageBudgets {
    /// A peer that is over its budget hears nothing, and asks again.
    pub fn send_chapters(&mut self, host: &mut impl Host, to: NodeId, group: GroupId, newest: Hash) {
        let (now, budget) = (host.clock().now, &mut self.peers[to.relay.index()]);
        if budget.wait(now, PAGES_BURST).is_zero() {
            let page = chapters::page(host.store(), group, newest);
            budget.spend(now, chapters_size(&page), host.limits().repair_bytes_per_s);
            host.send(to, EpochPeerMessage::Chapters { group, page });
        }
    }

    /// A peer that is over its budget gets `None`, and asks again.
    pub fn read_welcomes(
        &mut self,
        host: &mut impl Host,
        to: NodeId,
        group: GroupId,
        epochs: &[u64],
    ) -> Option<Vec<(u64, Bytes)>> {
        let (now, budget) = (host.clock().now, &mut self.peers[to.relay.index()]);
        budget.wait(now, PAGES_BURST).is_zero().then(|| {
            let page = welcomes::page(host.store(), group, epochs);
            let bytes = page.iter().map(|(_, welcome)| welcome.len()).sum::<usize>()
                + epochs.len() * CERTIFICATE_BYTES;
            budget.spend(now, bytes as u64, host.limits().repair_bytes_per_s);
            page
        })
    }

    /// Needs no busy group, so that serving a peer's repair costs no memory. A peer that is over its budget
    /// hears only what this node holds, and asks again.
    pub fn answer_peer(&mut self, host: &mut impl Host, to: NodeId, group: GroupId, from: u64) {
        let Some(standing) = rows::STANDING.get(host.store(), group, &()) else { return };
        let (newest, now, budget) = (standing.epoch, host.clock().now, &mut self.peers[to.relay.index()]);
        if from > newest || !budget.wait(now, PAGES_BURST).is_zero() {
            return tell_holds(host, to, group, newest);
        }
        let first = rows::horizon(host.store(), group).first;
        let numbers = if from < first { first..first + 1 } else { from..newest + 1 };
        let mut epochs = rows::epochs(host.store(), group, numbers, Welcomes::With);
        budget.spend(now, size(&epochs), host.limits().repair_bytes_per_s);
        match epochs.pop_if(|_| from < first) {
            Some(checkpoint) => host.send(to, EpochPeerMessage::Checkpoint(Box::new(checkpoint))),
            None => host.send(to, EpochPeerMessage::Epochs { group, epochs, newest }),
        }
        // Those may not be on this disk yet, so they do not count towards a release.
        tell_holds(host, to, group, newest);
    }
}

impl<H: Host> Group<'_, H> {
    /// The node's debt delays only the groups that have just added to it.
    pub fn tend_pages(&mut self) {
        let pages = &mut self.busy.pages;
        pages.owed.extend(pages.held.extract_if(.., |session, _| self.host.has_room(*session)));
        while !self.pages.owed.is_empty() && self.is_due(self.pages.resume_at) {
            let Some((session, page)) = self.pages.take_next() else { break };
            let has_room = self.host.has_room(session);
            let fits = |bytes| has_room || bytes <= SMALL_PAGE_BYTES;
            let mut sessions = vec![session];
            let bytes = match page.clone() {
                Page::Epochs(numbers) => self.send_page(&mut sessions, numbers, fits),
                Page::Chapters { newest } => {
                    let page = chapters::page(self.host.store(), self.id, newest);
                    let bytes = chapters_size(&page);
                    if fits(bytes) {
                        self.reply(session, EpochReply::Chapters(page));
                    }
                    bytes
                }
            };
            if !fits(bytes) {
                self.pages.held.insert(session, page);
            }
            let budget = &mut self.budgets.devices;
            budget.spend(self.now, bytes * sessions.len() as u64, self.host.limits().backfill_bytes_per_s);
            if bytes > SMALL_PAGE_BYTES {
                let sending = if has_room { time_to_send(bytes) } else { Duration::ZERO };
                let pause = budget.wait(self.now, PAGES_BURST).max(sending);
                self.busy.pages.resume_at = self.now + pause.min(LONGEST_PAUSE);
            }
        }
        if !self.pages.held.is_empty() {
            self.wake_by(self.now + POLL);
        }
    }

    /// Sends the page to the one session if it fits, and returns its size. It adds those that have shared it.
    fn send_page(&mut self, sessions: &mut Vec<u64>, numbers: Range<u64>, fits: impl Fn(u64) -> bool) -> u64 {
        let (first, newest) = (self.horizon().first, numbers.end - 1);
        if numbers.start >= first {
            let epochs = rows::epochs(self.host.store(), self.id, numbers.clone(), Welcomes::Without);
            let bytes = size(&epochs);
            if fits(bytes) {
                let affordable = self.host.limits().backfill_bytes_per_s / bytes.max(1) / SHARERS as u64;
                let page = Page::Epochs(numbers.clone());
                let others = (self.busy.pages.owed)
                    .extract_if(sessions[0].., |session, owed| *owed == page && self.host.has_room(*session));
                let count = if bytes > SMALL_PAGE_BYTES { (SHARERS - 1).min(affordable as usize) } else { 0 };
                sessions.extend(others.take(count).map(|(session, _)| session));
                let mut replies = self.notices_for(numbers);
                replies.push(EpochReply::Epochs { epochs, newest });
                self.host.reply_to_all(sessions, self.id, replies);
            }
            return bytes;
        }
        // All that the session may read may have been dropped since it asked.
        let Some(checkpoint) = rows::epoch(self.host.store(), self.id, first).filter(|_| first <= newest)
        else {
            return 0;
        };
        let bytes = checkpoint.value.welcome.len() as u64;
        if fits(bytes) {
            self.tell_trimmed(sessions[0], None, Some(Box::new(checkpoint.into())));
        }
        bytes
    }
}

/// Those who ask meanwhile share the next one.
pub fn time_to_send(bytes: u64) -> Duration {
    Duration::from_micros(bytes * 1_000_000 / GROUP_BYTES_PER_S)
}

pub fn size(epochs: &[Epoch]) -> u64 {
    epochs.iter().map(|epoch| epoch.value.size() + CERTIFICATE_BYTES).sum::<usize>() as u64
}

fn chapters_size(page: &[Bytes]) -> u64 {
    page.iter().map(|chapter| chapter.len() as u64).sum()
}
