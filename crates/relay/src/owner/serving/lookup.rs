//! Answering a lookup of a user's devices, and keeping revoked ones out of its inbox.
//! Folding checks signatures, so it runs as a job.

use std::sync::Arc;

use tessellate_group::{Assumption, Directory, InboxAccess, Mail, Premise};
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::listing::{Endorses, Listed, Listing};
use tessellate_wire::log::{Head, Heads, Records};
use tessellate_wire::peer::{DirectoryCheck, ListingQuestion};
use tessellate_wire::{
    DeviceId, Federation, GroupId, Hash, NodeId, Refusal, RelaySet, RelaySigner, Topic, UserId,
};

use super::backfill::{Page, read_page};
use super::directory_fold::{Fold, Next, bears_on_trust};
use super::keys_mail::KeysMail;
use crate::epochs::Caller;
use crate::job::Work;
use crate::owner::Shared;
use crate::{Job, Output};

const MAX_RUNNING: usize = 8192;
/// While running lookups of one page hold this much, only small ones may start.
const CROWDED_BYTES: usize = 16 << 20;
const SMALL_BYTES: usize = 64 << 10;
const PAGE_BYTES: usize = 4 << 20;
/// Lookups of more than a page, in all and of one directory.
const MAX_LONG: usize = 6;
const MAX_LONG_OF_USER: usize = 3;
/// About 10,000 invitations.
const SIFTED_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct RunningLookups {
    count: usize,
    bytes: usize,
    long: Vec<UserId>,
}

/// One page's turn in a job.
#[derive(Debug)]
pub struct Lookup {
    reading: Box<Reading>,
    page: Page,
}

#[derive(Debug)]
struct Reading {
    user: UserId,
    topic: Topic,
    purpose: Purpose,
    federation: Arc<Federation>,
    fold: Fold,
    /// Only the positions are kept.
    cursor: Heads,
    /// Where the logs ended at the start, so that a writer cannot keep the lookup going.
    logs: Vec<LogSpan>,
    share: Share,
}

/// What a lookup takes of the room for them.
#[derive(Debug, Clone, Copy)]
struct Share {
    bytes: usize,
    long_of: Option<UserId>,
}

#[derive(Debug)]
pub(in crate::owner) enum Purpose {
    /// `asker` is the node that has the device's session.
    Listing {
        asker: NodeId,
        question: ListingQuestion,
        signer: Box<RelaySigner>,
        sends_records: bool,
        unix_s: u64,
        silent: RelaySet,
    },
    InboxFetch(InboxFetch),
    /// `asker` is a node that owns the group.
    Check {
        asker: NodeId,
        check: DirectoryCheck,
        assumptions: Vec<Assumption>,
    },
    Carry,
    Submission(KeysMail),
}

#[derive(Debug)]
pub(in crate::owner) struct InboxFetch {
    pub caller: Caller,
    pub cursor: Heads,
    pub max_bytes: u32,
}

#[derive(Debug)]
pub struct Found(Step);

#[derive(Debug)]
enum Step {
    ReadOn(Box<Reading>),
    Done(Answer, Share),
}

#[derive(Debug)]
pub(super) enum Answer {
    Listing {
        asker: NodeId,
        session: u64,
        listing: Box<Listing>,
    },
    InboxFetch(InboxFetch, InboxAccess),
    /// The directories here have no devices' packages.
    Check {
        asker: NodeId,
        check: DirectoryCheck,
        assumptions: Vec<Assumption>,
        directory: Directory,
    },
    Carry(UserId, Directory),
    Submission(KeysMail, Result<(), Refusal>),
    /// The directory is too large to fold. With who asked for a listing.
    TooLarge(UserId, Option<(NodeId, u64)>),
}

impl Purpose {
    /// Their chains, if it only checks that the authors of intents are not revoked.
    fn only_authors(&self) -> Option<Vec<Vec<DeviceId>>> {
        let Purpose::Check { assumptions, .. } = self else { return None };
        let chains = assumptions.iter().map(|(premise, _)| match premise {
            Premise::Author { chain, .. } => Some(chain.clone()),
            _ => None,
        });
        chains.collect()
    }
}

impl Lookup {
    pub fn is_large(&self) -> bool {
        self.reading.share.long_of.is_some() || self.reading.share.bytes > SMALL_BYTES
    }

    pub fn run(self) -> Found {
        let Lookup { mut reading, page } = self;
        let records: Vec<&[u8]> = page.runs.iter().flat_map(|run| run.records.iter()).collect();
        let (share, is_whole) = (reading.share, reading.share.long_of.is_none());
        match reading.purpose {
            Purpose::InboxFetch(fetch)
                if is_whole && !records.iter().any(|record| bears_on_trust(record)) =>
            {
                return Found(Step::Done(Answer::InboxFetch(fetch, InboxAccess::Whole), share));
            }
            Purpose::Submission(ref mut mail) => mail.count_copies(&records),
            _ => {}
        }
        for run in &page.runs {
            let position = run.after.position + run.records.iter().count() as u64;
            reading.cursor.retain(|(log, _)| *log != run.log);
            reading.cursor.push((run.log, Head { position, hash: Hash::ZERO }));
        }
        Found(match reading.fold.take_page(&records, !page.more, &reading.federation) {
            Next::Page => Step::ReadOn(reading),
            Next::FirstPage => {
                reading.cursor.clear();
                Step::ReadOn(reading)
            }
            Next::Done => Step::Done(reading.answer(), share),
            Next::TooLarge => Step::Done(reading.give_up(), share),
        })
    }
}

