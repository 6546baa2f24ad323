//! Work too slow for the main thread.

use crate::epochs;
use crate::gateway::{Admission, Verdict};
use crate::owner::{Found, Lookup};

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

impl Job {
    /// A crowd brings thousands of these at once, and other jobs must not wait behind them.
    pub fn is_greeting(&self) -> bool {
        matches!(self.0, Work::Admit(_))
    }

    pub fn run(self) -> JobDone {
        JobDone(match self.0 {
            Work::Admit(admission) => Outcome::Admit(admission.run()),
            Work::Lookup(lookup) => Outcome::Lookup(lookup.run()),
            Work::Epoch(job) => Outcome::Epoch(Box::new(job.run())),
        })
    }
}
