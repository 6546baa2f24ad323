//! Answering a lookup of a user's devices. Folding checks signatures, so it runs as a job.

use tessellate_group::{Directory, Mail, Revocation};
use tessellate_storage::Store;
use tessellate_wire::device::ToDevice;
use tessellate_wire::link::Pace;
use tessellate_wire::log::{Heads, Records, Run};
use tessellate_wire::record::Record;
use tessellate_wire::{Refusal, Topic, UserId, decode};

use super::Owner;
use super::backfill::read_page;
use crate::job::Work;
use crate::{Job, Output};

const MAX_RUNNING: usize = 8192;

#[derive(Debug)]
pub struct Lookup {
    session: u64,
    user: UserId,
    runs: Vec<Run>,
}

#[derive(Debug)]
pub struct Found {
    session: u64,
    user: UserId,
    records: Records,
}

impl Lookup {
    pub fn run(self) -> Found {
        let mut directory = Directory::new(self.user);
        for record in self.runs.iter().flat_map(|run| run.records.iter()) {
            directory.insert(record);
        }
        Found { session: self.session, user: self.user, records: directory.records().into_iter().collect() }
    }
}

impl<S: Store> Owner<S> {
    pub(super) fn look_up(&mut self, session: u64, user: UserId) -> Result<(), Refusal> {
        // A node that is still catching up may lack a revocation.
        if self.running_lookups >= MAX_RUNNING || self.repair.repairing_since.is_some() {
            return Err(Refusal::Later { retry_ms: 500 });
        }
        self.running_lookups += 1;
        let runs = self.read_keys(user);
        let lookup = Lookup { session, user, runs };
        self.cx.outputs.push_back(Output::Job(Job(Work::Lookup(lookup))));
        Ok(())
    }

    pub fn handle_found(&mut self, Found { session, user, records }: Found) {
        self.running_lookups -= 1;
        self.audiences.links.reply(session, Pace::Now, &ToDevice::Directory { user, records });
    }

    /// Records have no order, so a lost device must not get to revoke the one that revoked it.
    pub(super) fn check_keys_mail(&mut self, user: UserId, record: &[u8]) -> Result<(), Refusal> {
        let Some(revocation) = revocation_in(record) else { return Ok(()) };
        let mut directory = Directory::new(user);
        let runs = self.read_keys(user);
        for earlier in
            runs.iter().flat_map(|run| run.records.iter()).filter(|earlier| revocation_in(earlier).is_some())
        {
            directory.insert(earlier);
        }
        if directory.trusts(&revocation.signer) { Ok(()) } else { Err(Refusal::BadCredential) }
    }

    fn read_keys(&mut self, user: UserId) -> Vec<Run> {
        let topic = Topic::Keys(user);
        self.peek(&topic, |state, store| {
            read_page(store, &topic, &state.logs, &Heads::new(), usize::MAX).runs
        })
    }
}

fn revocation_in(record: &[u8]) -> Option<Revocation> {
    let Ok(Record::Authored(authored)) = Record::parse(record) else { return None };
    if let Ok(Mail::Revocation(revocation)) = decode(authored.body) { Some(revocation) } else { None }
}
