//! Letting oneself in, with nobody else online.
//!
//! An invite link, a link code and a recovery key each have a seat whose keys derive from their secret. Its
//! holder follows the epochs in that seat and commits its own device's add. Nothing here is stored: after
//! a restart the device either finds its Welcome or starts again. [`super::guests`] holds a group's guests.

use tessellate_group::{ContentKey, EpochValue, Error, Identity, Intent, Keyring, Member, Outcome};
use tessellate_group::{InviteLink, KeyPackage, Progress, Reason, Roster, Status};
use tessellate_wire::epoch::{Epoch, EpochRequest, LeafProof};
use tessellate_wire::record::Record;
use tessellate_wire::{DeviceId, GroupId, Time, Topic};

use super::committer::Style;
use super::replica::Replica;
use super::{Context, ask};
use crate::Host;

/// Where a guest's secret comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    /// An invite link, by the id of the wish to join by it.
    Link(u64),
    /// A recovery key or link code of the device's own user, by its id.
    Own(DeviceId),
}

pub(super) struct Guest {
    pub way: Way,
    /// The relay's answers that have come without this seat's Welcome.
    pub denials: u32,
    has_expired: bool,
    group: GroupId,
    seat: Identity,
    keyring: Keyring,
    pub proof: LeafProof,
    pub replica: Option<Replica>,
    newest: u64,
    /// The request whose answer is awaited, so that each is sent once unless it is late.
    asked: Option<EpochRequest>,
    intent: Option<Intent>,
    bound_link: Option<InviteLink>,
    /// The replica has not reached the key that the link is bound to.
    is_unproven: bool,
    /// The device has a seat, and this one can never show that its Welcome is true.
    cannot_vouch: bool,
}

pub(super) enum Verdict {
    /// With the time at which to be advanced again.
    Waiting(Option<Time>),
    Refused(Reason),
}

impl Guest {
    pub fn new(way: Way, group: GroupId, (seat, keyring): (Identity, Keyring), holder: &Identity) -> Guest {
        let proof = LeafProof::new(&seat.key, group, holder.device());
        Guest {
            way,
            denials: 0,
            has_expired: false,
            group,
            seat,
            keyring,
            proof,
            replica: None,
            newest: 0,
            asked: None,
            intent: None,
            bound_link: None,
            is_unproven: false,
            cannot_vouch: false,
        }
    }

    pub fn of_link(way: Way, link: &InviteLink, holder: &Identity) -> Guest {
        let bound_link = link.is_bound().then(|| link.clone());
        Guest { bound_link, ..Guest::new(way, link.group, link.seat(), holder) }
    }

    /// Whether this seat is in the group that its link is for, and the device's own first state is too.
    pub fn vouches_for(&mut self, own: &Member) -> bool {
        let Some(Replica { member, .. }) = self.replica.as_ref().filter(|_| !self.is_unproven) else {
            return false;
        };
        let agrees = own.roster().fingerprint() == member.roster().fingerprint()
            || own.key(own.epoch()).is_some_and(|key| member.key(own.epoch()) == Some(key));
        let seat = member.roster().seat(own.identity().device());
        self.cannot_vouch =
            !agrees && seat.is_some_and(|seat| (seat.joined..=member.epoch()).contains(&own.epoch()));
        agrees
    }

    fn lacks_proof(&self) -> bool {
        self.bound_link
            .as_ref()
            .zip(self.replica.as_ref())
            .is_some_and(|(link, held)| !link.recognises(&held.member))
    }

    /// Whether it has a seat that relays still honour.
    pub fn is_seated(&self) -> bool {
        self.replica.is_some() && !self.has_expired
    }

    pub fn seated_in(&self) -> Option<u64> {
        Some(self.replica.as_ref()?.member.roster().seat(self.seat.device())?.joined)
    }

    pub fn can_commit(&self) -> bool {
        self.is_seated()
            && self.replica.as_ref().is_some_and(|held| held.member.status() != Status::LockedOut)
    }

    pub fn keys(&self) -> Vec<(u64, ContentKey)> {
        self.replica.as_ref().map(|replica| replica.member.unlinked_keys()).unwrap_or_default()
    }

    /// Whether following this seat further could turn up a key that the member lacks.
    pub fn may_help(&self, member: &Member, date: Option<u64>) -> bool {
        let (roster, next) =
            (member.roster(), self.replica.as_ref().map_or(0, |held| held.member.epoch() + 1));
        !self.is_expired_in(roster, date)
            && roster
                .seat(self.seat.device())
                .is_some_and(|seat| member.lacks_keys_from(next.max(seat.joined)))
    }

