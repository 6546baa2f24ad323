//! Answering a lookup of a user's devices. Folding checks signatures, so it runs as a job.

use tessellate_group::Directory;
use tessellate_storage::Store;
use tessellate_wire::device::ToDevice;
use tessellate_wire::link::Pace;
use tessellate_wire::log::{Heads, Records, Run};
use tessellate_wire::{Refusal, Topic, UserId};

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
        if self.running_lookups >= MAX_RUNNING {
            return Err(Refusal::Later { retry_ms: 500 });
        }
        self.running_lookups += 1;
        let topic = Topic::Keys(user);
        let runs = self.peek(&topic, |state, store| read_page(store, &topic, &state.logs, &Heads::new(), usize::MAX).runs);
        let lookup = Lookup { session, user, runs };
        self.cx.outputs.push_back(Output::Job(Job(Work::Lookup(lookup))));
        Ok(())
    }

    pub fn handle_found(&mut self, Found { session, user, records }: Found) {
        self.running_lookups -= 1;
        self.audiences.links.reply(session, Pace::Now, &ToDevice::Directory { user, records });
    }
}