impl Reading {
    fn answer(self) -> Answer {
        let Reading { user, purpose, fold, federation, .. } = self;
        let directory = fold.into_directory();
        match purpose {
            Purpose::Listing { asker, question, signer, sends_records, unix_s, silent } => {
                let records: Records = directory.records().into_iter().collect();
                let listed = Listed { user, nonce: question.nonce, records: Listed::digest_of(&records) };
                let endorsed: Vec<Hash> =
                    if question.is_by_user { directory.endorsable(unix_s, silent) } else { Vec::new() };
                let listing = Listing {
                    signed: signer.sign(listed),
                    records: if sends_records { records } else { Records::default() },
                    endorsements: endorsed.into_iter().map(|hash| signer.sign(Endorses(hash))).collect(),
                };
                Answer::Listing { asker, session: question.session, listing: Box::new(listing) }
            }
            // Only a device's own list shows who linked it. A new one publishes that first, and asks again.
            Purpose::InboxFetch(fetch) => {
                let access = directory.inbox_access(fetch.caller.device);
                Answer::InboxFetch(fetch, access)
            }
            Purpose::Check { asker, check, assumptions } => {
                Answer::Check { asker, check, assumptions, directory }
            }
            Purpose::Carry => Answer::Carry(user, directory),
            Purpose::Submission(mail) => {
                let verdict = mail.judge(Some(directory), &federation);
                Answer::Submission(mail, verdict)
            }
        }
    }

    fn give_up(self) -> Answer {
        let is_about_authors = self.purpose.only_authors().is_some();
        match self.purpose {
            Purpose::Listing { asker, question, .. } => {
                Answer::TooLarge(self.user, Some((asker, question.session)))
            }
            Purpose::Submission(mail) => {
                let verdict = mail.judge(None, &self.federation);
                Answer::Submission(mail, verdict)
            }
            // A thief must not keep its seat by swelling the directory.
            Purpose::Check { asker, check, assumptions } if is_about_authors => {
                Answer::Check { asker, check, assumptions, directory: Directory::new(self.user) }
            }
            Purpose::InboxFetch(_) | Purpose::Check { .. } | Purpose::Carry => {
                Answer::TooLarge(self.user, None)
            }
        }
    }
}

impl RunningLookups {
    pub(super) fn start(
        &mut self,
        shared: &mut Shared<impl Store>,
        user: UserId,
        purpose: Purpose,
    ) -> Result<(), Refusal> {
        const LATER: Refusal = Refusal::Later { retry_ms: 500 };
        let (own_bytes, wants_packages) = match &purpose {
            Purpose::Submission(mail) => (mail.bytes(), mail.is_past_quota()),
            other => (0, matches!(other, Purpose::Listing { .. } | Purpose::InboxFetch(_))),
        };
        if self.count >= MAX_RUNNING || self.long.iter().filter(|of| **of == user).count() >= MAX_LONG_OF_USER
        {
            return Err(LATER);
        }
        let (topic, cursor) = (shared.directory_of(user), Heads::new());
        let is_crowded = self.bytes >= CROWDED_BYTES || shared.heavy_reads.are_spent_on(user.0);
        let logs = shared.peek(&topic, |state, _| state.logs.to_vec());
        let page = read_page(
            &shared.store,
            &topic,
            &logs,
            &cursor,
            if is_crowded { SMALL_BYTES } else { PAGE_BYTES },
        );
        shared.heavy_reads.count(user.0, page.bytes);
        if (is_crowded && (page.more || own_bytes > SMALL_BYTES))
            || (page.more && self.long.len() >= MAX_LONG)
        {
            return Err(LATER);
        }
        let bytes = own_bytes + if page.more { 0 } else { page.bytes };
        let share = Share { bytes, long_of: page.more.then_some(user) };
        (self.count, self.bytes) = (self.count + 1, self.bytes + bytes);
        self.long.extend(share.long_of);
        let (federation, fold) =
            (shared.cx.federation.clone(), Fold::new(user, wants_packages, purpose.only_authors()));
        spawn(
            shared,
            Box::new(Reading { user, topic, purpose, federation, fold, cursor, logs, share }),
            page,
        );
        Ok(())
    }

    /// Returns the answer, or starts on the next page.
    pub(super) fn go_on(&mut self, shared: &mut Shared<impl Store>, Found(step): Found) -> Option<Answer> {
        match step {
            Step::ReadOn(reading) => {
                let page =
                    read_page(&shared.store, &reading.topic, &reading.logs, &reading.cursor, PAGE_BYTES);
                shared.heavy_reads.count(reading.user.0, page.bytes);
                spawn(shared, reading, page);
                None
            }
            Step::Done(answer, Share { bytes, long_of }) => {
                (self.count, self.bytes) = (self.count - 1, self.bytes - bytes);
                assert!(self.count > 0 || self.bytes == 0);
                self.long
                    .iter()
                    .position(|of| Some(*of) == long_of)
                    .map(|place| self.long.swap_remove(place));
                Some(answer)
            }
        }
    }
}

fn spawn(shared: &mut Shared<impl Store>, reading: Box<Reading>, page: Page) {
    shared.jobs.push(&mut shared.cx, Output::Job(Job(Work::Lookup(Lookup { reading, page }))));
}

/// Leaves out those whose writer knew that one of these devices is revoked.
pub fn invitations(
    shared: &mut Shared<impl Store>,
    user: UserId,
    cursor: &Heads,
    revoked: &[DeviceId],
) -> Vec<GroupId> {
    let topic = Topic::Inbox(user);
    let page =
        shared.peek(&topic, |state, store| read_page(store, &topic, &state.logs, cursor, SIFTED_BYTES));
    let records = page.runs.iter().flat_map(|run| run.records.iter());
    records.filter_map(|record| Mail::in_record(record)?.invites(revoked)).collect()
}
