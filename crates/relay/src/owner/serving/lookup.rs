//! Answering a lookup of a user's devices, and keeping revoked ones out of its inbox.
//! Folding checks signatures, so it runs as a job.

use tessellate_group::{Directory, InboxAccess, Mail, Revocation};
use tessellate_storage::Store;
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tessellate_wire::link::Pace;
use tessellate_wire::log::{Heads, Records, Run};
use tessellate_wire::{DeviceId, Refusal, Topic, UserId};

use super::backfill::{Page, read_page};
use crate::epochs::Caller;
use crate::job::Work;
use crate::owner::Owner;
use crate::{Job, Output};

const MAX_RUNNING: usize = 8192;
/// While running lookups hold this much, only small ones may start.
const CROWDED_BYTES: usize = 16 << 20;
const SMALL_BYTES: usize = 64 << 10;
/// About 10,000 invitations.
const SIFTED_BYTES: usize = 2 << 20;
/// Leaves room for the other messages of its frame.
const MAX_DIRECTORY_BYTES: usize = MAX_FRAME_BYTES - (1 << 20);

#[derive(Default)]
pub struct RunningLookups {
    count: usize,
    bytes: usize,
}

#[derive(Debug)]
pub struct Lookup {
    asked: Asked,
    runs: Vec<Run>,
}

#[derive(Debug)]
pub struct Found {
    asked: Asked,
    /// The directory's records, if they were asked for.
    records: Records,
    /// The caller's, if it is fetching from the inbox.
    access: InboxAccess,
}

#[derive(Debug)]
struct Asked {
    caller: Caller,
    user: UserId,
    purpose: Purpose,
    read_bytes: usize,
}

#[derive(Debug)]
enum Purpose {
    Directory,
    InboxFetch { cursor: Heads, max_bytes: u32 },
}

impl Lookup {
    pub fn run(self) -> Found {
        let records = || self.runs.iter().flat_map(|run| run.records.iter());
        let fold = || {
            let mut directory = Directory::new(self.asked.user);
            records().for_each(|record| _ = directory.insert(record));
            directory
        };
        // Only a device's own list shows who linked it. A new one publishes that first, and asks again.
        let access = || match records().any(|record| revocation_in(record).is_some()) {
            true => fold().inbox_access(self.asked.caller.device),
            false => InboxAccess::Whole,
        };
        let (records, access) = match self.asked.purpose {
            Purpose::Directory => (fold().records().into_iter().collect(), InboxAccess::None),
            Purpose::InboxFetch { .. } => (Records::default(), access()),
        };
        Found { asked: self.asked, records, access }
    }
}

impl<S: Store> Owner<S> {
    pub(super) fn look_up(&mut self, caller: Caller, user: UserId) -> Result<(), Refusal> {
        self.start_lookup(caller, user, Purpose::Directory)
    }

    /// Queues the fetch unless the caller turns out to be revoked.
    pub(super) fn vet_inbox_fetch(
        &mut self,
        caller: Caller,
        cursor: Heads,
        max_bytes: u32,
    ) -> Result<(), Refusal> {
        self.start_lookup(caller, caller.user, Purpose::InboxFetch { cursor, max_bytes })
    }

    fn start_lookup(&mut self, caller: Caller, user: UserId, purpose: Purpose) -> Result<(), Refusal> {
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
        let lookup =
            Lookup { asked: Asked { caller, user, purpose, read_bytes: page.bytes }, runs: page.runs };
        self.cx.outputs.push_back(Output::Job(Job(Work::Lookup(lookup))));
        Ok(())
    }

    pub fn handle_found(&mut self, Found { asked, records, access }: Found) {
        let Asked { caller, user, purpose, read_bytes } = asked;
        self.lookups.count -= 1;
        self.lookups.bytes -= read_bytes;
        let (topic, operation, served) = match purpose {
            Purpose::Directory => {
                (Topic::Keys(user), Operation::Lookup, self.send_directory(caller.session, user, records))
            }
            Purpose::InboxFetch { cursor, max_bytes } => {
                let topic = Topic::Inbox(user);
                let served = match access {
                    InboxAccess::Whole => self.queue_fetch(caller, topic, cursor, max_bytes),
                    InboxAccess::Before(revoked) => self.send_invitations(caller, &cursor, &revoked),
                    InboxAccess::None => Err(Refusal::BadCredential),
                };
                (topic, Operation::Fetch, served)
            }
        };
        if let Err(refusal) = served {
            self.refuse(caller.session, topic, operation, refusal);
        }
    }

    fn send_directory(&mut self, session: u64, user: UserId, records: Records) -> Result<(), Refusal> {
        if records.0.len() > MAX_DIRECTORY_BYTES {
            return Err(Refusal::TooLarge {
                what: "a user's directory".into(),
                limit: MAX_DIRECTORY_BYTES as u64,
            });
        }
        self.audiences.links.check_room(session)?;
        self.audiences.links.reply(session, Pace::Now, &ToDevice::Directory { user, records });
        Ok(())
    }

    /// A page cannot leave records out, so this is a list.
    fn send_invitations(
        &mut self,
        caller: Caller,
        cursor: &Heads,
        revoked: &[DeviceId],
    ) -> Result<(), Refusal> {
        self.audiences.links.check_room(caller.session)?;
        let topic = Topic::Inbox(caller.user);
        let page =
            self.peek(&topic, |state, store| read_page(store, &topic, &state.logs, cursor, SIFTED_BYTES));
        let records = page.runs.iter().flat_map(|run| run.records.iter());
        let groups = records.filter_map(|record| Mail::in_record(record)?.invites(revoked)).collect();
        self.audiences.links.reply(caller.session, Pace::Now, &ToDevice::Invitations(groups));
        Ok(())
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
        let is_resent = directory.revocations().contains(&revocation);
        if is_resent || directory.trusts(&revocation.signer) { Ok(()) } else { Err(Refusal::BadCredential) }
    }

    fn read_keys(&mut self, user: UserId, max_bytes: usize) -> Page {
        let topic = Topic::Keys(user);
        self.peek(&topic, |state, store| read_page(store, &topic, &state.logs, &Heads::new(), max_bytes))
    }
}

fn revocation_in(record: &[u8]) -> Option<Revocation> {
    if let Mail::Revocation(revocation) = Mail::in_record(record)? { Some(revocation) } else { None }
}
