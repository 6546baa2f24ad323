//! Answering a lookup of a user's devices, and keeping revoked ones out of its inbox.
//! Folding checks signatures, so it runs as a job.

use std::sync::Arc;

use tessellate_group::{Assumption, Directory, InboxAccess, Mail, PackageKind};
use tessellate_storage::Store;
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tessellate_wire::link::Pace;
use tessellate_wire::listing::{Breadth, Endorsement, Endorses, Listed, Listing};
use tessellate_wire::log::{Heads, Records, Run};
use tessellate_wire::peer::{DirectoryCheck, Lane, ListingQuestion, PeerMessage};
use tessellate_wire::{DeviceId, Federation, GroupId, Hash, NodeId, Refusal, RelaySigner, Topic, UserId};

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
    caller: Caller,
    cursor: Heads,
    max_bytes: u32,
}

#[derive(Debug)]
pub struct Found {
    answer: Answer,
    read_bytes: usize,
}

#[derive(Debug)]
enum Answer {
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

impl<S: Store> Owner<S> {
    pub(super) fn look_up(
        &mut self,
        caller: Caller,
        user: UserId,
        nonce: u64,
        breadth: Breadth,
    ) -> Result<(), Refusal> {
        let is_by_user = caller.user == user;
        let question = ListingQuestion { session: caller.session, user, nonce, breadth, is_by_user };
        let started = self.start_listing(self.shared.cx.id, question);
        // One that cannot answer for itself still passes on what the others say, if the device insists.
        if started.is_err() && breadth == Breadth::Nearest {
            return started;
        }
        let shard = Topic::Keys(user).shard();
        let owners =
            self.shared.cx.id.relay.others().map(|relay| self.shared.cx.federation.owner(relay, shard));
        let mut peers: Vec<_> = (owners.filter_map(|owner| Some((owner, self.shared.cx.peers.get(owner)?))))
            .filter_map(|(owner, peer)| Some((peer.is_busy(), peer.round_trip()?, owner)))
            .collect();
        peers.sort();
        if breadth == Breadth::Nearest {
            peers.truncate(MAJORITY - 1);
        }
        for (.., owner) in peers {
            self.shared.cx.send(owner, Lane::Live, &PeerMessage::AskListing(question));
        }
        started
    }

    pub(in crate::owner) fn start_listing(
        &mut self,
        asker: NodeId,
        question: ListingQuestion,
    ) -> Result<(), Refusal> {
        let (signer, unix_s) = (Box::new(self.shared.cx.signer.clone()), self.shared.cx.clock.unix_s);
        let sends_records = match question.breadth {
            Breadth::Nearest => asker == self.shared.cx.id,
            Breadth::All { records_from } => records_from.contains(self.shared.cx.id.relay),
        };
        self.start_lookup(question.user, Purpose::Listing { asker, question, signer, sends_records, unix_s })
    }

    /// Queues the fetch unless the caller turns out to be revoked.
    pub(super) fn vet_inbox_fetch(
        &mut self,
        caller: Caller,
        cursor: Heads,
        max_bytes: u32,
    ) -> Result<(), Refusal> {
        self.start_lookup(caller.user, Purpose::InboxFetch(InboxFetch { caller, cursor, max_bytes }))
    }

    pub(in crate::owner) fn start_lookup(&mut self, user: UserId, purpose: Purpose) -> Result<(), Refusal> {
        const LATER: Refusal = Refusal::Later { retry_ms: 500 };
        let topic = Topic::Keys(user);
        // A node that is still catching up may lack a revocation.
        let may_lack_some = self.follower.is_repairing()
            || self.reserve.has_gap_in(&topic)
            || !self.shared.cx.owns(topic.shard());
        if self.lookups.count >= MAX_RUNNING || may_lack_some {
            return Err(LATER);
        }
        let is_crowded = self.lookups.bytes >= CROWDED_BYTES;
        let page = self.read_keys(user, if is_crowded { SMALL_BYTES } else { usize::MAX });
        if is_crowded && page.more {
            return Err(LATER);
        }
        self.lookups.count += 1;
        self.lookups.bytes += page.bytes;
        let federation = self.shared.cx.federation.clone();
        let lookup = Lookup { user, purpose, runs: page.runs, read_bytes: page.bytes, federation };
        self.shared.cx.outputs.push_back(Output::Job(Job(Work::Lookup(lookup))));
        Ok(())
    }

