//! Work too slow for the main thread.

use std::collections::VecDeque;

use crate::context::{Context, Outgoing};
use crate::gateway::{Admission, Verdict};
use crate::owner::{Found, Lookup};
use crate::{Output, epochs};

#[derive(Debug)]
pub struct Job(pub(crate) Work);

#[derive(Debug)]
pub struct JobDone(pub(crate) Outcome);

#[derive(Debug)]
pub(crate) enum Work {
    Admit(Admission),
    Lookup(Lookup),
    Epoch(Box<epochs::Job>),
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Admit(Verdict),
    Lookup(Found),
    Epoch(Box<epochs::JobDone>),
}

/// Each has threads of its own, so that no kind of job waits behind another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Pool {
    Epochs,
    /// A crowd brings thousands at once.
    Greetings,
    Lookups,
    /// A page of a swollen directory takes seconds.
    LargeLookups,
}

impl Job {
    pub fn pool(&self) -> Pool {
        match &self.0 {
            Work::Epoch(_) => Pool::Epochs,
            Work::Admit(_) => Pool::Greetings,
            Work::Lookup(lookup) if lookup.is_large() => Pool::LargeLookups,
            Work::Lookup(_) => Pool::Lookups,
        }
    }

    pub fn run(self) -> JobDone {
        JobDone(match self.0 {
            Work::Admit(admission) => Outcome::Admit(admission.run()),
            Work::Lookup(lookup) => Outcome::Lookup(lookup.run()),
            Work::Epoch(job) => Outcome::Epoch(Box::new(job.run())),
        })
    }
}

/// Those that the driver has yet to take: one for each [`Outgoing::OwnerJob`].
#[derive(Default)]
pub struct OwnerJobs(VecDeque<Output>);

impl OwnerJobs {
    pub fn push(&mut self, cx: &mut Context, job: Output) {
        self.0.push_back(job);
        cx.outputs.push_back(Outgoing::OwnerJob);
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.0.pop_front()
    }
}
