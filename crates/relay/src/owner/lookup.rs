//! Answering a lookup of a user's devices. Folding checks signatures, so it runs as a job.

use tessellate_group::{Directory, Mail, Revocation};
use tessellate_storage::Store;
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tessellate_wire::link::Pace;
use tessellate_wire::log::{Heads, Records, Run};
use tessellate_wire::record::Record;
use tessellate_wire::{Refusal, Topic, UserId, decode};

use super::Owner;
use super::backfill::{Page, read_page};
use crate::job::Work;
use crate::{Job, Output};

const MAX_RUNNING: usize = 8192;
/// While running lookups hold this much, only small ones may start.
const CROWDED_BYTES: usize = 16 << 20;
const SMALL_BYTES: usize = 64 << 10;
/// Leaves room for the other messages of its frame.
const MAX_DIRECTORY_BYTES: usize = MAX_FRAME_BYTES - (1 << 20);

#[derive(Default)]
pub struct RunningLookups {
    count: usize,
    bytes: usize,
}

#[derive(Debug)]
pub struct Lookup {
    session: u64,
    user: UserId,
    runs: Vec<Run>,
    read_bytes: usize,
}

#[derive(Debug)]
pub struct Found {
    session: u64,
    user: UserId,
    records: Records,
    read_bytes: usize,
}

impl Lookup {
    pub fn run(self) -> Found {
        let mut directory = Directory::new(self.user);
        for record in self.runs.iter().flat_map(|run| run.records.iter()) {
            directory.insert(record);
        }
        let Lookup { session, user, read_bytes, .. } = self;
        Found { session, user, records: directory.records().into_iter().collect(), read_bytes }
    }
}

impl<S: Store> Owner<S> {
    pub(super) fn look_up(&mut self, session: u64, user: UserId) -> Result<(), Refusal> {
        const LATER: Refusal = Refusal::Later { retry_ms: 500 };
        // A node that is still catching up may lack a revocation.
        if self.lookups.count >= MAX_RUNNING || self.repair.repairing_since.is_some() {
            return Err(LATER);
        }
        let is_crowded = self.lookups.bytes >= CROWDED_BYTES;
        let page = self.read_keys(user, if is_crowded { SMALL_BYTES } else { usize::MAX });
        if is_crowded && page.more {
            return Err(LATER);
        }
        self.lookups.count += 1;
        self.lookups.bytes += page.bytes;
        let lookup = Lookup { session, user, runs: page.runs, read_bytes: page.bytes };
        self.cx.outputs.push_back(Output::Job(Job(Work::Lookup(lookup))));
        Ok(())
    }

    pub fn handle_found(&mut self, Found { session, user, records, read_bytes }: Found) {
        self.lookups.count -= 1;
        self.lookups.bytes -= read_bytes;
        let verdict = if records.0.len() > MAX_DIRECTORY_BYTES {
            Err(Refusal::TooLarge { what: "a user's directory".into(), limit: MAX_DIRECTORY_BYTES as u64 })
        } else {
            self.audiences.links.check_room(session)
        };
        match verdict {
            Ok(()) => self.audiences.links.reply(session, Pace::Now, &ToDevice::Directory { user, records }),
            Err(refusal) => self.refuse(session, Topic::Keys(user), Operation::Lookup, refusal),
        }
    }

    /// Records have no order, so a lost device must not get to revoke the one that revoked it.
    pub(super) fn check_keys_mail(&mut self, user: UserId, record: &[u8]) -> Result<(), Refusal> {
        let Some(revocation) = revocation_in(record) else { return Ok(()) };
        let mut directory = Directory::new(user);
        let runs = self.read_keys(user, usize::MAX).runs;
        for earlier in
            runs.iter().flat_map(|run| run.records.iter()).filter(|earlier| revocation_in(earlier).is_some())
        {
            directory.insert(earlier);
        }
        if directory.trusts(&revocation.signer) { Ok(()) } else { Err(Refusal::BadCredential) }
    }

    fn read_keys(&mut self, user: UserId, max_bytes: usize) -> Page {
        let topic = Topic::Keys(user);
        self.peek(&topic, |state, store| read_page(store, &topic, &state.logs, &Heads::new(), max_bytes))
    }
}

fn revocation_in(record: &[u8]) -> Option<Revocation> {
    let Ok(Record::Authored(authored)) = Record::parse(record) else { return None };
    if let Ok(Mail::Revocation(revocation)) = decode(authored.body) { Some(revocation) } else { None }
}