    pub fn handle_found(&mut self, Found { answer, read_bytes }: Found) {
        self.lookups.count -= 1;
        self.lookups.bytes -= read_bytes;
        match answer {
            Answer::Listing { asker, session, listing } => self.answer_lookup(asker, session, listing),
            Answer::Check { asker, check, assumptions, directory } => {
                self.finish_check(asker, check, &assumptions, &directory)
            }
            Answer::Carry(user, directory) => self.start_round(user, &directory),
            Answer::InboxFetch(InboxFetch { caller, cursor, max_bytes }, access) => {
                let topic = Topic::Inbox(caller.user);
                let served = match access {
                    InboxAccess::Whole => {
                        self.backfill.queue(&mut self.shared, caller, topic, cursor, max_bytes)
                    }
                    InboxAccess::Before(revoked) => self.send_invitations(caller, &cursor, &revoked),
                    InboxAccess::None => Err(Refusal::BadCredential),
                };
                if let Err(refusal) = served {
                    self.shared.refuse(caller.session, topic, Operation::Fetch, refusal);
                }
            }
        }
    }

    fn answer_lookup(&mut self, asker: NodeId, session: u64, listing: Box<Listing>) {
        if !listing.endorsements.is_empty() && fits_a_frame(&listing) {
            // An endorsement says that what it rests on is synced.
            self.shared.when_synced.push(asker, Lane::Live, PeerMessage::Listing { session, listing });
        } else if asker == self.shared.cx.id {
            self.hand_over_listing(session, listing);
        } else if fits_a_frame(&listing) {
            self.shared.cx.send(asker, Lane::Live, &PeerMessage::Listing { session, listing });
        }
    }

    pub(in crate::owner) fn hand_over_listing(&mut self, session: u64, listing: Box<Listing>) {
        let topic = Topic::Keys(listing.signed.statement.user);
        let room = match fits_a_frame(&listing) {
            true => self.shared.audiences.links.check_room(session),
            false => Err(Refusal::TooLarge {
                what: "a user's directory".into(),
                limit: MAX_DIRECTORY_BYTES as u64,
            }),
        };
        match room {
            Ok(()) => self.shared.audiences.links.reply(session, Pace::Now, &ToDevice::Directory(listing)),
            Err(refusal) => self.shared.refuse(session, topic, Operation::Lookup, refusal),
        }
    }

    /// A page cannot leave records out, so this is a list.
    fn send_invitations(
        &mut self,
        caller: Caller,
        cursor: &Heads,
        revoked: &[DeviceId],
    ) -> Result<(), Refusal> {
        self.shared.audiences.links.check_room(caller.session)?;
        let groups = self.invitations(caller.user, cursor, revoked);
        self.shared.audiences.links.reply(caller.session, Pace::Now, &ToDevice::Invitations(groups));
        Ok(())
    }

    /// Leaves out those whose writer knew that one of these devices is revoked.
    pub(in crate::owner) fn invitations(
        &mut self,
        user: UserId,
        cursor: &Heads,
        revoked: &[DeviceId],
    ) -> Vec<GroupId> {
        let topic = Topic::Inbox(user);
        let page = self
            .shared
            .peek(&topic, |state, store| read_page(store, &topic, &state.logs, cursor, SIFTED_BYTES));
        let records = page.runs.iter().flat_map(|run| run.records.iter());
        records.filter_map(|record| Mail::in_record(record)?.invites(revoked)).collect()
    }

    /// Spares the user's other devices the revocations that a revoked one would send in revenge.
    pub(super) fn check_keys_mail(&mut self, user: UserId, record: &[u8]) -> Result<(), Refusal> {
        let Some(Mail::Revocation(revocation)) = Mail::in_record(record) else { return Ok(()) };
        let directory = fold_trust(user, &self.read_keys(user, usize::MAX).runs, &self.shared.cx.federation);
        let is_resent = directory.revocation(&revocation.hash()).is_some();
        if is_resent || !directory.is_disowned(&revocation.signer) {
            Ok(())
        } else {
            Err(Refusal::BadCredential)
        }
    }

    /// Whether to take these records although the user has no quota left.
    pub(super) fn are_needed_to_revoke(&mut self, user: UserId, records: &Records) -> bool {
        if !records.iter().all(|record| Mail::in_record(record).is_some_and(|mail| mail.may_help_to_revoke()))
        {
            return false;
        }
        let runs = self.read_keys(user, usize::MAX).runs;
        let held: Vec<_> = runs.iter().flat_map(|run| run.records.iter()).collect();
        let mut directory = fold(user, &held, &self.shared.cx.federation);
        records.iter().all(|record| match held.iter().filter(|earlier| **earlier == record).count() {
            0 => directory
                .insert_to_revoke(record, |endorsement| endorsement.is_valid(&self.shared.cx.federation)),
            copies => copies < MAX_COPIES_PAST_QUOTA,
        })
    }

    fn read_keys(&mut self, user: UserId, max_bytes: usize) -> Page {
        let topic = Topic::Keys(user);
        self.shared
            .peek(&topic, |state, store| read_page(store, &topic, &state.logs, &Heads::new(), max_bytes))
    }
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

fn fits_a_frame(listing: &Listing) -> bool {
    listing.records.0.len() + listing.endorsements.len() * size_of::<Endorsement>() <= MAX_DIRECTORY_BYTES
}