    /// Relays stop serving a seat when it expires, and no epoch need say so.
    pub fn handle_date(&mut self, date: Option<u64>) {
        if self.is_seated()
            && self.replica.as_ref().is_some_and(|held| self.is_expired_in(held.member.roster(), date))
        {
            (self.has_expired, self.denials) = (true, 0);
        }
    }

    pub fn ask_again(&mut self, host: &mut dyn Host, is_acting: bool) {
        self.asked = None;
        if let Some(replica) = self.replica.as_ref().filter(|_| is_acting) {
            ask(host, self.group, self.fetch(replica));
        }
    }

    /// The relay holds the intent now, so it has a reason to give the turn.
    pub fn handle_posted(&mut self) {
        self.asked = None;
    }

    /// The epoch that gave it its seat, if it waits for a Welcome and this one shows the seat.
    pub fn awaited_seat_in(&self, value: &EpochValue) -> Option<u64> {
        self.replica.is_none().then(|| value.seated_in(self.seat.device()))?
    }

    pub fn handle_welcome(&mut self, value: &EpochValue, newest: u64) -> Result<(), Error> {
        let seated_in = self.awaited_seat_in(value).ok_or(Error::NotMember)?;
        let member = Member::join(&self.seat, &mut self.keyring, value)?;
        // Another seat's Welcome shows this one too, and gives it no key.
        if seated_in != value.header.epoch && member.status() == Status::LockedOut {
            return Err(Error::NotMember);
        }
        (self.replica, self.newest) = (Some(Replica::new(member, &self.seat)), newest);
        self.is_unproven = self.lacks_proof();
        Ok(())
    }

    /// The epochs that it was following are gone, so it starts again from the seat's newer Welcome.
    pub fn handle_trimmed(&mut self, first: u64) {
        if self.replica.take_if(|replica| replica.member.epoch() < first).is_some() {
            (self.asked, self.denials) = (None, 0);
        }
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
        self.is_unproven = self.is_unproven && self.lacks_proof();
    }

    /// Asks for its Welcome, or for the epochs after its own.
    pub fn follow(&mut self, host: &mut dyn Host) -> Verdict {
        let welcome = || EpochRequest::FetchWelcome { leaf: Some(self.proof.clone()) };
        self.ask_once(host, self.replica.as_ref().map_or_else(welcome, |replica| self.fetch(replica)))
    }

    /// Takes the next step towards seating the device.
    pub fn advance(&mut self, context: &mut Context) -> Verdict {
        let (device, leaf) = (context.account.identity().device(), Some(self.proof.clone()));
        let is_invite = matches!(self.way, Way::Link(_));
        let Some(replica) = &self.replica else { return self.follow(context.host) };
        let roster = replica.member.roster();
        if roster.epoch() < self.newest && roster.seat(self.seat.device()).is_some() {
            return self.follow(context.host);
        }
        match replica.member.status() {
            _ if self.cannot_vouch => return Verdict::Refused(Reason::AlreadyMember),
            // A reset has skipped the link's key, which its maker will share.
            Status::Active if self.is_unproven => return self.follow(context.host),
            Status::Removed if self.is_unproven && !roster.is_deleted() => {
                return Verdict::Refused(Reason::BadInvite);
            }
            _ => {}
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
    pub fn stand_down(&mut self, host: &mut dyn Host) {
        let topic = Topic::Intents(self.group);
        if let Some(intent) = self.intent.take() {
            host.withdraw(topic, Record::digest(&topic, intent.record()));
        }
        if let Some(replica) = self.replica.as_mut().filter(|replica| replica.committer.has_turn()) {
            replica.committer.decline(host);
        }
    }

    fn is_expired_in(&self, roster: &Roster, date: Option<u64>) -> bool {
        roster.expiry_of(self.seat.device()).zip(date).is_some_and(|(expiry, unix_s)| unix_s >= expiry)
    }

    fn post_intent(&mut self, context: &mut Context, epoch: u64, is_invite: bool) {
        let identity = context.account.identity();
        let package = KeyPackage::unpublished(identity, context.host.rng());
        let action = match is_invite {
            true => context.account.directory.request_join(self.proof.clone(), package),
            false => context.account.directory.request_seat(package),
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
