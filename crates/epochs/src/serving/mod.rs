//! What devices may ask of a group.

mod release;
mod renewer;
mod scarce;
mod under_way;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tessellate_group::{Access, Role};
use tessellate_wire::epoch::{Denial, Epoch, EpochPeerMessage, EpochReply, EpochRequest, LeafProof, Seating};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::limits::MAX_CARRIED_EPOCHS;
use tessellate_wire::{DeviceId, RelayId, RelaySet, Set, Time};

use self::renewer::Renewer;
use self::under_way::UnderWay;
use super::busy::Group;
use super::horizon::is_unseated;
use super::job::is_complete;
use super::pages::{SHARERS, time_to_send};
use super::rows::{self, SeatRow};
use super::{Caller, Host};
use crate::timers::{NOTICE_INTERVAL, POLL};

pub struct Audience {
    /// Devices may be sent the epochs below this one.
    announced: u64,
    /// The devices that the epochs from there on seat or remove.
    moved: Set<DeviceId>,
    /// The epochs that apps are not to hear of yet.
    withheld: VecDeque<Withheld>,
    /// Sessions that wait for an epoch's release.
    awaiting: BTreeMap<u64, u64>,
    /// The newest epoch that each relay has said it holds.
    holders: [Option<u64>; RELAYS],
    /// The relays that each peer was in touch with when it said so.
    heard_by: [RelaySet; RELAYS],
    /// Sessions that are owed epochs, subscribed or not: the first, and the end of what they may read.
    followers: BTreeMap<u64, (u64, u64)>,
    /// Each epoch whose Welcome is owed, with the session.
    joiners: BTreeSet<(u64, u64)>,
    /// The same, while the Welcome is being fetched from a peer.
    unwelcomed: BTreeSet<(u64, u64)>,
    welcomes_resume_at: Time,
    notices_resume_at: Time,
    /// Sessions that asked who enforces an epoch.
    askers: BTreeMap<u64, u64>,
    /// Devices whose intents the unannounced epochs decide.
    authors: Set<DeviceId>,
    pub under_way: UnderWay,
    renewer: Renewer,
}

struct Withheld {
    epoch: u64,
    learned_at: Time,
    /// The part of the wait that came before the commit.
    spent: Duration,
    /// From before a restart. Which peers answer is not known yet, so all are awaited.
    is_resumed: bool,
}

impl Audience {
    pub fn new(slot: u64) -> Audience {
        Audience {
            announced: slot,
            moved: Set::default(),
            withheld: VecDeque::new(),
            awaiting: BTreeMap::new(),
            holders: [None; RELAYS],
            heard_by: Default::default(),
            followers: BTreeMap::new(),
            joiners: BTreeSet::new(),
            unwelcomed: BTreeSet::new(),
            welcomes_resume_at: Time::default(),
            notices_resume_at: Time::default(),
            askers: BTreeMap::new(),
            authors: Set::default(),
            under_way: UnderWay::default(),
            renewer: Renewer::default(),
        }
    }

    pub fn note_heard_by(&mut self, holder: RelayId, relays: RelaySet) {
        self.heard_by[holder.index()] = relays;
    }

    /// The first epoch that is not released.
    fn released(&self) -> u64 {
        self.withheld.front().map_or(self.announced, |first| first.epoch.min(self.announced))
    }

    pub fn is_withholding(&self) -> bool {
        !self.withheld.is_empty()
    }

    pub fn has_released(&self, epoch: u64) -> bool {
        epoch < self.released()
    }

    pub fn lacks_welcome(&self, epoch: u64) -> bool {
        self.unwelcomed.iter().any(|(wanted, _)| *wanted == epoch)
    }

    pub fn note_welcome(&mut self, epoch: u64) {
        self.joiners.extend(self.unwelcomed.extract_if(.., |(wanted, _)| *wanted == epoch));
    }

    pub fn drop_followers(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.followers).into_keys().collect()
    }
}

