//! Letting oneself in, with nobody else online.
//!
//! An invite link, a link code and an admin's recovery key each have a seat whose keys derive from their secret. Its
//! holder follows the epochs in that seat and commits its own device's add. Nothing here is stored: after
//! a restart the device either finds its Welcome or starts again.

use tessellate_group::{Action, EpochValue, Error, Identity, Intent, InviteLink, Keyring, Member, Outcome};
use tessellate_group::{KeyPackage, Progress, Reason};
use tessellate_wire::epoch::{Epoch, EpochRequest, LeafProof};
use tessellate_wire::record::Record;
use tessellate_wire::{GroupId, Time, Topic};

use super::committer::Style;
use super::replica::Replica;
use super::{Context, ask};
use crate::membership::Host;

pub(super) struct Guest {
    group: GroupId,
    seat: Identity,
    keyring: Keyring,
    pub proof: LeafProof,
    pub replica: Option<Replica>,
    newest: u64,
    /// The request whose answer is awaited, so that each is sent once unless it is late.
    asked: Option<EpochRequest>,
    intent: Option<Intent>,
}

pub(super) enum Verdict {
    /// With the time at which to be advanced again.
    Waiting(Option<Time>),
    Refused(Reason),
}

impl Guest {
    pub fn new(group: GroupId, (seat, keyring): (Identity, Keyring), holder: &Identity) -> Guest {
        let proof = LeafProof::new(&seat.key, group, holder.device());
        Guest { group, seat, keyring, proof, replica: None, newest: 0, asked: None, intent: None }
    }

    pub fn invited(link: &InviteLink, holder: &Identity) -> Guest {
        Guest::new(link.group, link.seat(), holder)
    }

    pub fn is_seated(&self) -> bool {
        self.replica.is_some()
    }

    pub fn ask_again(&mut self, host: &mut dyn Host) {
        self.asked = None;
        if let Some(replica) = &self.replica {
            ask(host, self.group, self.fetch(replica));
        }
    }

    /// The relay holds the intent now, so it has a reason to give the turn.
    pub fn handle_posted(&mut self) {
        self.asked = None;
    }

    pub fn handle_welcome(&mut self, value: &EpochValue, newest: u64) -> Result<(), Error> {
        if self.replica.is_none() {
            let member = Member::join(&self.seat, &mut self.keyring, value)?;
            (self.replica, self.newest) = (Some(Replica::new(member, &self.seat)), newest);
        }
        Ok(())
    }

    /// The epochs that it was following are gone, so it starts again from the seat's newer Welcome.
    /// Returns whether it does.
    pub fn handle_trimmed(&mut self, first: u64) -> bool {
        let starts_again = self.replica.take_if(|replica| replica.member.epoch() < first).is_some();
        self.asked.take_if(|_| starts_again);
        starts_again
    }

    pub fn handle_epochs(&mut self, host: &dyn Host, epochs: &[Epoch], newest: u64) {
        let Some(replica) = &mut self.replica else { return };
        self.newest = newest;
        for epoch in epochs {
            if epoch.number() == replica.member.epoch() + 1
                && let Err(error) = replica.enter(host.federation(), &self.keyring, epoch)
            {
                tracing::warn!(group = ?self.group, %error, "cannot enter an epoch as a guest");
            }
        }
    }

    pub fn advance(&mut self, context: &mut Context, is_invite: bool) -> Verdict {
        let (device, leaf) = (context.account.identity().device(), Some(self.proof.clone()));
        let Some(replica) = &self.replica else {
            return self.ask_once(context.host, EpochRequest::FetchWelcome { leaf });
        };
        let roster = replica.member.roster();
        if roster.epoch() < self.newest && roster.seat(self.seat.device()).is_some() {
            return self.ask_once(context.host, self.fetch(replica));
        }
        if roster.seat(device).is_some() {
            return self.ask_once(context.host, EpochRequest::FetchWelcome { leaf: None });
        }
        match self.intent.as_ref().map(|intent| roster.progress(intent)) {
            Some(Progress::Decided(Outcome::Refused(reason))) => return Verdict::Refused(reason),
            Some(Progress::Decided(Outcome::Committed { .. })) => {
                return Verdict::Refused(Reason::Superseded);
            }
            _ if roster.is_deleted() => return Verdict::Refused(Reason::Deleted),
            _ if roster.seat(self.seat.device()).is_none() => return Verdict::Refused(Reason::BadInvite),
            _ if is_invite && context.account.is_revoked() => return Verdict::Refused(Reason::Revoked),
            None if !context.is_mail_read => return Verdict::Waiting(None),
            None | Some(Progress::Expired) => self.post_intent(context, roster.epoch(), is_invite),
            Some(Progress::Waiting | Progress::Early) => {}
        }
        match self.replica.as_mut().filter(|replica| replica.committer.has_turn()) {
            Some(replica) => {
                replica.committer.vetting.guest = Some(device);
                Verdict::Waiting(replica.commit(context, Style::Plain))
            }
            None => self.ask_once(context.host, EpochRequest::Volunteer { has_own_commit: false, leaf }),
        }
    }

    /// Gives up the seat's turn, which would otherwise keep the members waiting until it ran out.
    pub fn leave(self, host: &mut dyn Host) {
        let topic = Topic::Intents(self.group);
        self.intent.iter().for_each(|intent| host.withdraw(topic, Record::digest(&topic, intent.record())));
        if let Some(mut replica) = self.replica.filter(|replica| replica.committer.has_turn()) {
            replica.committer.decline(host);
        }
    }

    fn post_intent(&mut self, context: &mut Context, epoch: u64, is_invite: bool) {
        let identity = context.account.identity();
        let package = KeyPackage::unpublished(identity, context.host.rng());
        let action = match is_invite {
            true => Action::Join { pass: self.proof.clone(), package },
            false => Action::AddDevice(package),
        };
        let intent = Intent::sign(identity, self.group, epoch, action, context.host.rng());
        context.host.post(Topic::Intents(self.group), intent.record().clone());
        self.intent = Some(intent);
    }

    fn fetch(&self, replica: &Replica) -> EpochRequest {
        EpochRequest::Fetch { from: replica.member.epoch() + 1, leaf: Some(self.proof.clone()) }
    }

    fn ask_once(&mut self, host: &mut dyn Host, request: EpochRequest) -> Verdict {
        if self.asked.as_ref() != Some(&request) {
            self.asked = Some(request.clone());
            ask(host, self.group, request);
        }
        Verdict::Waiting(None)
    }
}
