//! Starting [lookups](super::lookup) for devices and peers, and passing on what they find.

use tessellate_group::InboxAccess;
use tessellate_storage::Store;
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tessellate_wire::link::Pace;
use tessellate_wire::listing::{Breadth, Endorsement, Listing};
use tessellate_wire::log::Heads;
use tessellate_wire::peer::{Lane, ListingQuestion, PeerMessage};
use tessellate_wire::{DeviceId, NodeId, Refusal, RelayId, Topic, UserId};

use super::lookup::{Answer, Found, InboxFetch, Purpose, invitations};
use crate::epochs::{Caller, LONG_SILENCE};
use crate::owner::{Owner, Shared};
use crate::peers::Peer;
use crate::timers::QUIET;

/// Leaves room for the other messages of its frame.
const MAX_DIRECTORY_BYTES: usize = MAX_FRAME_BYTES - (1 << 20);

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
        let is_quiet = |peer: &Peer| peer.unheard_for(self.shared.cx.now()) > QUIET;
        let mut peers: Vec<_> = (owners.filter_map(|owner| Some((owner, self.shared.cx.peers.get(owner)?))))
            .filter_map(|(owner, peer)| Some((is_quiet(peer), peer.is_busy(), peer.round_trip()?, owner)))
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
        let (cx, shard) = (&self.shared.cx, Topic::Keys(question.user).shard());
        let is_silent = |relay: &RelayId| {
            cx.peers.get(cx.federation.owner(*relay, shard)).is_some_and(|peer| peer.silence >= LONG_SILENCE)
        };
        let silent = cx.id.relay.others().filter(is_silent).collect();
        self.start_lookup(
            question.user,
            Purpose::Listing { asker, question, signer, sends_records, unix_s, silent },
        )
    }

    /// Queues the fetch unless the caller turns out to be revoked.
    pub(super) fn vet_inbox_fetch(
        &mut self,
        caller: Caller,
        mut cursor: Heads,
        max_bytes: u32,
    ) -> Result<(), Refusal> {
        self.shared.shorten(&Topic::Inbox(caller.user), &mut cursor);
        self.start_lookup(caller.user, Purpose::InboxFetch(InboxFetch { caller, cursor, max_bytes }))
    }

    pub(in crate::owner) fn start_lookup(&mut self, user: UserId, purpose: Purpose) -> Result<(), Refusal> {
        let topic = Topic::Keys(user);
        // A node that is still catching up may lack a revocation.
        let may_lack_some = self.follower.may_lack(&self.shared.cx.peers, topic.shard())
            || self.reserve.has_gap_in(&topic)
            || !self.shared.cx.owns(topic.shard());
        if may_lack_some {
            return Err(Refusal::Later { retry_ms: 500 });
        }
        self.lookups.start(&mut self.shared, user, purpose)
    }

    pub fn handle_found(&mut self, found: Found) {
        let Some(answer) = self.lookups.go_on(&mut self.shared, found) else { return };
        match answer {
            Answer::Submission(mail, verdict) => self.finish_keys_mail(mail, verdict),
            Answer::TooLarge(user, Some((asker, session))) if asker == self.shared.cx.id => {
                self.shared.refuse(session, Topic::Keys(user), Operation::Lookup, too_large())
            }
            Answer::TooLarge(user, _) => tracing::warn!(?user, "a user's directory is too large to read"),
            Answer::Listing { asker, session, listing } => {
                answer_lookup(&mut self.shared, asker, session, listing)
            }
            Answer::Check { asker, check, assumptions, directory } => {
                self.finish_check(asker, check, &assumptions, &directory)
            }
            Answer::Carry(user, directory) => self.carry_to_owners(user, &directory),
            Answer::InboxFetch(InboxFetch { caller, cursor, max_bytes }, access) => {
                let topic = Topic::Inbox(caller.user);
                let served = match access {
                    InboxAccess::Whole => {
                        self.backfill.queue(&mut self.shared, caller, topic, cursor, max_bytes)
                    }
                    InboxAccess::Before(revoked) => {
                        send_invitations(&mut self.shared, caller, &cursor, &revoked)
                    }
                    InboxAccess::None => Err(Refusal::BadCredential),
                };
                if let Err(refusal) = served {
                    self.shared.refuse(caller.session, topic, Operation::Fetch, refusal);
                }
            }
        }
    }
}

fn answer_lookup(shared: &mut Shared<impl Store>, asker: NodeId, session: u64, listing: Box<Listing>) {
    if !listing.endorsements.is_empty() && fits_a_frame(&listing) {
        // An endorsement says that what it rests on is synced.
        shared.when_synced.push(asker, Lane::Live, PeerMessage::Listing { session, listing });
    } else if asker == shared.cx.id {
        hand_over_listing(shared, session, listing);
    } else if fits_a_frame(&listing) {
        shared.cx.send(asker, Lane::Live, &PeerMessage::Listing { session, listing });
    }
}

pub fn hand_over_listing(shared: &mut Shared<impl Store>, session: u64, listing: Box<Listing>) {
    let topic = Topic::Keys(listing.signed.statement.user);
    let room = match fits_a_frame(&listing) {
        true => shared.audiences.links.check_room(session),
        false => Err(too_large()),
    };
    match room {
        Ok(()) => shared.audiences.links.reply(session, Pace::Now, &ToDevice::Directory(listing)),
        Err(refusal) => shared.refuse(session, topic, Operation::Lookup, refusal),
    }
}

/// A page cannot leave records out, so this is a list.
fn send_invitations(
    shared: &mut Shared<impl Store>,
    caller: Caller,
    cursor: &Heads,
    revoked: &[DeviceId],
) -> Result<(), Refusal> {
    shared.audiences.links.check_room(caller.session)?;
    let groups = invitations(shared, caller.user, cursor, revoked);
    shared.audiences.links.reply(caller.session, Pace::Now, &ToDevice::Invitations(groups));
    Ok(())
}

fn too_large() -> Refusal {
    Refusal::TooLarge { what: "a user's directory".into(), limit: MAX_DIRECTORY_BYTES as u64 }
}

fn fits_a_frame(listing: &Listing) -> bool {
    listing.records.0.len() + listing.endorsements.len() * size_of::<Endorsement>() <= MAX_DIRECTORY_BYTES
}
