//! Threads for the core's slow work.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crossbeam_channel::{RecvTimeoutError, Sender};
use tessellate_relay::{BucketJob, BucketSettings, Job, JobDone, Pool};

use crate::bucket::BucketJobs;
use crate::mailbox::{Input, Mailbox};
use crate::memory::Tidier;
use crate::services::yield_to_live_work;
use crate::timers::TIDY_EVERY;

/// The threads end when this is dropped. The core bounds how many jobs it has under way.
pub struct Jobs {
    bucket: Option<BucketJobs>,
    greetings: Sender<Job>,
    epochs: Sender<Job>,
    lookups: Sender<Job>,
    large_lookups: Sender<Job>,
}

impl Jobs {
    pub fn start(threads: usize, bucket: Option<BucketJobs>, mailbox: &Mailbox) -> io::Result<Jobs> {
        Ok(Jobs {
            bucket,
            greetings: start_pool("greeting", threads, mailbox)?,
            epochs: start_pool("epoch", threads, mailbox)?,
            lookups: start_pool("lookup", threads, mailbox)?,
            large_lookups: start_pool("large lookup", threads, mailbox)?,
        })
    }

    pub fn bucket_settings(&self) -> Option<BucketSettings> {
        self.bucket.as_ref().map(|bucket| bucket.settings)
    }

    pub fn bucket_keeps_versions(&self) -> bool {
        self.bucket.as_ref().is_some_and(BucketJobs::keeps_versions)
    }

    pub fn submit_to_bucket(&self, job: BucketJob) {
        self.bucket.as_ref().expect("the core has been told of a bucket").submit(job)
    }

    pub fn submit(&self, job: Job) {
        let pool = match job.pool() {
            Pool::Epochs => &self.epochs,
            Pool::Greetings => &self.greetings,
            Pool::Lookups => &self.lookups,
            Pool::LargeLookups => &self.large_lookups,
        };
        pool.send(job).expect("job threads outlive the driver")
    }
}

fn start_pool(name: &str, threads: usize, mailbox: &Mailbox) -> io::Result<Sender<Job>> {
    let (sender, receiver) = crossbeam_channel::unbounded::<Job>();
    for _ in 0..threads {
        let (receiver, mailbox) = (receiver.clone(), mailbox.clone());
        std::thread::Builder::new().name(name.into()).spawn(move || {
            yield_to_live_work();
            let mut tidier = Tidier::new();
            loop {
                match receiver.recv_timeout(TIDY_EVERY) {
                    Ok(job) => mailbox.post(Input::JobDone(Box::new(run(job)))),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
                tidier.tidy_if_due();
            }
        })?;
    }
    Ok(sender)
}

fn run(job: Job) -> JobDone {
    // The core would wait for this job for ever. The panic has been logged.
    catch_unwind(AssertUnwindSafe(|| job.run())).unwrap_or_else(|_| std::process::exit(1))
}