impl<H: Host> Group<'_, H> {
    pub fn handle_request(&mut self, caller: Caller, request: EpochRequest) {
        if self.is_forked {
            return self.tell_of_fork(caller.session);
        }
        if let Err(denial) = self.serve(caller, request) {
            self.probe();
            self.reply(caller.session, EpochReply::Denied(denial));
        }
    }

    fn serve(&mut self, caller: Caller, request: EpochRequest) -> Result<(), Denial> {
        let session = caller.session;
        match request {
            EpochRequest::Create(value) => self.forward_create(caller, value),
            EpochRequest::Prepare(prepare) => self.forward_prepare(caller, prepare),
            EpochRequest::Accept { accept, value } => self.forward_accept(caller, accept, value),
            EpochRequest::Decline => self.handle_decline(caller),
            EpochRequest::Volunteer { has_own_commit, leaf } => {
                let (device, _) = self.current_seat(caller, leaf)?;
                self.handle_volunteer(caller, device, has_own_commit);
            }
            EpochRequest::Fetch { from, leaf } => {
                let first = self.horizon().first;
                if leaf.is_none()
                    && from <= first
                    && is_unseated(self.host.store(), self.id, caller.device, first)
                {
                    if self.now >= self.audience.notices_resume_at {
                        self.audience.notices_resume_at = self.now + NOTICE_INTERVAL;
                        self.tell_trimmed(session, Some(caller.device), None);
                    }
                    return Ok(());
                }
                let is_under_way = leaf.is_none() && self.audience.under_way.has(session, from, self.now);
                let end = self.seat(caller, leaf)?.1.readable_epochs();
                if from >= end {
                    return Err(self.not_member());
                }
                if is_under_way {
                    return Ok(());
                }
                if from < self.slot() {
                    self.follow(session, from, end);
                } else {
                    self.probe();
                    self.tell_scarce(session);
                    let newest = self.audience.announced.saturating_sub(1);
                    self.reply(session, EpochReply::Epochs { epochs: Vec::new(), newest });
                }
            }
            EpochRequest::FetchWelcome { leaf } => {
                let (_, seat) = self.current_seat(caller, leaf)?;
                self.audience.joiners.insert((seat.since, session));
            }
            EpochRequest::FetchChapters { newest, leaf } => {
                // A device that has since been removed may still have to read up to that.
                self.seat(caller, leaf)?;
                self.pages.owe_chapters(session, newest);
            }
            EpochRequest::Carry(epochs) => {
                // They vouch for themselves, and the device may be a member only by these very epochs.
                let bare = |epoch: Epoch| Epoch { value: epoch.value.without_welcome(), ..epoch };
                let epochs: Vec<Epoch> =
                    epochs.into_iter().take(MAX_CARRIED_EPOCHS as usize).map(bare).collect();
                let Some(number) = epochs.first().map(Epoch::number) else { return Ok(()) };
                self.handle_carried(epochs, number);
                self.seat(caller, None)?;
                self.reply(session, EpochReply::Newest(self.audience.announced.saturating_sub(1)));
            }
            EpochRequest::AwaitRelease { epoch } => _ = self.audience.awaiting.insert(session, epoch),
            EpochRequest::AskEmbargo(user) => {
                self.current_seat(caller, None)?;
                let (epoch, stands) = (self.slot() - 1, self.host.is_embargoed(self.id, user));
                self.reply(session, EpochReply::Embargo { user, epoch, stands });
            }
            EpochRequest::AskToRenew => {
                let role = self.roster().and_then(|roster| roster.role(roster.user_of(caller.device)?));
                if role == Some(Role::Admin)
                    && self.busy.audience.renewer.ask(session, self.now, |it| self.host.is_connected(it))
                {
                    self.reply(session, EpochReply::Renew);
                }
            }
            EpochRequest::EndRenewing => self.audience.renewer.end(session),
            EpochRequest::AskEnforced { epoch } => {
                self.seat(caller, None)?;
                self.audience.askers.insert(session, epoch);
                self.tell_enforced(session, epoch);
                self.probe();
            }
        }
        Ok(())
    }

    /// The seat that the caller has or had.
    fn seat(&mut self, caller: Caller, leaf: Option<LeafProof>) -> Result<(DeviceId, SeatRow), Denial> {
        let device = match leaf {
            None => caller.device,
            Some(proof) if proof.is_valid(self.id, caller.device) => proof.leaf,
            Some(_) => return Err(self.not_member()),
        };
        let unix_s = self.host.clock().unix_s;
        let seat = rows::SEATS.get(self.host.store(), self.id, &device);
        let seat = seat.filter(|seat| seat.expires_unix_s.is_none_or(|expiry| unix_s < expiry));
        seat.map(|seat| (device, seat)).ok_or_else(|| self.not_member())
    }

    fn current_seat(
        &mut self,
        caller: Caller,
        leaf: Option<LeafProof>,
    ) -> Result<(DeviceId, SeatRow), Denial> {
        let (device, seat) = self.seat(caller, leaf)?;
        if seat.access == Access::None { Err(self.not_member()) } else { Ok((device, seat)) }
    }

    fn not_member(&self) -> Denial {
        // A node that may have lost the group cannot say that it does not exist.
        if self.is_behind() || self.slot() == 0 && !self.is_recovered() {
            Denial::CatchingUp
        } else {
            Denial::NotMember { epoch: self.newest() }
        }
    }

    /// Sends a page of the epochs in `from..end` as soon as the first has been announced.
    pub fn follow(&mut self, session: u64, from: u64, end: u64) {
        let announced = self.audience.announced.min(end);
        if from < announced {
            self.pages.owe(session, from..announced);
        } else if from < end {
            self.audience.followers.insert(session, (from, end));
        }
    }

    /// Sends the Welcomes that are owed and announced, a share at a time, as their gateways' trunks have room.
    pub fn tend_welcomes(&mut self) {
        let announced = self.audience.announced;
        let mut due = self.audience.joiners.range(..(announced, 0)).peekable();
        if due.peek().is_none() {
            return;
        }
        let Some(&(owed_number, _)) = due.find(|(_, session)| self.host.has_room(*session)) else {
            return self.wake_by(self.now + POLL);
        };
        if !self.is_due(self.audience.welcomes_resume_at) {
            return;
        }
        self.wake_by(self.now);
        // A checkpoint seats everyone again.
        let number = owed_number.max(rows::horizon(self.host.store(), self.id).first);
        let epoch = rows::epoch(self.host.store(), self.id, number);
        let of_epoch = (owed_number, 0)..(owed_number + 1, 0);
        let owed =
            self.busy.audience.joiners.extract_if(of_epoch, |(_, session)| self.host.has_room(*session));
        // The creator is seated by epoch 0, which then may have no Welcome at all.
        let is_whole =
            |epoch: &Epoch| !epoch.value.welcome.is_empty() || (number == 0 && is_complete(&epoch.value));
        let Some(epoch) = epoch.filter(is_whole) else {
            self.busy.audience.unwelcomed.extend(owed);
            return self.tell_peers(&EpochPeerMessage::Fetch { group: self.id, from: number });
        };
        let seating = Box::new(Seating::from(epoch));
        let size = seating.header.len() + seating.welcome.len();
        // A large group's Welcome is megabytes, and thousands may be owed it at once.
        let sessions: Vec<u64> = owed.take(SHARERS).map(|(_, session)| session).collect();
        self.audience.welcomes_resume_at = self.now + time_to_send(size as u64);
        sessions.iter().for_each(|session| self.tell_scarce(*session));
        self.host.reply_to_all(
            &sessions,
            self.id,
            vec![EpochReply::Welcome { seating, newest: announced - 1 }],
        );
    }
}
