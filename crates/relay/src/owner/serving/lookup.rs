//! Answering a lookup of a user's devices, and keeping revoked ones out of its inbox.
//! Folding checks signatures, so it runs as a job.

use std::sync::Arc;

use tessellate_group::{Assumption, Directory, InboxAccess, Mail, PackageKind};
use tessellate_storage::Store;
use tessellate_wire::listing::{Endorses, Listed, Listing};
use tessellate_wire::log::{Heads, Records, Run};
use tessellate_wire::peer::{DirectoryCheck, ListingQuestion};
use tessellate_wire::{DeviceId, Federation, GroupId, Hash, NodeId, Refusal, RelaySigner, Topic, UserId};

use super::backfill::{Page, read_page};
use crate::epochs::Caller;
use crate::job::Work;
use crate::owner::Shared;
use crate::{Job, Output};

const MAX_RUNNING: usize = 8192;
/// While running lookups hold this much, only small ones may start.
const CROWDED_BYTES: usize = 16 << 20;
const SMALL_BYTES: usize = 64 << 10;
/// About 10,000 invitations.
const SIFTED_BYTES: usize = 2 << 20;
/// A device sends a record again until it is saved, at one relay after another.
const MAX_COPIES_PAST_QUOTA: usize = 16;

#[derive(Default)]
pub struct RunningLookups {
    count: usize,
    bytes: usize,
}

#[derive(Debug)]
pub struct Lookup {
    user: UserId,
    purpose: Purpose,
    runs: Vec<Run>,
    read_bytes: usize,
    federation: Arc<Federation>,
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
    },
    InboxFetch(InboxFetch),
    /// `asker` is the node of this relay that owns the group.
    Check {
        asker: NodeId,
        check: DirectoryCheck,
        assumptions: Vec<Assumption>,
    },
    Carry,
}

#[derive(Debug)]
pub(in crate::owner) struct InboxFetch {
    pub caller: Caller,
    pub cursor: Heads,
    pub max_bytes: u32,
}

#[derive(Debug)]
pub struct Found {
    answer: Answer,
    read_bytes: usize,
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
}

impl Lookup {
    pub fn run(self) -> Found {
        let Lookup { user, purpose, runs, read_bytes, federation } = self;
        let records: Vec<&[u8]> = runs.iter().flat_map(|run| run.records.iter()).collect();
        let fold = || fold(user, &records, &federation);
        let answer = match purpose {
            Purpose::Listing { asker, question, signer, sends_records, unix_s } => {
                let directory = fold();
                let records: Records = directory.records().into_iter().collect();
                let listed = Listed { user, nonce: question.nonce, records: Listed::digest_of(&records) };
                let endorsed: Vec<Hash> =
                    if question.is_by_user { directory.endorsable(unix_s) } else { Vec::new() };
                let listing = Listing {
                    signed: signer.sign(listed),
                    records: if sends_records { records } else { Records::default() },
                    endorsements: endorsed.into_iter().map(|hash| signer.sign(Endorses(hash))).collect(),
                };
                Answer::Listing { asker, session: question.session, listing: Box::new(listing) }
            }
            // Only a device's own list shows who linked it. A new one publishes that first, and asks again.
            Purpose::InboxFetch(fetch) => {
                let access = match records.iter().any(|record| bears_on_trust(record)) {
                    true => fold().inbox_access(fetch.caller.device),
                    false => InboxAccess::Whole,
                };
                Answer::InboxFetch(fetch, access)
            }
            Purpose::Check { asker, check, assumptions } => {
                Answer::Check { asker, check, assumptions, directory: fold_trust(user, &runs, &federation) }
            }
            Purpose::Carry => Answer::Carry(user, fold_trust(user, &runs, &federation)),
        };
        Found { answer, read_bytes }
    }
}

impl RunningLookups {
    /// Returns whether there was room for it.
    pub(super) fn start(&mut self, shared: &mut Shared<impl Store>, user: UserId, purpose: Purpose) -> bool {
        if self.count >= MAX_RUNNING {
            return false;
        }
        let is_crowded = self.bytes >= CROWDED_BYTES;
        let page = read_keys(shared, user, if is_crowded { SMALL_BYTES } else { usize::MAX });
        if is_crowded && page.more {
            return false;
        }
        (self.count, self.bytes) = (self.count + 1, self.bytes + page.bytes);
        let federation = shared.cx.federation.clone();
        let lookup = Lookup { user, purpose, runs: page.runs, read_bytes: page.bytes, federation };
        shared.cx.outputs.push_back(Output::Job(Job(Work::Lookup(lookup))));
        true
    }

    pub(super) fn finish(&mut self, Found { answer, read_bytes }: Found) -> Answer {
        (self.count, self.bytes) = (self.count - 1, self.bytes - read_bytes);
        assert!(self.count > 0 || self.bytes == 0);
        answer
    }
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

/// Spares the user's other devices the revocations that a revoked one would send in revenge.
pub fn check_keys_mail(shared: &mut Shared<impl Store>, user: UserId, record: &[u8]) -> Result<(), Refusal> {
    let Some(Mail::Revocation(revocation)) = Mail::in_record(record) else { return Ok(()) };
    let directory = fold_trust(user, &read_keys(shared, user, usize::MAX).runs, &shared.cx.federation);
    let is_resent = directory.revocation(&revocation.hash()).is_some();
    if is_resent || !directory.is_disowned(&revocation.signer) { Ok(()) } else { Err(Refusal::BadCredential) }
}

/// Whether to take these records although the user has no quota left.
pub fn are_needed_to_revoke(shared: &mut Shared<impl Store>, user: UserId, records: &Records) -> bool {
    if !records.iter().all(|record| Mail::in_record(record).is_some_and(|mail| mail.may_help_to_revoke())) {
        return false;
    }
    let runs = read_keys(shared, user, usize::MAX).runs;
    let held: Vec<_> = runs.iter().flat_map(|run| run.records.iter()).collect();
    let mut directory = fold(user, &held, &shared.cx.federation);
    records.iter().all(|record| match held.iter().filter(|earlier| **earlier == record).count() {
        0 => directory.insert_to_revoke(record, |endorsement| endorsement.is_valid(&shared.cx.federation)),
        copies => copies < MAX_COPIES_PAST_QUOTA,
    })
}

fn read_keys(shared: &mut Shared<impl Store>, user: UserId, max_bytes: usize) -> Page {
    let topic = Topic::Keys(user);
    shared.peek(&topic, |state, store| read_page(store, &topic, &state.logs, &Heads::new(), max_bytes))
}

/// Newest first, so that no signature of a superseded list is checked.
fn fold(user: UserId, records: &[&[u8]], federation: &Federation) -> Directory {
    let mut directory = Directory::new(user);
    directory.insert(records.iter().rev(), |endorsement| endorsement.is_valid(federation));
    directory
}

/// All that says which credentials are trusted, at a fraction of the cost.
fn fold_trust(user: UserId, runs: &[Run], federation: &Federation) -> Directory {
    let records = runs.iter().flat_map(|run| run.records.iter()).filter(|record| bears_on_trust(record));
    fold(user, &records.collect::<Vec<_>>(), federation)
}

/// Without such a record, every device of the user is trusted.
fn bears_on_trust(record: &[u8]) -> bool {
    match Mail::in_record(record) {
        Some(Mail::Revocation(_) | Mail::Confirmed(..)) => true,
        Some(Mail::Packages { packages, .. }) => {
            packages.iter().any(|package| package.kind == PackageKind::Code)
        }
        _ => false,
    }
}
